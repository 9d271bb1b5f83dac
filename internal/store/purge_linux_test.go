package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAPurgeLeavesNoRemovedFileOpen(t *testing.T) {
	t.Parallel()
	opts := testOptions(unsynced{vfs.Default})
	opts.Dir = t.TempDir()
	s := open(t, opts)
	defer s.Close()
	s.lookAtSpace()
	path := filepath.Join(opts.Dir, "large")
	must(t, os.WriteFile(path, make([]byte, 2<<20), 0o600))
	must(t, s.opts.FS.Remove(path))
	must(t, s.Purge(t.Context()))
	descriptors, err := filepath.Glob("/proc/self/fd/*")
	must(t, err)
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); target == path+" (deleted)" {
			t.Errorf("%s can still be read through %s", path, descriptor)
		}
	}
}
