package plan

import (
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A chain's life, as its view.Holding tells it:
//
//	made by a split ──► Awaits ── a move ──► has slots ── a merge ──► Retired ── its feed runs out ──► Gone
//	                       └──── fewer chains are wanted after all ──────┘

// maxMoves bounds the splits and merges that the managers start at a time.
const maxMoves = 32

// Split returns the changes that have a chain give its slots from one onward to a new chain. A repeat changes nothing.
func Split(s *State, id view.ChainID, at view.Slot) ([]Change, error) {
	slots, exists := s.SlotsOf(id)
	if !exists {
		return nil, fmt.Errorf("there is no chain %d with slots", id)
	}
	ahead := lookAhead(s)
	switch share := ahead.layout[ahead.layout.Index(slots.First)]; {
	case share.Chain == id && share.Last+1 == at && at < view.SlotCount:
		return nil, nil
	case at <= slots.First || at > slots.Last:
		return nil, fmt.Errorf("chain %d has slots %v, so it cannot be split at %d", id, slots, at)
	case ahead.busy[id] || len(ahead.layout) != s.Settings.Chains:
		return nil, fmt.Errorf("chain %d must wait for other splits or merges to end; run `picket status --wait 1h` first", id)
	}
	to := s.Settings
	to.Chains++
	changes, err := Configure(s, to)
	if err != nil {
		return nil, err
	}
	slots.First = at
	return append(changes, newChains(s, []view.Share{{Chain: id, Range: slots}})...), nil
}

// checkChains returns an error unless the cluster can go to so many chains.
func checkChains(s *State, chains int) error {
	switch needed, left := chains-len(lookAhead(s).layout), view.MaxChainIDs-nextID(s); {
	case chains < 1 || chains > view.SlotCount:
		return fmt.Errorf("a cluster has 1 to %d chains, not %d", view.SlotCount, chains)
	case needed > left:
		return fmt.Errorf("that needs %d new chains, and only %d are left of the %d that a cluster can make in its life; "+
			"ask for fewer, or restore a backup into a new cluster", needed, left, view.MaxChainIDs)
	}
	return nil
}

// outlook is how things will stand once the splits and merges that have been started are done.
type outlook struct {
	layout view.Layout
	busy   map[view.ChainID]bool // both chains of each
}

func lookAhead(s *State) outlook {
	busy, changed := map[view.ChainID]bool{}, map[view.ChainID]view.Holding{}
	for _, move := range s.Moves() {
		busy[move.From], busy[move.To] = true, true
		changed[move.From], changed[move.To] = handOver(&s.Settings, s.Chains[move.From].Holding, s.Chains[move.To].Holding, move)
	}
	return outlook{busy: busy, layout: view.NewLayout(len(s.Chains), func(id view.ChainID) (view.Range, bool) {
		if busy[id] {
			return changed[id].Range(id, &s.Settings)
		}
		return s.SlotsOf(id)
	})}
}

// Moves returns the splits and merges that have been started. A split whose new chain has yet to open has no epoch.
func (s *State) Moves() (moves []view.Move) {
	for _, c := range s.Chains {
		if id := c.View.Chain; c.Move != nil && c.Move.To == id {
			moves = append(moves, *c.Move)
		} else if c.Awaits != nil {
			moves = append(moves, view.Move{From: c.Awaits.Chain, To: id, Slots: c.Awaits.Range})
		}
	}
	return moves
}

// handOver returns the records of two chains' slots after a move between them.
func handOver(settings *view.Settings, source, target view.Holding, move view.Move) (_, _ view.Holding) {
	kept, _ := source.Range(move.From, settings)
	if source.Retired = kept == move.Slots; !source.Retired {
		kept = kept.Without(move.Slots)
	}
	grown := move.Slots
	if had, any := target.Range(move.To, settings); any {
		grown = had.Join(grown)
	}
	source.Slots, target.Slots, target.Awaits = &kept, &grown, nil
	return source, target
}

// takeOver records that a move to this chain is done. The source's heads come along, since a client may be touring the masters of an older map.
func (c *draft) takeOver(source *draft, move view.Move) {
	source.Holding, c.Holding = handOver(&c.settings, source.Holding, c.Holding, move)
	heads := slices.Concat(c.FormerHeads, source.FormerHeads, c.frontsOf(source.View))
	slices.Sort(heads)
	c.FormerHeads, c.Grown = slices.Compact(heads), c.now
	source.changed, c.changed = true, true
}

// reshape judges every move (S10), and takes the next steps toward the number of chains in the settings. It returns the changes that make new chains.
// It goes by the stored state, so a chain whose move ends in this batch is still busy.
func (p *planner) reshape(s *State) []Change {
	if s.Settings.FirstChains == 0 {
		return nil
	}
	p.recallMerges(s)
	booked := p.reviewRoom()
	if slices.ContainsFunc(p.chains, (*draft).restoring) { // A restore that is run again goes by the layout.
		return nil
	}
	ahead := lookAhead(s)
	surplus := p.dropUnwanted(len(ahead.layout) - p.settings.Chains)
	for _, c := range p.chains {
		switch {
		case c.Move != nil || s.Chains[c.View.Chain].Move != nil:
		case c.Retired && s.Chains[c.View.Chain].Retired:
			c.dissolve(ahead.layout)
		case c.Awaits != nil && c.mayMove() && p.chains[c.Awaits.Chain].mayMove():
			p.orderIfItFits(p.chains[c.Awaits.Chain], c, c.Awaits.Range, booked)
		case !ahead.busy[c.View.Chain] && surplus <= 0:
			c.forgetShortage()
		}
	}
	most := maxMoves - len(ahead.busy)/2
	if surplus < 0 {
		return p.startSplits(s, ahead, min(most, -surplus))
	} else if surplus > 0 {
		p.startMerges(ahead, min(most, surplus), booked)
	}
	return nil
}

// dropUnwanted gives up the moves that lead away from the number of chains in the settings, first those that have cost least.
// It is told how many chains too many there will be if all moves are done, and returns how many without those that it gave up.
func (p *planner) dropUnwanted(surplus int) int {
	drops := func(target *draft) bool {
		switch isSplit := target.Awaits != nil; {
		case isSplit && surplus > 0:
			surplus--
		case !isSplit && surplus < 0:
			surplus++
		default:
			return false
		}
		return true
	}
	for _, c := range p.chains {
		if c.isTarget() && c.Cancel {
			drops(c)
		}
	}
	for _, c := range p.chains {
		if c.Awaits != nil && c.Move == nil && (drops(c) || c.lost()) { // The next round replaces one that is lost.
			c.Awaits, c.Retired, c.changed = nil, true, true
		}
	}
	for _, c := range p.chains {
		if c.isTarget() && !c.Cancel && drops(c) {
			p.callOff(*c.Move)
		}
	}
	return surplus
}

func (p *planner) startSplits(s *State, ahead outlook, most int) []Change {
	splits := without(splitsToward(ahead.layout, p.settings.Chains), func(split view.Share) bool { return ahead.busy[split.Chain] })
	return newChains(s, splits[:max(min(len(splits), most, view.MaxChainIDs-nextID(s)), 0)])
}

func (p *planner) startMerges(ahead outlook, most int, booked bookings) {
	for _, i := range mergesToward(ahead.layout, p.settings.Chains) {
		from, to := ahead.layout[i].Chain, ahead.layout[i-1].Chain
		free := most > 0 && !ahead.busy[from] && !ahead.busy[to] && p.chains[from].mayMove() && p.chains[to].mayMove()
		if free && p.orderIfItFits(p.chains[from], p.chains[to], ahead.layout[i].Range, booked) {
			ahead.busy[from], ahead.busy[to], most = true, true, most-1
		}
	}
}

// mayMove lets repairs go first.
func (c *draft) mayMove() bool {
	return c.Move == nil && c.Owed == view.Release{} && c.healthy() && len(c.Rivals) == 0 && c.members[0].says.Writable && c.tidy()
}

func (c *draft) restoring() bool {
	return c.those(func(m *member) bool { return m.says != nil && m.says.Restoring }) != 0
}

func (c *draft) lost() bool { return c.Recovering && c.diagnose().Lost }
