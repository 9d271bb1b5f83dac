package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// instant is the managers' records and the chains' tenures at one time.
type instant struct {
	settings view.Settings
	holdings []view.Holding
	tenures  []view.Tenure
	rebuilds uint64
}

// reshaping is every instant of a series of moves.
type reshaping []instant

func begunWith(chains int) *reshaping {
	first := instant{settings: view.Settings{Chains: chains, Replicas: 1, Format: format.Known.Newest}, holdings: make([]view.Holding, chains)}
	for id := range view.ChainID(chains) {
		first.tenures = append(first.tenures, view.FirstTenure(id, chains))
	}
	return &reshaping{first}
}

func (h *reshaping) now() *instant { return &(*h)[len(*h)-1] }

func (h *reshaping) next() *instant {
	last := h.now()
	*h = append(*h, instant{last.settings, slices.Clone(last.holdings), slices.Clone(last.tenures), 0})
	h.now().settings.FirstChains = (*h)[0].settings.Chains
	return h.now()
}

func (i *instant) layout() view.Layout {
	return view.NewLayout(len(i.holdings), func(id view.ChainID) (view.Range, bool) { return i.holdings[id].Range(id, &i.settings) })
}

func (h *reshaping) split(id view.ChainID, at view.Slot, done bool) {
	i := h.next()
	slots := view.Range{First: at, Last: i.tenures[id].Slots.Last}
	i.holdings = append(i.holdings, view.Holding{Awaits: &view.Share{Chain: id, Range: slots}})
	i.tenures = append(i.tenures, view.Tenure{Slots: view.NoSlots, Unborn: true})
	h.move(id, view.ChainID(len(i.holdings)-1), slots, done)
}

func (h *reshaping) merge(from, to view.ChainID, done bool) {
	h.move(from, to, h.now().tenures[from].Slots, done)
}

func (h *reshaping) move(from, to view.ChainID, slots view.Range, done bool) {
	i := h.next()
	move := view.Move{Epoch: max(i.holdings[from].Epoch, i.holdings[to].Epoch) + 1, From: from, To: to, Slots: slots}
	both := []view.ChainID{from, to}
	if len(*h)%2 == 0 {
		slices.Reverse(both)
	}
	for _, id := range both {
		i.holdings[id].Move, i.holdings[id].Epoch = &move, move.Epoch
	}
	reach := func(id view.ChainID, stage view.Stage) *view.Tenure {
		t := &h.next().tenures[id]
		t.Move, t.Stage, t.Freeze = move, stage, view.Position{View: 2, Seq: view.Seq(move.Epoch)}
		return t
	}
	reach(to, view.Copying)
	reach(from, view.Frozen)
	reach(to, view.Ready)
	if done {
		t := reach(from, view.Released)
		t.Slots = t.Slots.Without(slots)
		t = reach(to, view.Acquired)
		if t.Slots = t.Slots.Join(slots); t.Unborn {
			t.Unborn, t.Born = false, t.Freeze
		}
		i = h.next()
		i.holdings[from], i.holdings[to] = handOver(&i.settings, i.holdings[from], i.holdings[to], move)
	} else {
		reach(from, view.Cancelled)
		if i = h.next(); i.holdings[to].Awaits != nil {
			i.holdings[to].Awaits, i.holdings[to].Retired = nil, true
		}
	}
	i.settings.Chains = len(i.layout())
	for _, id := range both {
		i.holdings[id].Move, i.holdings[id].Epoch = nil, move.Epoch+1
	}
	for _, id := range both {
		reach(id, view.Idle).Settled = move.Epoch + 1
	}
}

func randomReshaping(random *rand.Rand) reshaping {
	h := begunWith(1 + random.IntN(4))
	for range 1 + random.IntN(8) {
		layout, done := h.now().layout(), random.IntN(5) > 0
		if i := random.IntN(len(layout)); i > 0 && random.IntN(2) == 0 {
			h.merge(layout[i].Chain, layout[i-1].Chain, done)
		} else {
			h.split(layout[i].Chain, layout[i].First+view.Slot(layout[i].Len()*(1+random.IntN(2))/3), done)
		}
	}
	return (*h)[:1+random.IntN(len(*h))]
}

