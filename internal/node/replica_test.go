package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store"
)

type syncs chan struct{}

func (s syncs) Synced(view.ChainID, uint64) { s <- struct{}{} }
func (syncs) Failed(err error)              { panic(err) }

func TestAnEntryThatADigestWaitsForIsNotAppliedUnderTheLock(t *testing.T) {
	synced := make(syncs, 1)
	s, err := store.Open(store.Options{Dir: t.TempDir(), CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Events: synced})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	n := &node{store: s}
	r := n.newReplica(0, view.Settings{})
	entries := []kv.Entry{{Position: view.Position{View: 1, Seq: 1}}}
	r.disk.Append(entries, 1)
	<-synced

	digested := make(chan error)
	go func() {
		_, _, err := r.disk.DigestAt(t.Context(), 1)
		digested <- err
	}()
	for !r.disk.DigestWaits(1) {
		time.Sleep(time.Millisecond)
	}
	r.mu.Lock()
	if (host{r}).Apply(entries); r.disk.Applied() > 0 {
		t.Error("the chain was written back under the lock")
	}
	r.mu.Unlock()
	if err := <-digested; err != nil {
		t.Error(err)
	}
	n.workers.Wait()
}
