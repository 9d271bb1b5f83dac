package kv

import "github.com/tallow-arcade/picket/internal/model/view"

// History is the entries that a replica has applied, as far as it keeps them for the change feed.
type History interface {
	// Newest returns the position of the last entry that was applied.
	Newest() view.Position
	// Oldest returns the position before the first entry that is kept, or Newest if there is none.
	Oldest() view.Position
	// Entries returns some entries in a row, starting at from, or none if that one is not kept.
	Entries(from view.Seq) []Entry
	// GiveUp says that no member has the entry. If damage has taken it here, Oldest is after it from then on.
	GiveUp(view.Seq)
}
