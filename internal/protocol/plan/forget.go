package plan

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrStillNamed says that a node cannot be forgotten until the chains have moved on.
var ErrStillNamed = errors.New("it cannot be forgotten yet")

// Forget returns the change that removes a node's record (M8). Should the node come back, it is a new one,
// and whatever its disk holds is still held against the chains' gaps (C5).
func Forget(s *State, seen *Observations, name string, now time.Time) ([]Change, error) {
	n, known := s.Nodes[name]
	switch {
	case !known:
		return nil, nil // perhaps a repeat
	case seen.Reaches(s, name, now):
		return nil, fmt.Errorf("node %s is still reporting; drain it, stop it, and run `picket node lost %[1]s`", name)
	case !n.Lost:
		return nil, fmt.Errorf("node %s may yet return; if it is powered off or wiped, run `picket node lost %[1]s` first", name)
	}
	if err := s.checkUnneeded(name); err != nil {
		return nil, err
	}
	return []Change{{Forget: name}}, nil
}

// checkUnneeded fails while the word that the node is lost still counts for some chain, as it does in C3, C5 and V7.
func (s *State) checkUnneeded(name string) error {
	for _, c := range s.Chains {
		if c.names(name) {
			return fmt.Errorf("%w: chain %d still names node %s; see `picket status`", ErrStillNamed, c.View.Chain, name)
		}
	}
	return nil
}

func (c *Chain) names(node string) bool {
	return c.View.Names(node) || c.Heir == node ||
		slices.Contains(slices.Concat(c.Rivals, c.View.Arbiters.Witnesses, c.Outgoing.Witnesses), node) ||
		slices.ContainsFunc(c.Former, func(f Former) bool { return f.Node == node }) ||
		slices.ContainsFunc(c.Learners, func(l Learner) bool { return l.Node == node || l.Replaces == node })
}
