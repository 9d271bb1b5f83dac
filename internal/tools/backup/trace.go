package backup

import (
	"context"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A tag's history is in the logs of the chains that have had its slot. Each entry that releases the slot names the next of them.

// stay is how far one of those logs has been read.
type stay struct {
	chain      view.ChainID
	excerpt    *command.Excerpt
	lastBefore command.Serial // the chain's newest transfer at the cut
	tenure     tenure
	// The reading has got to so many entries with effects beyond a position. Files do not give each entry's own.
	at     view.Position
	beyond int
}

// trace notes the tag's entries that it has yet to: those in h.later, and then those in the feeds, if it is given a cluster.
func (h *tagHistory) trace(ctx context.Context, s *source, c *cluster) error {
	for {
		seen, left := 0, false
		note := func(effects kv.Batch) error {
			if left {
				return nil
			}
			if seen++; seen <= h.beyond {
				return nil
			}
			had := h.tenure.has(command.SlotOfTag(h.tag))
			h.tenure.note(effects)
			left = had && !h.tenure.has(command.SlotOfTag(h.tag))
			return h.note(effects)
		}
		at, err := s.scanFrom(ctx, h.chain, h.at, h.laterOf(h.chain), note)
		if err == nil && !left && c != nil {
			at, err = c.replay(ctx, h.chain, at, note)
		}
		if !left {
			h.at, h.beyond = at, 0
			return err
		}
		h.beyond = seen
		h.stays[h.chain] = h.stay
		next := h.tenure.heir
		if earlier, found := h.stays[next]; found {
			h.stay = earlier
		} else { // No transfer from the tag was pending as its slot moved, so each one here has begun since the cut.
			h.stay = stay{chain: next, excerpt: command.NewExcerpt(nil), tenure: s.tenureOf(next), at: s.end(next)}
		}
	}
}

func (h *tagHistory) laterOf(id view.ChainID) []File {
	if int(id) >= len(h.later) {
		return nil
	}
	return h.later[id]
}

// scanFrom passes use the entries of those of a chain's files that lead on from a position, and returns how far it got.
func (s *source) scanFrom(ctx context.Context, id view.ChainID, at view.Position, files []File, use func(kv.Batch) error) (view.Position, error) {
	for _, file := range files {
		if file.Position.Seq <= at.Seq {
			continue
		} else if file.isSnapshot() {
			return at, errSkipped(id)
		} else if err := s.scanFile(ctx, id, file, use); err != nil {
			return at, err
		}
		at = file.Position
	}
	return at, nil
}
