package sim

import "testing"

func init() {
	edits = append(edits,
		edit{"E1 a machine has one vote", "protocol/timeofday/voters.go", "cmp.Or(v.counted.Nodes[node].Machine, node)", "node"},
		edit{"E1 silent machines count", "protocol/timeofday/vote.go", "c.voters.count(v.others, c.replicas)", "v.clocks()"},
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
