package plan

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var histories = flag.Int("histories", 4, "how many random histories of nodes to try")

// inCells starts a cluster whose nodes report seldom, since these tests are long.
func inCells(t testing.TB, chains, nodes int) *cluster {
	c := newCluster(t)
	c.join(nodes)
	c.start(chains)
	return c
}

func (c *cluster) start(chains int) {
	settings := view.DefaultSettings()
	settings.Chains, settings.Format, settings.NodeWait = chains, format.Known.Newest, time.Minute
	c.step = 250 * time.Millisecond
	c.run(step)
	c.apply([]Change{{Init: &settings}})
	c.run(3 * time.Second)
}

// join adds nodes on machines of their own, to three zones in turn.
func (c *cluster) join(nodes int) {
	for range nodes {
		c.joinZone(len(c.nodes) % 3)
	}
}

func (c *cluster) joinZone(zone int) {
	c.add(view.NodeInfo{Name: fmt.Sprint("n", len(c.nodes)+1), Machine: fmt.Sprint("m", len(c.nodes)), Zone: fmt.Sprint("z", zone)})
}

// rest runs until nothing has changed for a while, and returns how many copies that took.
func (c *cluster) rest() (copies int) {
	c.t.Helper()
	for version, rounds := uint64(0), 0; version != c.state.Version; rounds++ {
		if rounds == 100 {
			c.t.Fatalf("it does not come to rest: %v", c.story[max(len(c.story)-10, 0):])
		}
		version = c.state.Version
		c.run(6 * time.Second)
	}
	copies, c.story = c.copiesTold(), nil
	return copies
}

// shape sums up a placement.
type shape struct {
	cells, runs, ranges, copysets int
	strays, peers, inZone         int // peers and inZone are the most of any node or chain
	fewest, most                  int // replicas on a node
}

func (c *cluster) shape() (s shape) {
	cellOf := map[string]view.CellID{}
	for _, k := range c.state.Map().AllCells() {
		s.cells, s.runs = s.cells+1, s.runs+len(k.Slots)
		for _, name := range k.Nodes {
			cellOf[name] = k.ID
		}
	}
	peers, replicas, copysets, last := map[string]map[string]bool{}, map[string]int{}, map[string]bool{}, ""
	for _, n := range c.nodes {
		if peers[n.info.Name] = map[string]bool{}; !n.dead && !c.state.Nodes[n.info.Name].Drained {
			replicas[n.info.Name] = 0
		}
	}
	for _, share := range c.state.Layout() {
		members, zones := c.state.Chains[share.Chain].View.Nodes(), map[string]int{}
		for _, name := range members {
			zone := c.state.Nodes[name].fullZone()
			replicas[name]++
			zones[zone]++
			for _, other := range members {
				peers[name][other] = true
			}
			s.peers, s.inZone = max(s.peers, len(peers[name])-1), max(s.inZone, zones[zone])
			if cellOf[name] != c.state.Cells.Of(share.First) {
				s.strays++
			}
		}
		set := fmt.Sprint(slices.Sorted(slices.Values(members)))
		if copysets[set] = true; members[0]+set != last {
			s.ranges, last = s.ranges+1, members[0]+set
		}
	}
	counts := slices.Collect(maps.Values(replicas))
	s.copysets, s.fewest, s.most = len(copysets), slices.Min(counts), slices.Max(counts)
	return s
}

// wantCells lets the cluster come to rest, within so many copies, and checks all that cells promise.
func (c *cluster) wantCells(mostCopies int) shape {
	c.t.Helper()
	copies, s := c.rest(), c.shape()
	c.t.Logf("%d nodes, after %d copies: %+v", len(c.nodes), copies, s)
	if copies > mostCopies || s.strays > 0 || s.peers > 14 || s.inZone > 2 || s.most > s.fewest+max(2, s.fewest/5) {
		c.t.Fatalf("the cells are %v", c.state.Cells)
	}
	return s
}

func TestANewClusterLiesInCellsWithARunOfSlotsEach(t *testing.T) {
	t.Parallel()
	for nodes, cells := range map[int]int{15: 1, 16: 2, 31: 3, 50: 4} {
		s := inCells(t, 16*nodes, nodes).wantCells(nodes / 4)
		if s.cells != cells || s.runs != cells || cells > 1 && s.ranges > 2*nodes {
			t.Errorf("%d nodes: %+v", nodes, s)
		}
	}
}

