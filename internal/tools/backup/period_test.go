package backup

import (
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Each cut's file has a whole layout, and a week has 20,000 cuts.
func TestAPeriodKeepsALayoutOnlyWhenItChanges(t *testing.T) {
	m := &Manifest{Chains: make([]ChainFiles, 4), CutAt: time.Unix(1, 0)}
	c := &coverage{source: &source{Manifest: m}}
	c.source.layouts = []view.Layout{m.layout()}
	even, swapped := m.layout(), m.layout()
	swapped[0].Chain, swapped[1].Chain = 1, 0
	layouts := []view.Layout{even, even, even, swapped, swapped, swapped}
	for _, layout := range layouts {
		if err := c.take(Cut{At: m.CutAt.Add(time.Second), Layout: slices.Clone(layout)}); err != nil {
			t.Fatal(err)
		}
	}
	copies := map[*view.Share]bool{}
	for i, step := range c.steps {
		copies[&step.before[0]] = true
		if want := layouts[max(i-1, 0)]; !slices.Equal(step.before, want) {
			t.Errorf("cut %d follows %v, want %v", i+1, step.before, want)
		}
	}
	if len(c.steps) != len(layouts) || len(copies) != 2 {
		t.Errorf("%d cuts keep %d layouts", len(c.steps), len(copies))
	}
}
