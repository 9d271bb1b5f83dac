package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is the manager's half of C9. A gap is about slots, so it halts whichever chains have them now, and outlasts its own chain.

// slotsAtRisk returns the Slots of a gap that is recorded now. The chain may have served those of a move that is under way.
func (c *draft) slotsAtRisk() view.Range {
	switch {
	case c.Holding == view.Holding{}:
		return view.Range{}
	case c.Move != nil:
		return c.slots().Span(c.Move.Slots)
	}
	return c.slots()
}

func (c *draft) slotsOf(g view.Gap) view.Range {
	return g.SlotsOf(c.View.Chain, c.Holding, &c.settings)
}

// contestedSlots returns the slots of which a rival may have another history.
func (c *draft) contestedSlots(rivals []string) view.Range {
	untold := slices.ContainsFunc(rivals, func(name string) bool { // A copy that is being set aside does not say where its log ends.
		t := c.lastWordOf(c.byName[name])
		return t != nil && t.Diverged && t.Log == nil
	})
	slots := view.NoSlots
	for _, g := range c.Gaps {
		if g.Contested || untold && !g.GivenUp {
			slots = slots.Span(c.slotsOf(g))
		}
	}
	return slots
}

// haltHeirs passes the chain's rivals on to the chains that have since taken any of the contested slots.
func (c *draft) haltHeirs(rivals []string) {
	contested := c.contestedSlots(rivals)
	if contested.Intersect(c.slots()) == contested {
		return
	}
	for _, heir := range c.chains {
		if heir != c && heir.mayHaveTaken(contested) {
			heir.inherited = union(heir.inherited, rivals)
		}
	}
}

func (c *draft) mayHaveTaken(slots view.Range) bool {
	return c.Epoch != 0 && c.slots().Intersect(slots) != view.NoSlots
}

// contestedFormerOwner returns the chain for whose two histories this one is halted, or nil if it has two of its own.
func (c *draft) contestedFormerOwner() *draft {
	if c.contestedSlots(c.Rivals) != view.NoSlots {
		return nil
	}
	for _, former := range c.chains {
		if len(former.Rivals) > 0 && c.mayHaveTaken(former.contestedSlots(former.Rivals)) {
			return former
		}
	}
	return nil
}

func (c *draft) diagnoseInherited(former *draft) Diagnosis {
	return Diagnosis{Health: Halted,
		Problem: fmt.Sprintf("has slots with two histories: chain %d, which had them, went on without entries that are on %s",
			former.View.Chain, strings.Join(c.Rivals, ", ")),
		Remedy: "both are kept, so wipe nothing; slots that have moved cannot go back to the other history, so those nodes write its keys " +
			"to their aside folders, for you to settle; once they have, " + c.emptying(c.Rivals)}
}

// dissolve gives a retired chain a last view, with no members, once nobody can need it:
// its feed has run out or is given up, and the chain that has its slots is whole.
func (c *draft) dissolve(layout view.Layout) {
	if c.Gone {
		return
	}
	c.noteWrittenOff()
	if c.issued || len(c.Rivals) > 0 || c.Owed != (view.Release{}) {
		return
	}
	if c.Slots != nil && !(c.feedIsOver() && c.chains[layout.ChainOf(c.Slots.First)].healthy()) {
		return
	}
	last := view.View{Chain: c.View.Chain, Number: c.View.Number + 1}
	c.Chain = Chain{Revision: c.Revision, View: last, Bar: c.View.Number, Holding: c.Holding,
		Gaps: c.lastingGaps(), Forked: c.Forked, Unchecked: c.Unchecked,
		History: []Event{{View: last.Number, At: c.now, Members: []string{}, Reason: "retired"}}}
	c.Gone, c.members, c.changed = true, nil, true
}

// feedIsOver takes empty disks for no proof, since the true ones may yet return (C3).
func (c *draft) feedIsOver() bool {
	if !c.lost() {
		return c.healthy() && c.everyone() == c.those(func(m *member) bool { return m.says.Spent })
	}
	return !slices.ContainsFunc(c.asked(), func(name string) bool {
		t := c.outsiderReport(c.byName[name])
		return !slices.Contains(c.WrittenOff, name) && (t == nil || !t.Spent)
	})
}

// noteWrittenOff keeps the operator's word on a node after it has reported again. So the nodes can be given up
// one at a time, while their other chains serve.
func (c *draft) noteWrittenOff() {
	var names []string
	if offers, _ := c.offers(); c.Recovering && len(offers) == 0 {
		names = without(c.asked(), func(name string) bool { return !c.byName[name].Lost && !slices.Contains(c.WrittenOff, name) })
	}
	if !slices.Equal(names, c.WrittenOff) {
		c.WrittenOff, c.changed = names, true
	}
}

// lastingGaps gives up the gaps from when the chain had no slots. Whatever fell into those, another chain had taken over.
func (c *draft) lastingGaps() []view.Gap {
	gaps := slices.Clone(c.Gaps)
	for i, g := range gaps {
		gaps[i].GivenUp = g.GivenUp || c.Slots == nil || c.slotsOf(g) == view.NoSlots
	}
	return gaps
}

// retiredLossRemedy is for a retired chain of which no disk has a log.
const retiredLossRemedy = "it has no slots, so only its change feed is at stake; bring back one of those disks, or wait for the feed's retention to pass; " +
	"to give the feed up now, take its nodes one at a time: stop it, run `picket node lost NAME`, and start it again"
