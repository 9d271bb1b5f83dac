package node

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
	"github.com/tallow-arcade/picket/internal/sys/leaseclock"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// tick lets time pass for all replicas that are awake at once, so that their messages
// travel together, and as seldom as they allow, so that an idle node sleeps.
func (n *node) tick(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var disk diskWatch
	var doubted bool
	var garbage footprint.Garbage
	threads := footprint.NewThreads(now())
	next := now()
	for {
		select {
		case <-timer.C:
		case <-n.pairNews:
		case <-n.changed:
			timer.Reset(min(next-now(), chain.TickEvery))
			next = min(next, now()+chain.TickEvery)
			continue
		case <-ctx.Done():
			return
		}
		n.readTimeOfDay()
		at, due := now(), next
		awake, nextBeat := n.pairs.Tick(at)
		next = min(nextBeat, at+time.Second)
		for _, id := range awake {
			if r := n.cluster.Load().replica(id); r != nil {
				next = min(next, r.tick(at))
				n.courier.Stirred(id)
				n.freeIfGone(r)
			}
		}
		n.flush()
		n.askArbiters()
		doubted = n.watchClock(doubted)
		threads.Adjust(at, !n.loaded.Load())
		garbage.Adjust(at)
		wait.AlignRounds(now())
		if m := n.Map(); m != nil {
			lease := m.Settings.Lease
			n.slowDisk.Store(disk.sample(at, n.store.Backlog() > 0, n.store.SyncLag(), lease))
			if now()-due > lease/2 {
				n.stalls.Add(1)
			}
			n.noteDelay(due)
			if busy := at < chain.Time(n.busyUntil.Load()); n.busy.Swap(busy) != busy {
				n.session.Changed()
			}
		}
		timer.Reset(next - now())
	}
}

// noteDelay makes the node count as busy if work that leases depend on was done long after it was due.
func (n *node) noteDelay(due chain.Time) {
	lease, at := n.Map().Settings.Lease, now()
	if at-due > lease/16 { // long before its chain-mates would call it silent
		n.busyUntil.Store(int64(at + 2*lease))
	}
}

// stuckAfter is how long a replica may leave a tick waiting before the node stops answering for it (L10).
const stuckAfter = 2 * chain.TickEvery

// tickerHangs reports whether one replica's tick has lasted for a lease, as when a duty reads from a dead disk.
// The node has then lost the leases of all its chains. It must answer no ask, or nobody would find it silent (L10).
func (n *node) tickerHangs(at chain.Time) bool {
	began := chain.Time(n.tickBegan.Load())
	return began != 0 && at-began > n.Map().Settings.Lease
}

// tick returns when the replica wants the next.
func (r *replica) tick(at chain.Time) (next chain.Time) {
	prefetch.Value(r.logic)
	tick := func(logic *chain.Replica) {
		logic.PrefetchLists()
		logic.PrefetchPromises()
		next = logic.Tick(at)
	}
	r.node.tickBegan.Store(int64(leaseclock.NoEarlierThanNow()))
	ticked := r.tryStep(tick)
	r.node.tickBegan.Store(0)
	if ticked {
		return next
	}
	if r.tickPosted.CompareAndSwap(0, int64(at)) {
		r.post(func(logic *chain.Replica) {
			logic.Tick(now())
			r.tickPosted.Store(0)
		})
	} else if posted := r.tickPosted.Load(); posted != 0 && at-chain.Time(posted) > stuckAfter {
		r.node.pairs.Disown(r.id)
	}
	r.node.pairs.Wake(r.id)
	return at + chain.TickEvery
}

// noteChange follows a change in a replica's view, role or health.
func (n *node) noteChange() {
	n.session.Changed()
	n.changed.Wake()
}
