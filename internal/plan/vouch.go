package plan

import (
	"fmt"

	"github.com/tallow-arcade/picket/internal/view"
)

// Vouch is the leader's part of M11. It returns nil once the nodes have borne this State out: half of each chain's
// witnesses have reported, and no node knows more. Those are as many as can release a bar with no manager (V7).
//
// It goes by the witnesses that the views name. The managers' own list follows the living, and so soon has only the nodes in reach.
func Vouch(s *State, seen *Observations) error {
	for _, c := range s.Chains {
		if !c.Gone && !(seen.heardHalf(s, c.View.Arbiters) && seen.heardHalf(s, c.Outgoing)) {
			return fmt.Errorf("most witnesses of chain %d have not reported", c.View.Chain)
		}
	}
	return Alarm(s, seen)
}

// heardHalf counts a witness that is lost or forgotten as heard.
func (o *Observations) heardHalf(s *State, a view.Arbiters) bool {
	unheard := count(a.Witnesses, func(name string) bool {
		n, known := s.Nodes[name]
		return known && !n.Lost && o.nodes[name] == nil
	})
	return 2*unheard <= len(a.Witnesses)
}
