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
