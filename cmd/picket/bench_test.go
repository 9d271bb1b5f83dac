package main

import (
	"strings"
	"testing"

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
