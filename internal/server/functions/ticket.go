package functions

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/command/script"
)

// A ticket makes a load safe to send again. It is the catalog's count of edits, which the client reads first.
// Any later edit of the library voids it, so neither a retry nor a delayed attempt can bring older code back.

var errStale = errors.New("STALE the library may have been changed since this ticket was taken, so this attempt was not applied")

// Ticket is FUNCTION LOAD TICKET.
func (s *Store) Ticket() (uint64, error) {
	catalog, err := s.Current()
	if err != nil {
		return 0, err
	}
	return catalog.Edits, nil
}

// LoadOnce is FUNCTION LOAD with a ticket.
func (s *Store) LoadOnce(library script.Library, ticket uint64) error {
	return s.editLibrary(library.Name, func(c *Catalog, _ bool) (*Catalog, error) { return c.loadOnce(library, ticket) })
}

func (c *Catalog) loadOnce(library script.Library, ticket uint64) (*Catalog, error) {
	loaded := slices.ContainsFunc(c.Libraries, func(e Entry) bool { return bytes.Equal(e.Source, library.Source) })
	switch valid := c.untouchedSince(ticket, library.Name); {
	case !valid && loaded:
		return c, nil
	case !valid:
		return nil, errStale
	}
	// Even the same source counts as an edit, to void the tickets of loads that are still on their way. No lease has to end for that.
	next, err := c.with(library)
	if err == nil {
		next.Settled = loaded && c.Settled
	}
	return next, err
}

// untouchedSince reports whether it is certain that no edit after the given one has loaded or deleted a library.
// The empty name stands for all of them.
func (c *Catalog) untouchedSince(edit uint64, name string) bool {
	last := c.lastEdit(name) // A flush forgets that.
	return edit == c.Edits || 0 < last && last <= edit && edit < c.Edits
}
