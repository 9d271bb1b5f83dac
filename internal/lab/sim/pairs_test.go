package sim

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const quietNodes, quietChains = 5, 40

// withQuietCluster runs a story in a cluster that has settled, and has no faults and no writers.
func withQuietCluster(t *testing.T, story func(*world)) {
	w := newWorld(1, 0, Options{})
	w.shape = shape{settings: view.DefaultSettings(), nodes: quietNodes, machines: quietNodes, latency: ms / 2, syncTime: 2 * ms, copyTime: 10 * ms, keptEntries: 1000}
	s := &w.shape.settings
	s.Chains, s.Format, s.Created, w.shape.firstSizes = quietChains, format.Known.Newest, epoch, s.Sizes()
	result := w.play(func() {
		w.startProcesses()
		w.newAccounts()
		w.manager.create()
		w.run(10 * time.Second)
		w.work = work{}
		story(w)
	})
	if result.Failure != nil {
		t.Fatal(result.Failure)
	}
}

// runLeased fails if a replica is without its lease at any time in the next few.
func (w *world) runLeased(t *testing.T, leases float64) {
	for end := w.now + w.leases(leases); w.now < end; w.run(5 * ms) {
		for _, o := range w.chains {
			for _, r := range o.replicas {
				if !r.mayRead() {
					t.Fatalf("%v has no lease at %v", r, w.now)
				}
			}
		}
	}
}

func TestQuietChainsCostNothing(t *testing.T) {
	withQuietCluster(t, func(w *world) {
		const leases = 5
		w.runLeased(t, leases)
		// A head looks at its duties once a minute.
		most := work{ticks: 2 * quietChains, pairMessages: 2 * quietNodes * (quietNodes - 1) * (leases*view.BeatsPerLease + 1)}
		if w.work.chainMessages > 0 || w.work.ticks > most.ticks || w.work.pairMessages > most.pairMessages {
			t.Errorf("they took %+v, and may take %+v", w.work, most)
		}
	})
}

func TestOneChainsTroubleCostsTheOthersNothing(t *testing.T) {
	withQuietCluster(t, func(w *world) {
		w.nodes[0].pairs.Disown(7)
		w.runLeased(t, 3)
		const asksAndGrants = 2 * 2 * (quietNodes - 1)
		if sent := w.work.chainMessages; sent < asksAndGrants || sent > 2*asksAndGrants {
			t.Errorf("%d messages were sent, where one round of that chain takes %d", sent, asksAndGrants)
		}
	})
}

func TestQuietChainsFailOverWithinALease(t *testing.T) {
	withQuietCluster(t, func(w *world) {
		paused := w.nodes[0]
		paused.paused = true
		w.run(w.leases(1.1))
		for _, o := range w.chains {
			if o.current.Names(paused.info.Name) {
				t.Errorf("chain %d is still in %v", o.id, o.current)
			}
		}
	})
}

func TestAQuietMemberLearnsOfACommitThatItMissed(t *testing.T) {
	withQuietCluster(t, func(w *world) {
		o := w.chains[0]
		second, tail := w.byName[o.current.Members[1].Node], w.byName[o.current.Members[4].Node]
		uncommitted := func() int { return second.replica(o.id).logic.Status(second.time()).Uncommitted }
		w.network.cuts = []*cut{{from: map[*node]bool{tail: true}, to: map[*node]bool{second: true}}}
		for before := o.last(); o.last() == before; w.run(20 * ms) {
			o.accounts[0].newOrder().send()
		}
		w.network.cuts = nil
		if uncommitted() == 0 {
			t.Fatal("it missed none")
		}
		if w.run(w.leases(0.3)); uncommitted() > 0 {
			t.Error("it still waits, two beats later")
		}
	})
}
