package near

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Each node that is asked has another layout, with ranges that span pages, and some are of an earlier release.
func TestPagesAddUpToTheLayoutOfTheNodeThatWasAsked(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var pages Pages
		for round := range 5 {
			var layout []Range
			for id := range view.ChainID(600) {
				slots := view.EvenSlots(id, 600)
				layout = append(layout, Range{First: slots.First, Last: slots.Last})
			}
			from, count := rapid.IntRange(0, 40).Draw(t, "from"), rapid.IntRange(0, 20).Draw(t, "merged")
			layout[from].Last = layout[from+count].Last
			layout = slices.Delete(layout, from+1, from+1+count)
			old, whole := rapid.Bool().Draw(t, "old"), false
			got, err := pages.Fetch(func() ([]Range, error) { whole = true; return layout, nil }, func(theirs string) (ours string, _ []Range, _ error) {
				if old {
					return "", nil, ErrNoPages
				}
				var texts [PageCount]string
				for _, r := range layout {
					texts[r.First/PageSlots] += fmt.Sprint(r.First, r.Last, ";")
				}
				for _, text := range texts {
					ours += fmt.Sprintf("%016x", xxhash.Sum64String(text))
				}
				return ours, slices.DeleteFunc(slices.Clone(layout), func(r Range) bool { return SamePage(theirs, ours, r.First) }), nil
			})
			if err != nil || !slices.EqualFunc(got, layout, Range.equal) || whole != (old || round == 0) {
				t.Fatalf("got %d ranges of %d, fetched whole: %v: %v", len(got), len(layout), whole, err)
			}
		}
	})
}
