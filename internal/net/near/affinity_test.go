package near

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestASlotKeepsToOneMemberUnlessItIsHot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch = time.Now()
		router, nodes := cluster(t, 5, "")
		requireEven := func(what string, reads map[*node]int) {
			for _, n := range nodes {
				if share := float64(reads[n]*len(nodes)) / view.SlotCount; share < 0.85 || share > 1.15 {
					t.Errorf("of %s, a node has %.2f of an even share", what, share)
				}
			}
		}
		one, other := router.NewReader(), router.NewReader()
		pick := func(r *Reader[*node], slot view.Slot) *node {
			n, _ := r.Pick(slot)
			return n
		}
		for slot := range view.Slot(view.SlotCount) {
			if n := pick(one, slot); pick(one, slot) != n || pick(other, slot) != n {
				t.Fatalf("slot %d is read from several members", slot)
			}
		}
		requireEven("the slots", readEverySlot(one, map[*node]int{}))

		readOneSlot := func(pause time.Duration) map[*node]int {
			reads := map[*node]int{}
			for range view.SlotCount {
				time.Sleep(pause)
				reads[pick(one, 7)]++
			}
			return reads
		}
		if used := len(readOneSlot(50 * time.Millisecond)); used != 1 {
			t.Errorf("a client's only player is read from %d members", used)
		}
		requireEven("a hot slot's reads", readOneSlot(0))
	})
}
