package store

import (
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// retirement is the oldest segments, and what Pebble had flushed when they expired.
type retirement struct {
	segments []segment
	flushed  map[*Chain]checkpoint
}

// rotate moves on to the spare segment, and starts to retire the oldest.
func (w *logWriter) rotate() error {
	if err := w.finishRetiring(); err != nil {
		return err
	}
	old := w.current
	old.size = old.used
	w.full, w.current = append(w.full, old.segment), <-w.spare
	if err := old.file.Close(); err != nil {
		return err
	}
	s, chains := w.store, w.store.allChains()
	expired := slices.Clone(w.full[:w.expired(chains)])
	if len(expired) == 0 {
		w.prepareSpare(nil, false)
		return nil
	}
	retiring := make(chan retirement, 1)
	w.retiring = retiring
	if w.knownFlushed(chains, expired[len(expired)-1].number) {
		retiring <- retirement{expired, w.flushed}
		return nil
	}
	// Looking up every chain takes many milliseconds, for which no write should wait.
	go func() {
		flushed, err := s.flushed(chains...)
		s.check(err)
		retiring <- retirement{expired, flushed}
	}()
	return nil
}

// knownFlushed reports whether the last look at Pebble already found all that
// the chains have in the segments up to this one. It mostly did, as they are old.
func (w *logWriter) knownFlushed(chains []*Chain, segment uint32) bool {
	return !slices.ContainsFunc(chains, func(c *Chain) bool {
		seq, ok := c.log.lastIn(segment)
		at := w.flushed[c]
		return ok && (seq > at.Seq || at.generation != c.generation.Load())
	})
}

// finishRetiring frees the segments that rotate found expired, if it found any.
func (w *logWriter) finishRetiring() error {
	if w.retiring == nil {
		return nil
	}
	r := <-w.retiring
	w.retiring, w.flushed = nil, r.flushed
	retired, flushed, chains := r.segments, r.flushed, slices.Collect(maps.Keys(r.flushed))
	// Applied entries must stay until Pebble has their effects in a table. With
	// few or small writes that takes a nudge, and they go at the next turn.
	unflushed := slices.IndexFunc(retired, func(s segment) bool {
		return slices.ContainsFunc(chains, func(c *Chain) bool {
			seq, ok := c.log.lastIn(s.number)
			return ok && min(seq, c.Applied()) > flushed[c].Seq
		})
	})
	if unflushed >= 0 {
		retired = retired[:unflushed]
	}
	if len(retired) > 0 {
		if err := w.retire(retired[len(retired)-1].number, flushed); err != nil {
			return err
		}
	}
	w.full = w.full[len(retired):]
	w.prepareSpare(retired, unflushed >= 0)
	return nil
}

func (w *logWriter) prepareSpare(retired []segment, flush bool) {
	s, after := w.store, w.current.segment
	go func() {
		if flush {
			s.check(s.flush())
		}
		spare, err := prepareSegment(s.opts, after.number+1, s.opts.segmentSizeAfter(after.size), retired)
		s.check(err)
		w.spare <- spare
	}()
}

// expired returns how many of the oldest segments no other replica is owed.
func (w *logWriter) expired(chains []*Chain) int {
	limit, total := w.store.opts.LogBytes, int64(w.current.size)
	for _, s := range w.full {
		total += int64(s.size)
	}
	for i, s := range w.full {
		held := func(c *Chain) bool {
			seq, ok := c.log.lastIn(s.number)
			return ok && c.holds.need(seq)
		}
		if total <= limit || total <= heldLogFactor*limit && slices.ContainsFunc(chains, held) {
			return i
		}
		total -= int64(s.size)
	}
	return len(w.full)
}

// retire frees the segments up to this one. A chain with unapplied entries there
// has them logged again. Otherwise one that cannot commit, for want of a member,
// would pin the log of all the others.
func (w *logWriter) retire(segment uint32, flushed map[*Chain]checkpoint) error {
	for c, at := range flushed {
		if seq, ok := c.log.lastIn(segment); !ok || seq <= at.Seq || at.generation != c.generation.Load() {
			continue
		}
		entries, err := c.readLog(at.Seq+1, math.MaxUint64, math.MaxInt)
		if err != nil {
			return err
		}
		for _, e := range entries {
			w.add(c, at.generation, e)
		}
	}
	if len(w.chains) > 0 {
		if err := w.commit(); err != nil {
			return err
		}
	}
	for c := range flushed {
		c.log.trim(segment)
	}
	return nil
}

// flushed returns the checkpoints that would outlast a crash.
func (s *Store) flushed(chains ...*Chain) (map[*Chain]checkpoint, error) {
	tables, err := s.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return nil, err
	}
	defer tables.Close()
	flushed := make(map[*Chain]checkpoint, len(chains))
	for _, c := range chains {
		if flushed[c], err = checkpointIn(tables, c.id); err != nil {
			return nil, err
		}
	}
	return flushed, nil
}
