package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/cli"
)

type unsyncable struct{ *os.File }

func (unsyncable) Sync() error { return errors.New("the disk has failed") }

func TestCursorsAreSavedOnlyOnceTheOutputIsSynced(t *testing.T) {
	dir := t.TempDir()
	output, err := os.Create(filepath.Join(dir, "out.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	c := feedCommand{Cursors: filepath.Join(dir, "feed.json")}
	err = c.save([]client.Cursor{"1-2-3"}, unsyncable{output})
	if _, missing := os.Stat(c.Cursors); err == nil || missing == nil {
		t.Errorf("the cursors were saved (%v)", err)
	}
}

func TestTheFeedStartsOnALineOfItsOwn(t *testing.T) {
	for before, want := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{\"cha": "{}\n{\"cha\n"} {
		path := filepath.Join(t.TempDir(), "out.jsonl")
		output, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer output.Close()
		output.WriteString(before)
		err = endHalfLine(output, path)
		if after, _ := os.ReadFile(path); err != nil || string(after) != want {
			t.Errorf("%q became %q (%v)", before, after, err)
		}
	}
}

type wholeLines struct{ t *testing.T }

func (w wholeLines) Write(p []byte) (int, error) {
	if !bytes.HasSuffix(p, []byte("\n")) {
		w.t.Errorf("a write of %d bytes ends amid a line", len(p))
	}
	return len(p), nil
}

func TestTheFeedWritesOnlyWholeLines(t *testing.T) {
	var page client.Page
	for size := 0; size < 6000; size += 100 {
		page.Entries = append(page.Entries, client.Entry{Changes: []client.Change{{Command: "DEL", Key: strings.Repeat("k", size)}}})
	}
	if err := (&feedPrinter{out: bufio.NewWriter(wholeLines{t})}).printPage(page); err != nil {
		t.Error(err)
	}
}

func TestTheFeedIgnoresTheImportsSource(t *testing.T) {
	t.Setenv("PICKET_FROM", "redis://:hunter2@redis-1:6379")
	if _, err := kong.Must(new(feedCommand), append(cli.Types(), kong.DefaultEnvars("PICKET"))...).Parse([]string{"--addr=picket-1:7000"}); err != nil {
		t.Error(err)
	}
}

func TestTheFeedReloadsItsCAOnceANodeAnswers(t *testing.T) {
	for failure, wantReload := range map[error]bool{client.ErrUnavailable: true, os.ErrNotExist: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			c, hangups, mended := feedCommand{clientFlags: clientFlags{TLSCA: "ca.crt"}}, make(chan os.Signal, 1), time.Now().Add(time.Minute)
			hangups <- syscall.SIGHUP
			fresh := c.redial(ctx, hangups, func(context.Context) (*client.Client, error) {
				if time.Now().Before(mended) {
					return nil, failure
				}
				return new(client.Client), nil
			})
			if reloaded := fresh != nil; reloaded != wantReload {
				t.Errorf("after %q, reloaded is %v", failure, reloaded)
			}
		})
	}
}
