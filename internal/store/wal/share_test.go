package wal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errUnsettled = errors.New("unsettled")

type unsettled struct{}

func (unsettled) Share(Spare) bool { return false }
func (unsettled) Settle() error    { return errUnsettled }

func TestAFileIsWrittenOverOnlyOnceItsOtherNamesAreGoneForGood(t *testing.T) {
	o, path := Options{FS: vfs.Default, Sharing: unsettled{}}, filepath.Join(t.TempDir(), "file")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Link(path, path+"2")); err != nil {
		t.Fatal(err)
	}
	if may, err := o.mayWriteOver(oldFile{path: path, private: true}); may || err != nil {
		t.Errorf("with a second name: %v, %v", may, err)
	}
	if err := os.Remove(path + "2"); err != nil {
		t.Fatal(err)
	}
	if may, err := o.mayWriteOver(oldFile{path: path}); may || err != errUnsettled {
		t.Errorf("with a name that may come back: %v, %v", may, err)
	}
	if may, err := o.mayWriteOver(oldFile{path: path, private: true}); !may || err != nil {
		t.Errorf("never shared: %v, %v", may, err)
	}
}

// With the default sizes, the feed often lets go of a file a few segments after the store has.
func TestAFreeFileWaitsForItsOtherNamesToGo(t *testing.T) {
	dir := t.TempDir()
	held, missing, alone := filepath.Join(dir, "held"), filepath.Join(dir, "missing"), filepath.Join(dir, "alone")
	if err := errors.Join(os.WriteFile(held, nil, 0o600), os.Link(held, held+"2"), os.WriteFile(alone, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	w := &writer{log: &Log{opts: Options{FS: vfs.Default}}}
	w.free.files = []oldFile{{path: held}, {path: missing}, {path: alone}}
	expect := func(paths ...string) {
		t.Helper()
		for _, want := range paths {
			if got, err := w.takeFree(); got.path != want || err != nil {
				t.Fatalf("took %q and not %q: %v", got.path, want, err)
			}
		}
	}
	expect(missing, alone, "")
	if err := os.Remove(held + "2"); err != nil {
		t.Fatal(err)
	}
	expect(held, "")
}
