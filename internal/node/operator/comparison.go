package operator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Comparison is what Compare found in one chain.
type Comparison struct {
	Chain view.ChainID
	Seq   view.Seq
	// Groups has the members that agree with each other, the largest group first.
	Groups [][]string
	// Away is how many fewer members the chain had than it should.
	Away int
	// Err says why the replicas could not be compared.
	Err error
}

// Problem says what is wrong and what to do about it, or is empty.
func (c Comparison) Problem() string {
	switch {
	case c.Err != nil:
		return fmt.Sprintf("chain %d could not be compared: %v", c.Chain, c.Err)
	case len(c.Groups) == 1:
		return ""
	}
	most, odd := c.Groups[0], c.outvoted()
	if len(odd) == 0 {
		return fmt.Sprintf("chain %d: at entry %d its replicas fall into groups %v, and none is a majority. "+
			"Wipe nothing: copy each node's data folder aside, and read from each replica to see which is right (docs/run/backup.md)",
			c.Chain, c.Seq, c.Groups)
	}
	// Other chains may name other nodes, and those together may be all that yet another has.
	return fmt.Sprintf("chain %d: at entry %d, %s differs from %s, and may be giving wrong answers. "+
		"A folder holds other chains too, so take one node at a time, and only while `picket status` says that every chain is whole. "+
		"Stop %s, move its data folder aside and start it again: it then copies its chains afresh. Then verify again",
		c.Chain, c.Seq, strings.Join(odd, " and "), strings.Join(most, ", "), odd[0])
}

// ProblemAmong is Problem for one of several chains. It has no node emptied that could then copy another of them from a wrong member.
func (c Comparison) ProblemAmong(all []Comparison) string {
	odd := c.outvoted()
	for _, other := range all {
		if len(odd) > 0 && other.Err == nil && len(other.Groups) > 1 && !slices.Contains(other.outvoted(), odd[0]) {
			return fmt.Sprintf("chain %d: at entry %d, %s differs from %s, and may be giving wrong answers. "+
				"Empty no node for this: it could copy chain %d from a wrong member. The scrub mends this chain alone. "+
				"To hurry that, restart the nodes one at a time with a short --scrub-every. Then verify again",
				c.Chain, c.Seq, strings.Join(odd, " and "), strings.Join(c.Groups[0], ", "), other.Chain)
		}
	}
	return c.Problem()
}

// Undecided reports whether the replicas differ, and nothing says which is right.
func (c Comparison) Undecided() bool {
	return c.Err == nil && len(c.Groups) > 1 && len(c.outvoted()) == 0
}

// outvoted returns the members that differ from a majority.
func (c Comparison) outvoted() []string {
	if c.Err != nil {
		return nil
	} else if odd := slices.Concat(c.Groups[1:]...); len(odd) < len(c.Groups[0]) {
		return odd
	}
	return nil
}

// Lacks reports whether a node of an earlier comparison is missing from this one, and has not been replaced.
func (c Comparison) Lacks(earlier Comparison, replicas int) bool {
	compared := slices.Concat(c.Groups...)
	return len(compared) < replicas && slices.ContainsFunc(slices.Concat(earlier.Groups...), func(node string) bool { return !slices.Contains(compared, node) })
}
