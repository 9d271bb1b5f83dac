package near

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// PICKET SLOTS divides the ranges of CLUSTER SLOTS into pages, by their first slots. It takes the digests
// of the pages that the client has, as one string, and gives the node's digests and the pages that differ.
const (
	PageSlots = 256
	PageCount = view.SlotCount / PageSlots
	DigestLen = 16

	// pagedAbove is how many ranges are fetched whole, as every release allows.
	pagedAbove = 512
)

// SamePage reports whether two strings of digests agree on the page that has a slot.
func SamePage(a, b string, slot view.Slot) bool {
	at := int(slot) / PageSlots * DigestLen
	return len(a) == PageCount*DigestLen && len(b) == len(a) && a[at:at+DigestLen] == b[at:at+DigestLen]
}

// Pages spares the client of a large cluster the parts of the layout that have not changed. It is safe for concurrent use.
type Pages struct{ held atomic.Pointer[heldPages] }

type heldPages struct {
	digests string // empty after CLUSTER SLOTS
	ranges  []Range
}

// ErrNoPages says that a node has refused PICKET SLOTS, as one of an earlier release does.
var ErrNoPages = errors.New("the node does not give its layout in pages")

// Fetch returns one node's layout, all of it. It is given a way to send that node CLUSTER SLOTS, and one for PICKET SLOTS.
func (p *Pages) Fetch(whole func() ([]Range, error), changed func(digests string) (string, []Range, error)) ([]Range, error) {
	next, err := heldPages{}, ErrNoPages
	if held := p.held.Load(); held != nil && len(held.ranges) > pagedAbove {
		next.digests, next.ranges, err = changed(held.digests)
		for _, r := range held.ranges {
			if SamePage(held.digests, next.digests, r.First) {
				next.ranges = append(next.ranges, r)
			}
		}
		slices.SortFunc(next.ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	}
	if err == ErrNoPages {
		next.digests = ""
		next.ranges, err = whole()
	}
	if err != nil {
		return nil, err
	}
	p.held.Store(&next)
	return next.ranges, nil
}
