package plan

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// The managers order a move, and record how it has ended. The two chains do all between (S7).

func (p *planner) orderMove(source, target *draft, slots view.Range) {
	move := &view.Move{Epoch: max(source.Epoch, target.Epoch) + 1, From: source.View.Chain, To: target.View.Chain, Slots: slots}
	for _, c := range []*draft{source, target} {
		c.Move, c.Cancel, c.Epoch, c.changed = move, false, move.Epoch, true
	}
}

// callOff asks both chains to cancel. The move is done all the same if the source has released its slots.
func (p *planner) callOff(move view.Move) {
	for _, c := range []*draft{p.chains[move.From], p.chains[move.To]} {
		c.Cancel, c.changed = true, true
	}
}

func (c *draft) isTarget() bool { return c.Move != nil && c.Move.To == c.View.Chain }

func (p *planner) endMoves() {
	for _, c := range p.chains {
		if c.Owed != (view.Release{}) && p.chains[c.Owed.To].tidy() {
			c.Owed, c.changed = view.Release{}, true
		}
	}
	for _, target := range p.chains {
		if target.isTarget() {
			endMove(p.chains[target.Move.From], target, *target.Move)
		}
	}
}

// endMove holds a release to be final. The target may have taken writes that its disks no longer show, so the source's rows must never pass for current again.
// A source that has restarted may have forgotten a release, so its word calls a move off only with the target's. A chain whose disks are lost has none to give.
func endMove(source, target *draft, move view.Move) {
	gave, took := source.stageOf(move), target.stageOf(move)
	stopped := took == view.Cancelled || target.lost()
	var owed view.Release
	if gave == view.Released && stopped {
		owed = view.Release{To: move.To, Freeze: source.tenure().Freeze}
	}
	done := took == view.Acquired || owed != view.Release{}
	calledOff := gave == view.Cancelled && (stopped || !source.restartedIn(move)) || took == view.Cancelled && source.lost()
	if done {
		target.takeOver(source, move)
		source.forgetShortage()
	}
	if done && !source.Retired {
		source.Splits = source.Splits.With(move)
	}
	hopeless := source.restartedIn(move) || target.restartedIn(move) || source.lost() || target.lost()
	for _, c := range []*draft{source, target} {
		if done || calledOff {
			c.Move, c.Cancel, c.Owed, c.Epoch, c.changed = nil, false, owed, move.Epoch+1, true
		} else if hopeless && !c.Cancel {
			c.Cancel, c.changed = true, true
		}
	}
}

func (c *draft) restartedIn(move view.Move) bool { return c.View.Restart.Epoch >= move.Epoch }

// tenure returns the head's word, if that is from the newest view and this has opened. So it is from after any restart.
func (c *draft) tenure() *view.Tenure {
	if len(c.members) == 0 || c.Recovering || len(c.Rivals) > 0 || c.members[0].says == nil || c.members[0].says.Opened != c.View.Number {
		return nil
	}
	return c.members[0].says.Tenure
}

func (c *draft) stageOf(move view.Move) view.Stage {
	if t := c.tenure(); t != nil {
		return t.StageOf(move)
	}
	return view.Idle
}

func (c *draft) slots() view.Range { return slotsIn(c.Holding, c.View.Chain, &c.settings) }

// tidy reports whether the chain has nothing left to do about its last move.
func (c *draft) tidy() bool {
	t := c.tenure()
	return c.Epoch == 0 || t != nil && t.Settled == c.Epoch && !t.Leftover && t.Slots == c.slots()
}

// lacksRows reports whether the chain has restarted from disks that are older than a move to it.
func (c *draft) lacksRows() bool { return c.lacksRowsBy(c.tenure()) }

func (c *draft) lacksRowsBy(t *view.Tenure) bool {
	return t != nil && t.Settled == c.Epoch && t.Slots != c.slots()
}

// recallMerges notes in each chain's Splits that it has been without the slots which a retired chain once had (S6).
// Managers of an earlier release, and a rebuild, may have lost the splits themselves, but keep every retired chain's last slots.
func (p *planner) recallMerges(s *State) {
	layout := sync.OnceValue(s.Layout)
	for _, retired := range s.Chains {
		if !retired.Retired || retired.Slots == nil || retired.Epoch == 0 {
			continue
		}
		merge := view.Move{Epoch: retired.Epoch - 1, Slots: *retired.Slots}
		heir := p.chains[layout().ChainOf(merge.Slots.First)]
		// The heir's true disks must be past the merge, or a rebuild's guess could close their slots.
		isPast := heir.Epoch >= retired.Epoch && heir.tidy()
		if isPast && heir.slots().First < merge.Slots.First && !heir.Splits.Covers(view.Split{Epoch: merge.Epoch, At: merge.Slots.First}) {
			heir.Splits, heir.changed = heir.Splits.With(merge), true
		}
	}
}

// restart returns what a view from C3 must carry (S6).
func (c *draft) restart() view.Restart {
	if c.Epoch == 0 {
		return view.Restart{}
	}
	sure := c.slots()
	if c.Move != nil {
		sure = sure.Without(c.Move.Slots)
	}
	return view.Restart{Epoch: c.Epoch, Sure: c.Splits.HeldSince(c.settledInBestLog(), sure)}
}

// settledInBestLog returns an epoch at which the log that C3 chooses had the newest rows of its slots. It may know later ones.
func (c *draft) settledInBestLog() view.Epoch {
	if offers, _ := c.offers(); len(offers) > 0 {
		if t := offers[0].node.heard.tenure(c.View.Chain); t != nil {
			return t.CurrentAt(c.View.Chain)
		}
	}
	return 0
}
