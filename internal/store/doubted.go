package store

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/view"
)

// A copy in doubt compares its last entries with a member's, and is set aside if it cannot (C7).
// But no replica runs on a log that lacks an entry (D4), so the store does that for such a one.

// isOnlyDoubted reports whether a member has a whole log from after the doubt, and no holder wants a value of this copy (D6).
func (m *mending) isOnlyDoubted() bool {
	var others []Supply
	tip, newest := m.log.Tip(), m.peers.View(m.id)
	m.askEach(slices.Clone(m.holders), Need{Chain: m.id, Last: view.Position{Seq: max(tip.Seq, 1)}}, func(s Supply) bool {
		others = append(others, s)
		return false
	})
	wentOn := func(s Supply) bool {
		return newest.Names(s.from) && !s.Lacking && m.peers.OnlyDoubted(m.id, tip, s.Tip)
	}
	return slices.ContainsFunc(others, wentOn) && !m.hasWhatIsWanted(others) && !m.logHasWhatIsWanted(others)
}

// setAllAside keeps the tables and what can be read of the log for an operator, and empties the chain.
func (m *mending) setAllAside() error {
	m.writing.Lock()
	checkpoint := m.checkpoint
	m.writing.Unlock()
	if err := m.setAsideAfter(checkpoint.Seq, nil); err != nil {
		return err
	}
	if max(checkpoint.Seq, checkpoint.Committed) > 0 {
		if err := m.SetStateAside(m.ctx); err != nil {
			return err
		}
	}
	m.store.check(m.Drop())
	m.log.SetMended()
	return nil
}