// A cluster of format 8 had no cells, and its folders still open.
func TestAClusterWithoutCellsDriftsIntoThem(t *testing.T) {
	t.Parallel()
	settings := view.DefaultSettings()
	settings.Chains = 144
	c := newCluster(t)
	c.join(36)
	c.run(step)
	// One cell may have three nodes for each replica, so this many replicas spread the chains over all nodes.
	wide := settings
	wide.Replicas = 12
	c.apply([]Change{{Init: &wide}})
	c.rest()
	replicas := map[string]int{}
	for _, chain := range c.state.Chains { // Each keeps its least loaded members, with two in a zone at most.
		members, inZone := slices.Clone(chain.View.Members), map[string]int{}
		slices.SortStableFunc(members, func(a, b view.Member) int { return replicas[a.Node] - replicas[b.Node] })
		chain.View.Members = nil
		for _, m := range members {
			if zone := c.byName[m.Node].info.Zone; inZone[zone] < 2 && len(chain.View.Members) < settings.Replicas {
				chain.View.Members = append(chain.View.Members, m)
				inZone[zone]++
				replicas[m.Node]++
			}
		}
	}
	c.state.Settings.Replicas = settings.Replicas
	if len(c.state.Cells) > 0 || c.shape().peers < 25 {
		t.Fatalf("at first: %+v", c.shape())
	}
	if s := c.wantCells(144 * 5 * 3 / 4); s.runs != 3 {
		t.Errorf("the cells are %v", c.state.Cells)
	}
}

func TestGrowthCopiesLittleMoreThanTheNewNodesHold(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		from, to, atOnce int
		times            float64
	}{{10, 60, 50, 1.15}, {5, 40, 35, 1.15}, {24, 48, 12, 1.25}, {36, 39, 3, 1.3}, {12, 36, 3, 2}, {14, 33, 1, 2.6}} {
		c, least := inCells(t, 120, test.from), 0.0
		c.rest()
		for len(c.nodes) < test.to {
			c.join(test.atOnce)
			c.run(20 * time.Second)
			least += 120 * 5 * float64(test.atOnce) / float64(len(c.nodes))
		}
		t.Logf("%+v: at least %.0f copies", test, least)
		c.wantCells(int(test.times * least))
	}
}

func TestGrowthByOneZoneAtATimeEndsInMixedCells(t *testing.T) {
	t.Parallel()
	c := inCells(t, 120, 24)
	for zone := range 3 {
		for range 8 {
			c.joinZone(zone)
		}
		c.rest()
	}
	c.run(70 * time.Second)
	c.wantCells(200)
}

func TestNodesAreEvenWhereEachChainHasAMemberInEveryZone(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][]int{{25}, {40}, {20, 25, 30, 35}} {
		c := newCluster(t)
		for _, size := range sizes {
			for len(c.nodes) < size {
				c.joinZone(len(c.nodes) % 5)
			}
			if !c.state.Initialized() {
				c.start(120)
			}
			c.wantCells(300)
		}
	}
}

func TestShrinkingMergesCellsDownToOne(t *testing.T) {
	t.Parallel()
	c := inCells(t, 120, 48)
	for _, left := range []int{30, 15} {
		for _, n := range c.nodes[left:] {
			c.do("drain", []string{n.info.Name})
		}
		c.wantCells(500)
	}
	if len(c.state.Cells) > 0 {
		t.Errorf("15 nodes are in %v", c.state.Cells)
	}
}

func TestACellThatLosesAZoneBorrowsFromOthersAndThenTakesTheirNodes(t *testing.T) {
	t.Parallel()
	c := inCells(t, 120, 36)
	for _, name := range c.state.Cells[0].Nodes {
		if c.byName[name].info.Zone == "z0" {
			c.do("drain", []string{name})
		}
	}
	if c.rest(); c.shape().inZone > 2 || c.shape().strays == 0 {
		t.Fatalf("zones must come before cells: %+v", c.shape())
	}
	c.run(time.Minute)
	c.wantCells(200)
	c.wantStill(70 * time.Second)
}

