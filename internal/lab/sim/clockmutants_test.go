package sim

import "testing"

func init() {
	edits = append(edits,
		edit{"E1 a machine has one vote", "protocol/timeofday/voters.go", "cmp.Or(v.counted.Nodes[node].Machine, node)", "node"},
		edit{"E1 silent machines count", "protocol/timeofday/vote.go", "c.voters.count(v.others, c.replicas)", "v.clocks()"},
		edit{"E1 only the operator ends a jump", "protocol/timeofday/clock.go", "if c.yieldsToPeers(v) {", "if v.carries(shown, c.quorum) {"},
		edit{"E1 small steps add up to a jump", "protocol/timeofday/clock.go", "shown, max(lead, 0), nil", "shown, 0, nil"},
		edit{"E1 a late start is a jump", "protocol/timeofday/start.go", "\t\tshown = m.last\n", ""},
		edit{"E1 those that remember a time go first", "protocol/timeofday/start.go", " || c.peers.strongestObjection() > c.objection()", ""},
		edit{"E1 clocks that are set right end a start's doubt", "protocol/timeofday/clock.go", "b.mayLag && isOutage", "false && isOutage"},
		edit{"E3 a read shows no key past its deadline", "command/request.go", "refusal = x.anyOverdue(r)", "refusal = nil"},
		edit{"E3 a read shows no key that may be due", "command/overduereads.go", "\t\treturn ErrUndecided", "\t\treturn nil"},
	)
}

func TestSeedsWithSharedClocks(t *testing.T) {
	for seed := range *seeds / 20 {
		w := newWorld(seed, sharedClocksStory, Options{})
		if failure := w.play(w.sharingClocks).Failure; failure != nil {
			t.Errorf("seed %d: %v", seed, failure)
		}
	}
}
