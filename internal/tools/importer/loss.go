package importer

import (
	"errors"
	"slices"
)

// A server's counts of its evictions and moves die with its process. So a sign of those is put on disk by the very read
// or look that meets it. An error would not carry it there: another may come first, and the next look may be too late.

// isSignOfLoss reports whether keys may have left the source with no client's deletion.
func isSignOfLoss(err error) bool {
	return errors.Is(err, errEvicted) || errors.Is(err, errOpenSlot) || errors.Is(err, errMoved)
}

// showsLossSince reports whether a master of an earlier look has since evicted, or taken part in a move. src may lack some masters.
func (src *source) showsLossSince(then sighting) bool {
	for process, now := range src.holdings {
		if held, wasMaster := then.Holdings[process]; wasMaster && !now.equal(held) {
			return true
		}
	}
	return slices.ContainsFunc(src.lineage, func(now history) bool {
		return slices.ContainsFunc(then.Lineage, func(h history) bool { return h.Process == now.Process && now.Evicted > h.Evicted })
	})
}

// reportLossTo has each read call note, before it returns a sign of loss.
func (src *source) reportLossTo(note func() error) {
	for _, s := range src.shards {
		s.noteLoss = note
	}
}

// noteLoss records that keys may have been lost since this look.
func (now lineage) noteLoss() {
	for i := range now {
		now[i].Lost = true
	}
}
