package blob

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// withSegment returns a store that has adopted a file with this text, as segment 7.
func withSegment(t *testing.T, fs vfs.FS, text string) (*Store, Options) {
	dir := t.TempDir()
	opts := Options{Dir: filepath.Join(dir, "blobs"), FS: fs, MinFileBytes: 1 << 20, Check: func(err error) {
		if err != nil {
			panic(err)
		}
	}}
	s, err := Open(opts)
	opts.Check(err)
	t.Cleanup(func() { s.Close() })
	segment := filepath.Join(dir, "segment")
	if opts.Check(os.WriteFile(segment, []byte(text), 0o600)); !s.Adopt(segment, 7, 4) {
		t.Fatal("the segment was not adopted")
	}
	return s, opts
}

func TestASegmentIsSweptOnlyOnceItTakesNoMoreReferences(t *testing.T) {
	for name, finish := range map[string]func(*Store){
		"the log has gone on": func(s *Store) { s.FinishSegmentsBefore(8) },
		"all is finished":     func(s *Store) { s.Finish() },
	} {
		s, _ := withSegment(t, vfs.Default, "head, a save")
		defer s.Hold()() // It is for values that are Put.
		s.FinishSegmentsBefore(7)
		ref, got := s.Refer(7, 6, []byte("a save")), make([]byte, 6)
		if err := s.Read(got, ref); err != nil || !bytes.Equal(got, []byte("a save")) {
			t.Errorf("read %q, %v", got, err)
		}
		if len(s.Finished()) > 0 || s.Refer(6, 6, got) != nil {
			t.Error("a sweep could take the segment, or another has taken a reference")
		}
		if finish(s); s.Finished()[ref.File()] != 12 || s.Refer(7, 6, got) != nil {
			t.Errorf("once %s, the segment still takes references, or the finished files are %v", name, s.Finished())
		}
	}
}

func TestAnAdoptedNameIsSyncedBeforeItIsListed(t *testing.T) {
	var steps []string
	s, opts := withSegment(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if name := filepath.Base(op.Path); op.Kind == errorfs.OpOpenDir && name == "blobs" || op.Kind == errorfs.OpRename {
			steps = append(steps, name)
		}
		return nil
	})), "a save")
	ref := s.Refer(7, 0, []byte("a save"))
	steps = nil
	if s.Sync(); len(steps) != 2 || steps[0] != "blobs" {
		t.Errorf("Sync took the steps %q", steps)
	}
	opts.Check(os.Remove(s.Path(ref.File())))
	again, err := Open(opts)
	opts.Check(err)
	defer again.Close()
	if !errors.Is(again.Missing(), disk.ErrDamaged) {
		t.Error("the loss of the file goes unnoticed")
	}
}
