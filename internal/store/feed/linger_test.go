package feed

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAReaderAtTheStartOutlastsAnExpiry(t *testing.T) {
	for _, stage := range []view.Stage{view.Acquired, view.Frozen, view.Released} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t, &history{})
			time.Sleep(time.Millisecond)
			// Each entry gets a block of its own, and all expire in one trim.
			for _, add := range []func(){
				func() { n.write("old") },
				func() { n.add(kv.MoveStep(view.Tenure{Stage: stage}, nil)) },
				func() { n.write("new") },
			} {
				add()
				n.catchUp()
				n.writeBack()
			}
			c := n.store.Chain(0)
			expect := func(when string, want ...bool) {
				t.Helper()
				for i, e := range n.entries {
					got := c.EntriesOrLingering(e.Seq)
					if served := len(got) > 0 && bytes.Equal(got[0].Effects, e.Effects); served != want[i] {
						t.Errorf("%s, with a step to %v, entry %d is served: %v", when, stage, e.Seq, served)
					}
				}
			}
			time.Sleep(retention + 2500*time.Millisecond)
			if oldest, any := c.Oldest(3); any {
				t.Errorf("a new reader would start at %v", oldest)
			}
			expect("just after the expiry", true, true, true)
			time.Sleep(time.Second)
			expect("a moment later", false, false, false)
		})
	}
}

// A file goes once its last block has expired and the ages are saved, which may be at once.
func TestALingeringBlockOutlastsItsFile(t *testing.T) {
	for late := range retention / filesKept / time.Second {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t, &history{})
			time.Sleep(late*time.Second + time.Millisecond)
			n.write("old")
			n.catchUp()
			n.writeBack()
			time.Sleep(retention + 2500*time.Millisecond)
			if len(n.store.Chain(0).EntriesOrLingering(1)) == 0 {
				t.Errorf("an entry of second %d has gone", late)
			}
		})
	}
}
