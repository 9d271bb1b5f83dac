package plan

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func growable(t *testing.T, chains int) *cluster {
	c := settled(t, chains, 7, 0)
	c.state.Settings.Format, c.state.Settings.RequiredFormat = format.Known.Newest, format.Known.Newest
	return c
}

func (c *cluster) askFor(chains int) {
	to := c.state.Settings
	to.Chains = chains
	changes, err := Configure(c.state, to)
	if err != nil {
		c.t.Fatal(err)
	}
	c.apply(changes)
}

// finishMoves ends each move a while after it is ordered, until none is left. It returns the most that were ordered at once.
func (c *cluster) finishMoves() (most int) {
	for range 100 {
		c.run(10 * step)
		moves := c.state.Moves()
		if len(moves) == 0 && len(c.state.Layout()) == c.state.Settings.Chains {
			return most
		}
		moves = without(moves, func(m view.Move) bool { return m.Epoch == 0 })
		p := survey(c.state, c.seen, c.now)
		for _, move := range moves {
			p.chains[move.To].takeOver(p.chains[move.From], move)
			for _, id := range []view.ChainID{move.From, move.To} {
				record := p.chains[id].Chain
				record.Move, record.Revision = nil, record.Revision+1
				c.apply([]Change{{Chain: &record}})
			}
		}
		next := view.Slot(0)
		for _, share := range c.state.Layout() {
			if share.First != next || share.Len() < 1 {
				c.t.Fatalf("the layout is %v", c.state.Layout())
			}
			next = share.Last + 1
		}
		if most = max(most, len(moves)); next != view.SlotCount {
			c.t.Fatalf("the layout ends at %d", next)
		}
	}
	c.t.Fatalf("%d chains of %d, and moves %v", len(c.state.Layout()), c.state.Settings.Chains, c.state.Moves())
	return 0
}

func TestMergingUndoesSplitting(t *testing.T) {
	c := growable(t, 50)
	before := c.state.Layout()
	for _, chains := range []int{150, 50} {
		c.askFor(chains)
		if most := c.finishMoves(); most < 30 || most > maxMoves {
			t.Errorf("%d moves at once on the way to %d chains", most, chains)
		}
		for _, share := range c.state.Layout() {
			if off := share.Len() - view.SlotCount/chains; off < 0 || off > 1 {
				t.Fatalf("of %d chains, one has slots %v", chains, share.Range)
			}
		}
	}
	if !slices.Equal(c.state.Layout(), before) {
		t.Errorf("the layout is %v", c.state.Layout())
	}
}

func TestAnyNumberOfChainsIsReachedThroughChangesOfMind(t *testing.T) {
	c, random := growable(t, 3), rand.New(rand.NewPCG(1, 2))
	for range 12 {
		c.askFor(1 + random.IntN(20))
		c.run(time.Duration(random.IntN(8)) * step)
		c.askFor(1 + random.IntN(20))
		c.finishMoves()
	}
}

func TestSplitsReachOneSlotEach(t *testing.T) {
	layout := view.NewLayout(400, func(id view.ChainID) (view.Range, bool) { return view.EvenSlots(id, 400), true })
	for round := 0; len(layout) < view.SlotCount; round++ {
		var upper view.Layout
		for _, split := range splitsToward(layout, view.SlotCount) {
			layout[layout.Index(split.First)].Last = split.First - 1
			upper = append(upper, split)
		}
		layout = append(layout, upper...)
		slices.SortFunc(layout, func(a, b view.Share) int { return int(a.First) - int(b.First) })
		if round > 6 || slices.ContainsFunc(layout, func(s view.Share) bool { return s.Len() < 1 }) {
			t.Fatalf("round %d leaves %d chains", round, len(layout))
		}
	}
}

func TestASplitMayBeRepeated(t *testing.T) {
	c := growable(t, 2)
	for _, ends := range []bool{false, true, false} {
		changes, err := Split(c.state, 0, 100)
		if err != nil {
			t.Fatal(err)
		}
		if c.apply(changes); ends {
			c.finishMoves()
		}
	}
	if slots, _ := c.state.SlotsOf(2); c.state.Settings.Chains != 3 || slots != (view.Range{First: 100, Last: 8191}) {
		t.Errorf("%d chains are wanted, and the layout is %v", c.state.Settings.Chains, c.state.Layout())
	}
}

func TestChainIDsRunOutWithAnError(t *testing.T) {
	c := growable(t, 2)
	for len(c.state.Chains) < view.MaxChainIDs {
		c.state.Chains = append(c.state.Chains, &Chain{Holding: view.Holding{Retired: true, Gone: true}})
	}
	if _, err := Split(c.state, 0, 100); err == nil || !strings.Contains(err.Error(), "in its life") {
		t.Errorf("got %v", err)
	}
}
