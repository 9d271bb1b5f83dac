package store

import (
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/record"
)

// frozenDelta is what the changes that are being written back do to one key.
//
// A key that was filled in bulk can have a megabyte of them. So they are merged once for all its readers,
// and not under the chain's lock, which the replica's own work and the write-back need too.
type frozenDelta struct {
	whole  bool
	merged func() record.Indexed
}

// deltaOf returns nil if the frozen changes do not name the key. It leaves out forgotten, and needs the chain's mu.
// It folds nothing, since a write-back is reading them.
func (ch *changes) deltaOf(key []byte) *frozenDelta {
	if !ch.has(key) {
		return nil
	}
	if known := ch.lookedUp[string(key)]; known != nil {
		return known
	}
	earlier, notes := ch.folded[string(key)], ch.notesOf(key)
	d := &frozenDelta{
		whole:  earlier.delta.IsWhole() || slices.ContainsFunc(notes, func(n note) bool { return n.delta().IsWhole() }),
		merged: sync.OnceValue(func() record.Indexed { return record.Index(earlier.followedBy(notes).delta) }),
	}
	if ch.lookedUp == nil {
		ch.lookedUp = map[string]*frozenDelta{}
	}
	ch.lookedUp[string(key)] = d
	return d
}

// changed returns the newest change to a field that the tables may not have yet.
func (s *source) changed(field []byte) (c record.Cursor, found bool) {
	if s.delta.Record != nil {
		c, found = s.delta.Find(field)
	}
	if !found && s.frozen != nil {
		frozen := s.frozen.merged()
		return frozen.Find(field)
	}
	return c, found
}

// changesFrom returns all such changes, from a field on.
func (s *source) changesFrom(field []byte) record.Cursor {
	if s.frozen != nil && s.delta.Record == nil {
		s.delta = s.frozen.merged()
	} else if s.frozen != nil {
		s.delta = record.Index(record.Merged(s.frozen.merged().Record, s.delta.Record))
	}
	s.frozen = nil
	return s.delta.From(field)
}
