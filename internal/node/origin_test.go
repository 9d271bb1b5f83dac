package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestACopiedFolderCountsAsRestoredUntilItHasRejoined(t *testing.T) {
	restored := func(dir, manager string) bool {
		n := &node{Options: Options{Dir: dir, Managers: []string{manager}, Logger: slog.New(slog.DiscardHandler)}}
		entries, _ := os.ReadDir(dir)
		n.beganEmpty = len(entries) == 0
		n.findHome()
		return n.restored.Load()
	}
	original := t.TempDir()
	copyOf := func() string {
		dir := filepath.Join(t.TempDir(), "copy")
		if err := os.CopyFS(dir, os.DirFS(original)); err != nil {
			t.Fatal(err)
		}
		return dir
	}
	for start := range 2 {
		if restored(original, "m:1") {
			t.Errorf("at start %d the original counts as restored", start)
		}
	}
	twin := copyOf()
	for start := range 2 {
		if !restored(twin, "m:1") {
			t.Errorf("at start %d a copy passes for the original", start)
		}
	}
	if restored(copyOf(), "other:1") {
		t.Error("a node of a copied cluster counts as restored")
	}
	if err := os.Remove(filepath.Join(original, "origin.json")); err != nil {
		t.Fatal(err)
	}
	if !restored(original, "m:1") {
		t.Error("a used folder with no record passes for the original")
	}
}

func TestAFoldersHomeIsStoredOnceTheDiskTakesIt(t *testing.T) {
	start := func(dir string) *node {
		return &node{Options: Options{Dir: dir, Managers: []string{"m:1"}, Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context()}
	}
	original, twin := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	obstacle := filepath.Join(original, "origin.json.new")
	if err := os.Mkdir(obstacle, 0o700); err != nil {
		t.Fatal(err)
	}
	n := start(original)
	n.beganEmpty = true
	h, owed := n.findHome()
	if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	n.settleHome(h, owed)
	if err := os.CopyFS(twin, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if h, _ := start(twin).findHome(); !h.Restored {
		t.Error("a copy passes for the original")
	}
}
