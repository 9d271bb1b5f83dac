package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var errNoInstant = errors.New("this backup lacks chains or is not of one instant, so no feed goes on from it")

func (m *Manifest) cursor(id view.ChainID) string {
	return command.FeedCursor(m.end(id), command.FeedStamp(m.Settings.Cluster, id))
}

// isAt reports whether cursors stand at the cut. A chain with no slots has no change unless one with slots has an entry too.
func (m *Manifest) isAt(cursors []string) bool {
	return !slices.ContainsFunc(m.layout(), func(share view.Share) bool {
		return int(share.Chain) >= len(cursors) || cursors[share.Chain] != m.cursor(share.Chain)
	})
}

// cursors returns where each chain's feed goes on from the cut.
func (s *source) cursors(ctx context.Context) ([]string, error) {
	if s.CutAt.IsZero() || len(s.Missing()) > 0 {
		return nil, errNoInstant
	}
	cursors := make([]string, len(s.Chains))
	for _, share := range s.layout() {
		cursors[share.Chain] = s.cursor(share.Chain)
	}
	for id := range view.ChainID(len(cursors)) {
		if cursors[id] != "" {
			continue
		}
		retired, err := s.hasHadSlots(ctx, id)
		if err != nil {
			return nil, err
		}
		if cursors[id] = "FIRST"; retired {
			cursors[id] = "END"
		}
	}
	return cursors, nil
}

// hasHadSlots tells a retired chain from one that a split is still filling.
func (s *source) hasHadSlots(ctx context.Context, id view.ChainID) (had bool, _ error) {
	lists := func(layout view.Layout) bool { _, any := slotsIn(layout, id); return any }
	if s.Chains[id].Retired || s.Chains[id].wasDropped() || int(id) < s.Settings.ChainsAtInit() || slices.ContainsFunc(s.layouts, lists) {
		return true, nil
	}
	for _, file := range s.Chains[id].files() { // It may have come and gone between two cuts.
		err := s.scanFile(ctx, id, file, func(effects kv.Batch) error {
			if stored, found := kv.TenureIn(effects); found {
				had = !stored.Unborn
			}
			return ctx.Err()
		})
		if err != nil {
			return false, err
		}
	}
	return had, nil
}