// rebuildFrom has one node for each chain. Those of the chains in lost do not report.
func rebuildFrom(remembered instant, tenures []view.Tenure, lost, acceptLoss view.Chains) (*State, error) {
	now, s := time.Now(), &State{Nodes: map[string]Node{}}
	seen, summary := NewObservations(now), &view.MapSummary{Settings: remembered.settings, Version: 20 + remembered.rebuilds*era}
	if summary.Settings.FirstChains != 0 {
		summary.Holdings = remembered.holdings
	}
	var absent []string
	for i, t := range tenures {
		id, name := view.ChainID(i), fmt.Sprint("n", i)
		if summary.Nodes = append(summary.Nodes, name); slices.Contains(lost, id) {
			absent = append(absent, name)
			continue
		}
		report := &view.NodeReport{Node: view.NodeInfo{Name: name}, Stored: []view.ChainID{id}, Tips: map[view.ChainID]view.Position{id: {View: 2, Seq: 99}}}
		if t.Epoch() > 0 {
			report.Tenures = map[view.ChainID]view.Tenure{id: t}
		}
		s.Nodes[name] = Node{NodeInfo: report.Node}
		seen.Hear(report, now)
	}
	changes, err := Rebuild(s, seen, []*view.MapSummary{summary}, absent, acceptLoss, now)
	if err != nil {
		return nil, err
	}
	return changes[0].Rebuild, nil
}

func remembering(s *State) instant {
	i := instant{settings: s.Settings, rebuilds: 1}
	for _, c := range s.Chains {
		i.holdings = append(i.holdings, c.Holding)
	}
	return i
}

// checkLayout wants each slot given once, both chains of a move to know of it, and a chain that has its true disk to keep its slots.
func checkLayout(s *State, truth []view.Tenure, untrue view.Chains) error {
	next := view.Slot(0)
	for _, share := range s.Layout() {
		if share.First != next || share.Len() < 1 {
			break
		}
		next = share.Last + 1
	}
	if layout := s.Layout(); next != view.SlotCount || layout[len(layout)-1].Last != next-1 {
		return fmt.Errorf("the layout is %+v", layout)
	}
	for i, c := range s.Chains {
		id := view.ChainID(i)
		if m := c.Move; m != nil && (s.Chains[m.From].Move == nil || s.Chains[m.To].Move == nil || *s.Chains[m.From].Move != *s.Chains[m.To].Move) {
			return fmt.Errorf("only chain %d knows of %+v", id, *m)
		}
	}
	for i, t := range truth {
		id := view.ChainID(i)
		if slices.Contains(untrue, id) {
			continue
		}
		c, has := s.Chains[id], t.Slots
		given, any := s.SlotsOf(id)
		if !any {
			given = view.NoSlots
		}
		if c.Move != nil {
			has, given = has.Without(c.Move.Slots), given.Without(c.Move.Slots)
		}
		if has != given || c.Epoch < t.Epoch() || c.Move != nil && c.Retired {
			return fmt.Errorf("chain %d has %+v, and is given %v by %+v", id, t, given, c.Holding)
		}
	}
	return nil
}

