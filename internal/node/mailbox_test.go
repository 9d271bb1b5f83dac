package node

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

func TestALateTickInAMailboxMakesTheNodeBusy(t *testing.T) {
	for lease, want := range map[time.Duration]bool{time.Hour: false, 16 * time.Millisecond: true} {
		c := &cluster{mesh: peer.NewMesh(t.Context(), peer.Options{})}
		c.latest.Store(&view.Map{Settings: view.Settings{Lease: lease}})
		r := &replica{node: new(node)}
		r.node.cluster.Store(c)

		r.mu.Lock()
		r.post(func(*chain.Replica) {})
		time.Sleep(5 * time.Millisecond)
		r.mu.Unlock()
		r.node.workers.Wait()

		if busy := r.node.busyUntil.Load() != 0; busy != want {
			t.Errorf("an event waited 5 ms with a lease of %v, and busy is %v", lease, busy)
		}
	}
}

func TestMailDoesNotTakeTurnsWithEachOfAClientsWrites(t *testing.T) {
	c := &cluster{mesh: peer.NewMesh(t.Context(), peer.Options{})}
	c.latest.Store(&view.Map{Settings: view.Settings{Lease: time.Hour}})
	r := &replica{node: new(node)}
	r.node.cluster.Store(c)

	const mail = 50
	delivered, writes := 0, 0
	r.mu.Lock()
	for range mail {
		r.post(func(*chain.Replica) {
			delivered++
			time.Sleep(2 * time.Millisecond) // so that the lock is handed to whoever waits
		})
	}
	r.mu.Unlock()
	for done := false; !done; {
		r.step(func(*chain.Replica) {
			if done = delivered == mail; delivered > 0 && !done {
				writes++
			}
			time.Sleep(2 * time.Millisecond)
		})
	}
	// The mailbox may have taken out the first few events before the rest were posted.
	if r.node.workers.Wait(); writes > mail/5 {
		t.Errorf("%d writes went between %d events that waited together", writes, mail)
	}
}
