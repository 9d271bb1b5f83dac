package plan

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// withFullDisks has 4,096 chains on 444 nodes, whose disks are 76% full. In three cells other files take most of the rest.
// Two nodes of the first have just died, one node in forty is late, and one has much room.
func withFullDisks(t testing.TB) *cluster {
	c := inCells(t, 4096, 444)
	c.usage = func(view.ChainID) view.ChainUsage { return view.ChainUsage{Bytes: 365 * megabyte} }
	for _, n := range c.nodes {
		n.disk = 22_100 * megabyte
	}
	c.step = 500 * time.Millisecond
	c.run(25 * time.Second)
	c.step = 250 * time.Millisecond
	for _, k := range c.state.Cells[:3] {
		for i, name := range k.Nodes {
			c.byName[name].disk = int64(17_000+100*i) * megabyte
		}
	}
	c.byName[c.state.Cells[3].Nodes[0]].disk *= 2 // So no replica is passed over for want of room.
	for i := 39; i < len(c.nodes); i += 40 {
		c.nodes[i].late = view.Lateness{Cause: view.Starved}
	}
	for _, name := range c.state.Cells[0].Nodes[:2] {
		c.doTo("kill", name)
	}
	return c
}

// BenchmarkFullDisks times a whole round. It once searched every node for each replica on a disk that was filling.
func BenchmarkFullDisks(b *testing.B) {
	c := withFullDisks(b)
	c.now = c.now.Add(c.step)
	c.report()
	for b.Loop() {
		c.seen.news()
		round(c.state, c.seen, c.now)
	}
}