func TestACellWhoseNodesDieOneByOneIsMerged(t *testing.T) {
	t.Parallel()
	c := inCells(t, 54, 27)
	dead := c.state.Cells[0].Nodes[1:]
	for _, name := range dead {
		c.doTo("kill", name)
		c.run(7 * time.Second)
	}
	c.run(time.Minute)
	c.wantCells(400)
	c.do("restart", dead)
	c.wantCells(200)
	c.do("elect", nil)
	c.wantStill(70 * time.Second)
}

func TestARepairStaysInItsCellUnlessItWouldHaveToWait(t *testing.T) {
	t.Parallel()
	for chains, spills := range map[int]bool{60: false, 600: true} {
		c := inCells(t, chains, 36)
		c.rest()
		cells, lost := c.state.Cells, len(c.nodes[0].replicas)
		c.copyTime = 3 * time.Second
		c.do("kill", []string{"n1"})
		c.run(6 * time.Second)
		outside := 0
		for _, chain := range c.state.Chains {
			outside += count(chain.Learners, func(l Learner) bool { return !slices.Contains(cells[0].Nodes, l.Node) })
		}
		if outside > 0 != spills {
			t.Errorf("%d of %d repairs are outside the cell", outside, lost)
		}
		if c.wantCells(lost * 3 / 2); !c.state.Cells.Equal(cells) {
			t.Errorf("a death changed the cells to %v", c.state.Cells)
		}
	}
}

func TestAZonesDeathAndReturnChangeNoCell(t *testing.T) {
	t.Parallel()
	c := inCells(t, 120, 36)
	cells := c.state.Cells
	for _, verb := range []string{"kill", "restart"} {
		for i := 0; i < 36; i += 3 {
			c.doTo(verb, c.nodes[i].info.Name)
		}
		c.run(30 * time.Second)
	}
	if c.wantCells(500); !c.state.Cells.Equal(cells) {
		t.Errorf("the cells are now %v", c.state.Cells)
	}
}

func TestALongPowerCutAndASlowReturnChangeNoCell(t *testing.T) {
	t.Parallel()
	c := inCells(t, 60, 36)
	c.rest()
	cells := c.state.Cells
	for _, n := range c.nodes {
		c.doTo("kill", n.info.Name)
	}
	c.run(70 * time.Second)
	for _, n := range c.nodes {
		c.doTo("restart", n.info.Name)
		c.run(4 * time.Second)
		if len(c.state.Cells) != len(cells) || !slices.Equal(c.state.Cells[0].Nodes, cells[0].Nodes) {
			t.Fatalf("with %s back the cells are %v", n.info.Name, c.state.Cells)
		}
	}
	c.wantCells(300)
}

func TestNodesThatStartMomentsApartMakeCellsTogether(t *testing.T) {
	t.Parallel()
	c := inCells(t, 72, 12)
	c.run(70 * time.Second)
	c.copyTime = 3 * time.Second
	for range 24 {
		c.join(1)
		c.run(c.step)
	}
	if s := c.wantCells(72 * 5 * 3 / 4); s.runs != 3 {
		t.Errorf("the cells are %v", c.state.Cells)
	}
}

func TestManagersThatLostTheCellsFindThemAgain(t *testing.T) {
	t.Parallel()
	c := inCells(t, 120, 24)
	c.join(15)
	c.rest()
	before := c.shape()
	c.apply([]Change{{Cells: &view.Cells{}}})
	if after := c.wantCells(0); after != before {
		t.Errorf("%+v became %+v", before, after)
	}
}

func TestDisksFillTogetherAcrossCells(t *testing.T) {
	t.Parallel()
	for name, small := range map[string]func(*fakeNode) bool{
		"a cell has large chains":          func(*fakeNode) bool { return false },
		"and small disks":                  func(*fakeNode) bool { return true },
		"and small disks in just one zone": func(n *fakeNode) bool { return n.info.Zone == "z0" },
	} {
		c := inCells(t, 240, 24)
		var capacity int64
		for _, n := range c.nodes {
			if n.disk = 4e9; small(n) && slices.Contains(c.state.Cells[0].Nodes, n.info.Name) {
				n.disk = 1e9
			}
			capacity += n.disk
		}
		for percent := int64(1); percent <= 80; percent++ {
			c.usage = func(id view.ChainID) view.ChainUsage {
				return view.ChainUsage{Bytes: capacity * percent / 100 / (5 * 360) * int64(2-id/120)}
			}
			if c.run(time.Second); slices.Max(c.fullness()) > 0.95 {
				t.Fatalf("%s: at %d%% the disks are at %.2f", name, percent, c.fullness())
			}
		}
		t.Logf("%s: %d copies, %+v, %.2f", name, c.rest(), c.shape(), c.fullness())
		if all := c.fullness(); slices.Max(all) > 0.88 {
			t.Errorf("%s: the disks are at %.2f", name, all)
		}
		c.do("elect", nil)
		c.wantStill(20 * time.Second)
	}
}

