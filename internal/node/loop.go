package node

import (
	"context"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/view"
)

// loop is a goroutine that runs the frequent events of one replica.
type loop chan event

type event struct {
	replica *replica
	run     func(*chain.Replica)
}

// loopFor is called from one goroutine.
func (n *node) loopFor(id view.ChainID) loop {
	if n.loops[id] == nil {
		l := make(loop, 256)
		n.loops[id] = l
		n.background(func() { l.run(n.ctx, n) })
	}
	return n.loops[id]
}

func (l loop) run(ctx context.Context, n *node) {
	for {
		select {
		case e := <-l:
			e.replica.step(e.run)
		case <-ctx.Done():
			return
		}
		for range len(l) {
			e := <-l
			e.replica.step(e.run)
		}
		n.flush()
	}
}

func (r *replica) post(run func(*chain.Replica)) { r.loop <- event{r, run} }