func TestM5ARebuildFindsTheLayoutFromAnyOlderMap(t *testing.T) {
	for seed := range uint64(10_000) {
		random := rand.New(rand.NewPCG(seed, 1))
		h := randomReshaping(random)
		s, err := rebuildFrom(h[random.IntN(len(h))], h.now().tenures, nil, nil)
		if err == nil {
			err = checkLayout(s, h.now().tenures, nil)
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestM5DisksThatReturnGetTheirSlotsInTheNextRebuild(t *testing.T) {
	var all view.Chains
	for id := range view.ChainID(40) {
		all = append(all, id)
	}
	for seed := range uint64(25_000) {
		random := rand.New(rand.NewPCG(seed, 2))
		h := randomReshaping(random)
		truth, disks := h.now().tenures, slices.Clone(h.now().tenures)
		var lost, old view.Chains
		for id := range view.ChainID(len(truth)) {
			if earlier := h[random.IntN(len(h))].tenures; random.IntN(4) == 0 {
				lost = append(lost, id)
			} else if int(id) < len(earlier) && random.IntN(8) == 0 {
				old, disks[id] = append(old, id), earlier[id]
			}
		}
		s, err := rebuildFrom(h[random.IntN(len(h))], disks, lost, all)
		if err == nil {
			err = checkLayout(s, truth, slices.Concat(lost, old))
		}
		if err != nil {
			t.Fatalf("seed %d, with %v lost and %v old: %v", seed, lost, old, err)
		}
		for _, id := range lost {
			if int(id) < len(s.Chains) && s.Chains[id].Retired && s.Chains[id].Epoch >= truth[id].Epoch() && staying(&truth[id]) != view.NoSlots {
				t.Fatalf("seed %d: chain %d is retired, and its lost disks have %+v; %v are lost of %+v", seed, id, truth[id], lost, disks)
			}
		}
		if s, err = rebuildFrom(remembering(s), truth, nil, all); err == nil {
			err = checkLayout(s, truth, nil)
		}
		if err != nil {
			t.Fatalf("seed %d, once %v (lost) and %v (old) are back: %v", seed, lost, old, err)
		}
	}
}

// Managers of format 8 know of no moves. Their rebuild gave even shares to as many chains as were wanted.
func TestM5ARebuildMendsOneThatKnewOfNoMoves(t *testing.T) {
	for name, test := range map[string]struct {
		first   int
		reshape func(*reshaping)
	}{
		"a split":           {4, func(h *reshaping) { h.split(3, 14000, true) }},
		"the only chain's":  {1, func(h *reshaping) { h.split(0, 8192, true) }},
		"a merge":           {2, func(h *reshaping) { h.merge(1, 0, true) }},
		"two merges":        {4, func(h *reshaping) { h.merge(1, 0, true); h.merge(3, 2, true) }},
		"merges into one":   {4, func(h *reshaping) { h.merge(1, 0, true); h.merge(2, 0, true) }},
		"splits of a split": {2, func(h *reshaping) { h.split(0, 4096, true); h.split(0, 2048, true); h.split(2, 6000, true) }},
	} {
		h := begunWith(test.first)
		test.reshape(h)
		want := h.now().settings
		var gone view.Chains
		for id, holding := range h.now().holdings {
			if holding.Retired {
				gone = append(gone, view.ChainID(id))
			}
		}
		remembered := instant{settings: view.Settings{Chains: want.Chains, Replicas: 1, Format: 8}, rebuilds: 1}
		s, err := rebuildFrom(remembered, h.now().tenures, gone, view.Chains{0, 1, 2, 3})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got := s.Settings; !slices.Equal(s.Layout(), h.now().layout()) || got.Chains != want.Chains || got.FirstChains != test.first {
			t.Errorf("%s: the layout is %+v, and the settings %+v", name, s.Layout(), got)
		}
	}
}

func TestM5ConsentIsAskedBeforeAChainLosesSlotsThatItServed(t *testing.T) {
	h := begunWith(2)
	h.split(1, 14000, true)
	disks := slices.Clone(h.now().tenures)
	disks[1] = (*h)[0].tenures[1] // It was restored from a backup, while chain 2 was lost and forgotten.
	if _, err := rebuildFrom((*h)[0], disks, nil, nil); err == nil || !strings.HasSuffix(err.Error(), "--accept-loss=1") {
		t.Errorf("got %v", err)
	}
}

func TestM4ATenureThatIsAheadOfTheMapRaisesTheAlarm(t *testing.T) {
	c := settled(t, 2, 5, 0)
	h := begunWith(2)
	h.merge(1, 0, true)
	c.seen.Hear(&view.NodeReport{Node: c.byName["a"].info, Replicas: []view.Report{{Chain: 1, Tenure: &h.now().tenures[1]}}}, c.now)
	if err := Alarm(c.state, c.seen); err == nil || !strings.Contains(err.Error(), "a split or merge of chain 1") {
		t.Errorf("got %v", err)
	}
}

// S6. The chain's disks are from before a split that has since been merged back.
func TestARestartIsNotSureOfSlotsThatHaveBeenAway(t *testing.T) {
	c := growable(t, 1)
	c.askFor(2)
	c.run(20 * step)
	p, move := survey(c.state, c.seen, c.now), c.state.Moves()[0]
	source, target := p.chains[0], p.chains[1]
	target.members[0].says.Tenure = &view.Tenure{Move: move, Stage: view.Acquired}
	endMove(source, target, move)
	p.orderMove(target, source, move.Slots)
	source.members[0].says.Tenure = &view.Tenure{Move: *source.Move, Stage: view.Acquired}
	endMove(target, source, *source.Move)
	if served := source.restart().Served(new(view.FirstTenure(0, 1))); source.slots().Len() != view.SlotCount || served != view.EvenSlots(0, 2) {
		t.Errorf("it has %v, and would serve %v", source.slots(), served)
	}
}