func TestAHotCellGivesChainsAwayAndNoiseMovesNoneBack(t *testing.T) {
	t.Parallel()
	c := inCells(t, 150, 30)
	first := c.state.Cells
	c.usage = func(id view.ChainID) view.ChainUsage {
		percent := 85 + rand.New(rand.NewPCG(uint64(id), uint64(c.now.Unix()/20))).Int64N(30)
		if id < 50 {
			percent *= 4
		}
		return view.ChainUsage{Bytes: 100, Reads: 240 * percent, Writes: 10 * percent}
	}
	c.run(150 * time.Second)
	t.Logf("%d copies, %+v", c.rest(), c.shape())
	for _, k := range c.state.Cells {
		load := 0
		for _, share := range c.state.Layout() {
			if c.state.Cells.Of(share.First) == k.ID {
				load += map[bool]int{true: 4, false: 1}[share.Chain < 50]
			}
		}
		if load < 85 || load > 115 || c.shape().strays > 0 {
			t.Errorf("cell %d has %d%% of its share of the load: %+v", k.ID, load, c.shape())
		}
	}
	// Noise may leave room to even out the counts a little further, but must send no chain back.
	moved := map[view.ChainID]bool{}
	for second := range 300 {
		if second == 120 {
			c.do("elect", nil)
		}
		before := c.state.Cells
		c.run(time.Second)
		for _, share := range c.state.Layout() {
			if now := c.state.Cells.Of(share.First); now != before.Of(share.First) {
				if moved[share.Chain] || now == first.Of(share.First) {
					t.Fatalf("chain %d has moved again after %d s", share.Chain, second)
				}
				moved[share.Chain] = true
			}
		}
	}
	if c.copiesTold() > 15 {
		t.Errorf("noise made %d copies", c.copiesTold())
	}
}

func TestAnyHistoryOfNodesComesToRestWithEveryChainSpread(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*histories) {
		random := rand.New(rand.NewPCG(seed, 0))
		regions, zones, perMachine := 1+2*random.IntN(2), 1+random.IntN(4), 1+random.IntN(3)
		c := newCluster(t)
		add := func(nodes int) {
			for range nodes {
				machine := len(c.nodes) / perMachine
				c.add(view.NodeInfo{Name: fmt.Sprint("n", len(c.nodes)), Machine: fmt.Sprint("m", machine),
					Region: fmt.Sprint("r", machine%regions), Zone: fmt.Sprint("z", machine/regions%zones)})
			}
		}
		add(15 + random.IntN(20))
		c.start(2 + random.IntN(80))
		for range 8 {
			c.run(time.Duration(6+random.IntN(10)) * time.Second)
			switch random.IntN(3) {
			case 0:
				add(1 + random.IntN(12))
			case 1:
				c.do("kill", []string{c.nodes[random.IntN(len(c.nodes))].info.Name})
			default:
				for range 3 {
					c.do("drain", []string{c.nodes[random.IntN(len(c.nodes))].info.Name})
				}
			}
		}
		c.run(130 * time.Second)
		c.rest()
		p := survey(c.state, c.seen, c.now)
		for _, chain := range p.chains {
			members := chain.nodesOf(chain.everyone())
			for _, n := range members {
				if r := chain.replacing(n, members); chain.healthy() && (n.Drained || r.least < n.colocation(r.others)) || len(members) < chain.strength() {
					t.Fatalf("seed %d: %v should not have %s, or is short", seed, chain.View, n.Name)
				}
			}
		}
		if slices.ContainsFunc(p.cells, func(k *cell) bool { return countLiving(k.nodes) > 15 }) {
			t.Fatalf("seed %d: the cells are %v", seed, c.state.Cells)
		}
	}
}
