package plan

import (
	"testing"
	"time"
)

func TestM7ALeaderThatMissesAnyOneMemberHandsOver(t *testing.T) {
	for place := range 5 {
		c := settled(t, 1, 5, 0)
		c.byName[c.state.Chains[0].View.Members[place].Node].mute = true
		c.run(3 * time.Second)
		var h Handover
		h.To(c.state, c.seen, 4, map[string]int{"m2": 5}, c.now)
		c.run(2 * time.Second)
		if to := h.To(c.state, c.seen, 4, map[string]int{"m2": 5}, c.now); to != "m2" {
			t.Errorf("without member %d, the lead goes to %q", place, to)
		}
	}
}
