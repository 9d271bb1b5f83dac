package wal

import (
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// rotate moves on to the spare segment, and retires the oldest.
func (w *writer) rotate() error {
	o, old, last := w.log.opts, w.current, w.lastSegment()
	old.size = old.used
	w.full, w.current = append(w.full, old.segment), w.takeSpare()
	if err := old.file.Close(); err != nil {
		return err
	}

	flushed, chains := w.checkpoints.latest(o), w.log.allChains()
	retired := w.full[:w.expired(chains)]
	// Applied entries must stay until the tables have their effects. With few or
	// small writes the tables have to be asked to flush, and they go at a later turn.
	unflushed := slices.IndexFunc(retired, func(s segment) bool {
		return slices.ContainsFunc(chains, func(c *Chain) bool { return c.needs(s, flushed[c.id]) })
	})
	if unflushed >= 0 {
		retired = retired[:unflushed]
	}
	if len(retired) > 0 {
		if err := w.retire(retired[len(retired)-1].number, chains, flushed); err != nil {
			return err
		}
	}
	w.full = w.full[len(retired):]
	w.checkpoints.renew(o, unflushed >= 0, old.size)
	w.prepareSpare(retired, last)
	return nil
}

// needs reports whether the segments up to this one may have applied entries that the tables lack.
// A checkpoint from before the chain's data was replaced says nothing of its present entries.
func (c *Chain) needs(s segment, flushed disk.Checkpoint) bool {
	seq, ok := c.index.lastIn(s.number)
	return ok && (flushed.Generation != c.index.generation.Load() || min(seq, c.Applied()) > flushed.Seq)
}

// expired returns how many of the oldest segments no other replica is owed.
func (w *writer) expired(chains []*Chain) int {
	limit, total := w.log.opts.Bytes, int64(w.current.size)
	for _, s := range w.full {
		total += int64(s.size)
	}
	for i, s := range w.full {
		held := func(c *Chain) bool { return c.isHeld(s.number) }
		wanted := total <= limit && s.number > w.purged.Load()
		owed := wanted || total <= heldLogFactor*limit && slices.ContainsFunc(chains, held)
		if owed && !isVoid(s.number, chains) {
			return i
		}
		total -= int64(s.size)
	}
	return len(w.full)
}

// isHeld reports whether a learner is owed any of the chain's entries in the segments up to this one.
func (c *Chain) isHeld(segment uint32) bool {
	seq, ok := c.index.lastIn(segment)
	return ok && c.holds.need(seq)
}

// isVoid reports whether no chain has an entry in the segments up to this one.
func isVoid(segment uint32, chains []*Chain) bool {
	return !slices.ContainsFunc(chains, func(c *Chain) bool {
		_, ok := c.index.lastIn(segment)
		return ok
	})
}

func (w *writer) noteOldestFull() {
	w.currentNumber.Store(w.current.number)
	var bytes int64
	for _, s := range w.full {
		bytes += int64(s.size)
	}
	w.fullBytes.Store(bytes)
	if len(w.full) > 0 {
		w.oldestFull.Store(w.full[0].number)
	} else {
		w.oldestFull.Store(0)
	}
}

// retire frees the segments up to this one. A chain with unapplied entries there
// has them logged again. Otherwise one that cannot commit, for want of a member,
// would pin the log of all the others.
func (w *writer) retire(segment uint32, chains []*Chain, flushed map[view.ChainID]disk.Checkpoint) error {
	var restores []func()
	for _, c := range chains {
		at := flushed[c.id]
		if seq, ok := c.index.lastIn(segment); ok && seq > at.Seq && at.Generation == c.index.generation.Load() {
			restore, err := w.carryForward(c, at)
			if err != nil {
				return err
			}
			restores = append(restores, restore)
		}
	}
	if len(restores) > 0 {
		if err := w.commit(); err != nil {
			return err
		}
		for _, restore := range restores {
			restore()
		}
		// If a chain's last entries are gaps, only its tip still tells of them.
		w.addTips(chains)
		if err := w.commit(); err != nil {
			return err
		}
	}
	for _, c := range chains {
		c.index.trim(segment)
	}
	return nil
}

// carryForward adds what can be read of the entries after the checkpoint to the next frame. Once that
// is written, restore gives the index back what it knew of those that are damaged.
func (w *writer) carryForward(c *Chain, at disk.Checkpoint) (restore func(), err error) {
	tip, doubted, afterGap := c.tip(), c.index.doubt(0), false
	for seq := at.Seq + 1; seq <= tip.Seq; seq++ {
		found, err := readRecords(w.log.opts, c.index.placeOf(seq))
		if err != nil && !errors.Is(err, disk.ErrDamaged) {
			return nil, err
		}
		for _, e := range found {
			w.add(c, at.Generation, e)
			w.frame.records[len(w.frame.records)-1].afterGap = afterGap
		}
		afterGap = len(found) == 0
	}
	return func() {
		c.index.endAt(tip, w.current.segmentID)
		c.index.doubt(doubted)
	}, nil
}
