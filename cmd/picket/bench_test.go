package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/internal/cli"
)

func TestOnlyABenchThatDescribesNoLoadIsFittedToALaptop(t *testing.T) {
	describes := func(flags string) bool {
		cli, err := kong.Must(new(commands), append(cli.Types(), kong.DefaultEnvars("PICKET"))...).Parse(strings.Fields("bench " + flags))
		if err != nil {
			t.Fatal(err)
		}
		return describesLoad(cli)
	}
	for flags, want := range map[string]bool{
		"": false, "--addr db:7000 --json": false,
		"--players 100000": true, "--rate 625000": true, "--duration 5m": true, "run --clients 4000": true,
	} {
		if describes(flags) != want {
			t.Errorf("picket bench %s: describesLoad is %v", flags, !want)
		}
	}
	if t.Setenv("PICKET_RATE", "625000"); !describes("") {
		t.Error("PICKET_RATE was ignored")
	}
}

func TestALoadedBenchStartsAtTheFirstFutureTimeInItsStartFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "start")
	synctest.Test(t, func(t *testing.T) {
		write := func(when time.Time) {
			if err := os.WriteFile(file, []byte(strconv.FormatInt(when.Unix(), 10)+"\n"), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		write(time.Now().Add(time.Second)) // left by an earlier run
		started := make(chan time.Time, 1)
		go func() {
			if err := (&benchRunCommand{StartFile: file}).awaitStart(t.Context()); err != nil {
				t.Error(err)
			}
			started <- time.Now()
		}()
		time.Sleep(time.Minute)
		write(time.Now().Add(-time.Second))
		time.Sleep(time.Minute)
		want := time.Now().Add(time.Minute)
		write(want)
		if got := <-started; !got.Equal(want) {
			t.Errorf("it started at %v, and not at %v", got, want)
		}
	})
}
