package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

func TestAReadThatHangsIsAStallThoughOthersReturn(t *testing.T) {
	n := &node{Options: Options{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	n.startRounds()
	t.Cleanup(n.loop.Close)
	if err := n.openStore(); err != nil {
		t.Fatal(err)
	}
	defer n.store.Close()

	synctest.Test(t, func(t *testing.T) {
		thaw := make(chan struct{})
		defer close(thaw)
		files := watchedFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 {
				<-thaw
			}
			return nil
		})), &n.reads}
		if err := disk.ReplaceFile(files, "saves", []byte("ab")); err != nil {
			t.Fatal(err)
		}
		f, err := files.Open("saves")
		if err != nil {
			t.Fatal(err)
		}
		go f.ReadAt(make([]byte, 1), 0)
		synctest.Wait()
		for range 6 {
			f.ReadAt(make([]byte, 1), 1)
			n.reads.sample()
		}
		if stall := n.diskStall(); stall < 5*time.Second {
			t.Errorf("after six seconds the stall is %v", stall)
		}
		thaw <- struct{}{}
		synctest.Wait()
		if n.reads.sample(); n.reads.stall() != 0 {
			t.Errorf("once the read has returned the stall is %v", n.reads.stall())
		}
	})
}
