package plan

import (
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is the leader's part of M11.

// Replaced says how many of the managers run on copied or emptied folders, for which the nodes have yet to vouch.
type Replaced uint8

const (
	// FewReplaced is too few to have forgotten a view (M3).
	FewReplaced Replaced = iota
	// SeveralReplaced may have forgotten one, but only if the other managers missed it and most witnesses are silent.
	SeveralReplaced
	// AllReplaced leaves only the nodes to remember, and any one member may have carried a chain on.
	AllReplaced
)

// Doubt tells the planner how far its State can be trusted.
func (o *Observations) Doubt(managers Replaced) {
	if o.replaced != managers {
		o.news()
	}
	o.replaced = managers
}

// Vouch returns nil once the nodes have borne this State out: enough of each chain's have reported, and no node knows more.
func Vouch(s *State, seen *Observations) error {
	for _, c := range s.Chains {
		if silent := seen.mayKnowMore(s, c); len(silent) > 0 {
			return fmt.Errorf("nodes %v may know a later view of chain %d, and have not reported", silent, c.View.Chain)
		}
	}
	return Alarm(s, seen)
}

// MayBrief refuses while the managers may have forgotten a bar, since an arbiter would then promise for a barred view (L6).
func MayBrief(s *State, seen *Observations) error {
	if seen.replaced == FewReplaced {
		return nil
	}
	return Vouch(s, seen)
}

// mayKnowMore returns the nodes whose word a chain's record still needs. Half of the witnesses are as many as can release a bar with no manager (V7).
//
// It goes by the witnesses that the views name. The managers' own list follows the living, and so soon has only the nodes in reach.
func (o *Observations) mayKnowMore(s *State, c *Chain) (names []string) {
	if c.Gone {
		return nil
	}
	for _, a := range [...]view.Arbiters{c.View.Arbiters, c.Outgoing} {
		if silent := o.neverHeard(s, a.Witnesses); 2*len(silent) > len(a.Witnesses) {
			names = append(names, silent...)
		}
	}
	if o.replaced == AllReplaced {
		names = append(names, o.neverHeard(s, c.View.Nodes())...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// neverHeard counts a node that is lost or forgotten as heard.
func (o *Observations) neverHeard(s *State, names []string) []string {
	return without(names, func(name string) bool {
		n, known := s.Nodes[name]
		return !known || n.Lost || o.nodes[name] != nil
	})
}

// holdingBack returns the nodes without whose word a chain gets no new view.
func (o *Observations) holdingBack(s *State, c *Chain) []string {
	if o.replaced >= SeveralReplaced {
		return o.mayKnowMore(s, c)
	}
	return nil
}

func (c *draft) diagnoseDoubt() Diagnosis {
	if !slices.ContainsFunc(c.heldBackBy, func(name string) bool { return c.byName[name].away }) { // They have had no time to find the leader.
		return Diagnosis{Health: Changing, Problem: "waits for nodes to report to the new leader", WaitingFor: c.heldBackBy}
	}
	return Diagnosis{Health: Down, Problem: "the managers' folders are copies, so the rest cannot take over from nodes that may know a later view",
		WaitingFor: c.heldBackBy, Remedy: startOrDeclareLost(c.heldBackBy)}
}
