package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// endedRead reports its end, which comes as soon as a replica that is in no view hears of it.
type endedRead chan struct{}

func (endedRead) Keys() [][]byte              { return nil }
func (endedRead) Arrived() chain.Time         { return chain.JustNow }
func (e endedRead) Ready(chain.Ticket, error) { e <- struct{}{} }

func TestHeldReadsAreBoundedAndWaitForNoOtherReplica(t *testing.T) {
	n := &node{Options: Options{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	n.startRounds()
	t.Cleanup(n.loop.Close)
	if err := n.openStore(); err != nil {
		t.Fatal(err)
	}
	defer n.store.Close()
	settings := view.Settings{Lease: time.Hour}
	c := &cluster{mesh: peer.NewMesh(t.Context(), peer.Options{})}
	c.latest.Store(&view.Map{Settings: settings})
	n.cluster.Store(c)

	var held heldReads
	busy, free := n.newReplica(0, settings), n.newReplica(1, settings)
	ofBusy, ofFree := make(endedRead, maxHeldReads), make(endedRead, 2*maxHeldReads)
	held.add(busy, ofBusy)
	taken := 0
	for range 2 * maxHeldReads {
		if held.add(free, ofFree) {
			taken++
		}
	}
	if taken != maxHeldReads-1 || len(ofFree) > 0 {
		t.Fatalf("%d reads were held, and %d have ended", taken, len(ofFree))
	}

	busy.mu.Lock()
	held.release()
	if len(ofFree) != taken || len(ofBusy) > 0 {
		t.Errorf("%d of the free replica's %d reads have ended, and %d of the busy one's", len(ofFree), taken, len(ofBusy))
	}
	busy.mu.Unlock()
	held.release()
	n.workers.Wait()
	if len(ofFree) != taken || len(ofBusy) != 1 {
		t.Errorf("in the end %d of %d reads have ended, and %d of 1", len(ofFree), taken, len(ofBusy))
	}
}
