package plan

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func (c *cluster) weightOf(id view.ChainID) view.ChainUsage {
	if c.usage == nil {
		return view.ChainUsage{Bytes: 100}
	}
	return c.usage(id)
}

func (c *cluster) bytesOn(n *fakeNode) (bytes int64) {
	for id := range n.replicas {
		bytes += c.weightOf(id).Bytes
	}
	return bytes
}

func (c *cluster) roomOf(n *fakeNode) int64 {
	if n.disk == 0 {
		return n.room
	}
	return max(n.disk-c.bytesOn(n), view.NoRoom)
}

// usageOf has clients read from every member, and write to the head.
func (c *cluster) usageOf(n *fakeNode) *view.Usage {
	usage := &view.Usage{Capacity: n.disk}
	if n.room > 0 {
		usage.Capacity = c.bytesOn(n) + n.room
	}
	for id := range n.replicas {
		if v := &c.state.Chains[id].View; v.Names(n.info.Name) {
			part := c.weightOf(id)
			if part.Chain, part.Reads = id, part.Reads/int64(len(v.Members)); v.Members[0].Node != n.info.Name {
				part.Bytes, part.Writes = 0, 0
			}
			usage.Chains = append(usage.Chains, part)
		}
	}
	return usage
}

func (c *cluster) fullness() (all []float64) {
	for _, n := range c.nodes {
		all = append(all, float64(c.bytesOn(n))/float64(n.disk))
	}
	return all
}

func (c *cluster) copiesTold() int {
	return len(slices.DeleteFunc(slices.Clone(c.story), func(line string) bool { return !strings.Contains(line, "learns from") }))
}

func TestDisksThatDifferFourfoldFillTogether(t *testing.T) {
	t.Parallel()
	for _, small := range []int{1, 3} {
		c := settled(t, 60, 10, 0)
		var capacity int64
		for i, n := range c.nodes {
			if n.disk = 4e9; i < small {
				n.disk = 1e9
			}
			capacity += n.disk
		}
		for percent := int64(1); percent <= 80; percent++ {
			c.usage = func(id view.ChainID) view.ChainUsage {
				return view.ChainUsage{Bytes: capacity * percent / 100 / (5 * 120) * int64(1+id%3)}
			}
			if c.run(time.Second); slices.Max(c.fullness()) > 0.95 {
				t.Fatalf("at %d%% the disks are at %.2f", percent, c.fullness())
			}
		}
		c.run(10 * time.Second)
		if all := c.fullness(); slices.Max(all)-slices.Min(all) > 0.1 || c.copiesTold() > 35*small {
			t.Errorf("after %d copies the disks are at %.2f", c.copiesTold(), all)
		}
		t.Logf("%d copies, %.2f", c.copiesTold(), c.fullness())
		c.wantStill(100 * time.Second)
	}
}

func TestAFullNodeGivesUpOnlyWhatIsTooMuch(t *testing.T) {
	t.Parallel()
	c := settled(t, 40, 10, 0)
	c.usage = func(view.ChainID) view.ChainUsage { return view.ChainUsage{Bytes: 25e6} }
	for _, n := range c.nodes {
		n.disk = 800e6
	}
	c.nodes[0].disk = 490e6
	if c.run(20 * time.Second); len(c.nodes[0].replicas) < 12 || len(c.nodes[0].replicas) > 14 {
		t.Errorf("it has %d replicas, and the disks are at %.2f", len(c.nodes[0].replicas), c.fullness())
	}
	c.wantStill(100 * time.Second)
}

func TestBusyChainsAreSpreadOnceTheirLoadLastsAndNoiseMovesNothing(t *testing.T) {
	t.Parallel()
	c := settled(t, 40, 10, 0)
	c.run(70 * time.Second)
	var busy []view.ChainID // those that a heads
	for _, chain := range c.state.Chains {
		if chain.View.Members[0].Node == "a" {
			busy = append(busy, chain.View.Chain)
		}
	}
	c.usage = func(id view.ChainID) view.ChainUsage {
		percent := 85 + rand.New(rand.NewPCG(uint64(id), uint64(c.now.Unix()/20))).Int64N(30)
		if slices.Contains(busy, id) {
			percent *= 100
		}
		return view.ChainUsage{Bytes: 100, Reads: 24 * percent, Writes: percent}
	}
	c.wantStill(50 * time.Second)
	c.run(100 * time.Second)
	replicas, heads := map[string]int{}, map[string]int{}
	for _, id := range busy {
		nodes := c.state.Chains[id].View.Nodes()
		heads[nodes[0]]++
		for _, name := range nodes {
			replicas[name]++
		}
	}
	for _, n := range c.nodes {
		if len(busy) != 4 || replicas[n.info.Name] != 2 || heads[n.info.Name] > 1 {
			t.Fatalf("the busy chains have replicas on %v, and heads on %v", replicas, heads)
		}
	}
	t.Logf("%d copies", c.copiesTold())
	c.wantStill(3 * time.Minute)
	c.do("elect", nil)
	c.wantStill(90 * time.Second)
}
