package store

import (
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/lineage"
)

// gone is a chain that restarted once, and has since been merged into another.
type gone struct {
	group
	gap view.Gap
}

func (g gone) Past(id view.ChainID) lineage.Past {
	return lineage.PastOf(&view.Assignment{View: view.View{Chain: id, Number: g.gap.Until + 1}, Gaps: []view.Gap{g.gap},
		Holding: view.Holding{Slots: new(view.EvenSlots(1, 2)), Retired: true, Gone: true}})
}

func TestADamagedHistoryOfAGoneChainIsSetAsideOnceAndKept(t *testing.T) { // C9
	log := writesIn(1, 1, 1, 1)
	s := withSpoiltLog(t, log, 3, 2)
	for range 2 {
		if s.tryMend(gone{gap: view.Gap{After: log[0].Position, Until: 2}}) == nil || !s.Chain(1).Lacking() {
			t.Fatal("the copy is given up")
		}
	}
	if text := s.asideText(); len(s.Aside()) != 2 || !strings.Contains(text, "entry 1.3") || !strings.Contains(text, "lost-entry 2\n") {
		t.Errorf("%v have %q", s.Aside(), text)
	}
}
