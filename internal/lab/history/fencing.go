package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// shortestLease is less than any lease that could be won and lost between two sights.
const shortestLease = 100 * time.Millisecond

// checkFencing holds what each node did against what it said of its view just
// before and just after. It takes an account's ops in the order of their calls.
func checkFencing(findings *Findings, ops []*Op) {
	var (
		forward = findings.Claim(Fenced, "a running node never goes back to an older view")
		leased  = findings.Claim(Fenced, "a node that has no lease, or is no member, answers no read")
		headed  = findings.Claim(Fenced, "a node that knows it is not the head takes no write")
	)
	watched := slices.DeleteFunc(slices.Clone(ops), func(op *Op) bool { return op.Before == nil || op.After == nil })
	byReturn := slices.SortedFunc(slices.Values(watched), func(a, b *Op) int { return cmp.Compare(a.Return, b.Return) })
	type replica struct {
		process string
		chain   view.ChainID
	}
	newest := map[replica]view.Number{} // among the ops that have returned

	for _, op := range watched {
		for ; byReturn[0].Return < op.Call; byReturn = byReturn[1:] {
			seen := byReturn[0].After
			at := replica{seen.Process, seen.Chain}
			newest[at] = max(newest[at], seen.View)
		}
		before, after := *op.Before, *op.After
		earlier := newest[replica{before.Process, before.Chain}]
		forward.Case(earlier <= before.View && (before.View <= after.View || before.Chain != after.Chain),
			"%v: views %d, %d and then %d", op, earlier, before.View, after.View)

		switch {
		case before != after || !op.Outcome.Final():
		case op.Kind == Write || op.Kind == Peek || op.Kind == Rename || op.Kind == Erase:
			headed.Case(before.Role == "head", "%v, as %+v", op, before)
		case op.took() < shortestLease:
			leased.Case(before.Lease && before.Role != "none" && before.Role != "learner", "%v, as %+v", op, before)
		}
	}
}
