package feed

import (
	"bytes"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

func TestAFileOfOtherValuesPushesNoEntryOut(t *testing.T) {
	const limit = 1 << 20
	n := &node{t: t, history: new(history)}
	blobs, err := blob.Open(blob.Options{Dir: t.TempDir(), FS: vfs.Default, MinFileBytes: 64 << 20, Check: n.must})
	n.must(err)
	defer blobs.Close()
	opts := Options{Limits: Limits{time.Hour, limit}, Dir: t.TempDir(), FS: vfs.Default, Blobs: blobs,
		Logger: slog.New(slog.DiscardHandler), Damaged: n.must, Check: n.must}
	s, err := Open(opts)
	n.must(err)
	s.Start(nil)
	files := map[blob.FileID]bool{}
	for i := range 30 {
		blobs.Put(make([]byte, 100_000))
		save := bytes.Repeat([]byte{byte('A' + i)}, 8000)
		ref := blobs.Put(save)
		files[ref.File()] = true
		n.write(string(save))
		s.Chain(0).Seal()
		s.Chain(0).Add(n.entries[i], []blob.Ref{ref}) // The last stays in memory while the file goes.
	}
	blobs.Finish()
	blobs.Sync()
	s.Sync()
	blobs.Retire(files)
	blobs.RemoveRetired()
	for range 2 {
		s.Trim()
		s.Chain(0).Seal()
		s.Sync()
		for _, want := range n.entries {
			if got := s.Chain(0).Entries(want.Seq); len(got) == 0 || !bytes.Equal(got[0].Effects, want.Effects) {
				t.Fatalf("entry %d is gone or changed", want.Seq)
			}
		}
		if s.Size() > limit/2 {
			t.Errorf("the feed counts for %d bytes", s.Size())
		}
		var lengths int64 // as the release of format 9 counts them
		names, err := os.ReadDir(opts.Dir)
		n.must(err)
		for _, name := range names {
			if info, err := name.Info(); err == nil {
				lengths += info.Size()
			}
		}
		if lengths > limit/2 {
			t.Errorf("after a rollback the feed would count for %d bytes", lengths)
		}
		n.must(s.Close())
		s, err = Open(opts)
		n.must(err)
		s.Start(map[view.ChainID]disk.Checkpoint{0: {Position: n.entries[29].Position}})
	}
	n.must(s.Close())
}
