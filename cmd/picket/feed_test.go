package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/client"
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

func TestTheFeedIgnoresTheImportsSource(t *testing.T) {
	t.Setenv("PICKET_FROM", "redis://:hunter2@redis-1:6379")
	if _, err := kong.Must(new(feedCommand), kong.DefaultEnvars("PICKET")).Parse([]string{"--addr=picket-1:7000"}); err != nil {
		t.Error(err)
	}
}
