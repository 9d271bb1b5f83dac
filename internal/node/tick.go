package node

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
)

// tick lets time pass for all replicas at once, so that their lease messages
// travel together, and as seldom as they allow, so that an idle node sleeps.
func (n *node) tick(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var disk diskWatch
	var next chain.Time
	for {
		select {
		case <-timer.C:
		case <-n.changed:
			timer.Reset(min(next-now(), chain.TickEvery))
			next = min(next, now()+chain.TickEvery)
			continue
		case <-ctx.Done():
			return
		}
		at := now()
		if m := n.Map(); m != nil {
			n.slowDisk.Store(disk.sample(at, n.store, m.Settings.Lease))
		}
		next = at + time.Second
		for r := range n.replicas() {
			r.step(func(logic *chain.Replica) { next = min(next, logic.Tick(at)) })
		}
		n.flush()
		timer.Reset(next - now())
	}
}

// noteChange follows a change in a replica's view, role or health.
func (n *node) noteChange() {
	n.session.Changed()
	select {
	case n.changed <- struct{}{}:
	default:
	}
}
