package kv

import (
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Entry is one step of a chain's log. It never changes once it is logged.
type Entry struct {
	view.Position
	// PrevView is the view of the entry before, so that an entry alone shows
	// which log it continues. It differs from View exactly in a marker.
	PrevView view.Number
	// Time is the chain's time when the head made the entry (E1). Like any time of day, it may step back.
	Time    Timestamp
	Effects Batch
}

// Prev returns the position of the entry before this one.
func (e Entry) Prev() view.Position { return view.Position{View: e.PrevView, Seq: e.Seq - 1} }

// Size is roughly what the entry takes in memory, on disk or on the wire.
func (e Entry) Size() int { return len(e.Effects) + 56 }

// SizeOf is the Size of all the entries.
func SizeOf(entries []Entry) (bytes int) {
	for _, e := range entries {
		bytes += e.Size()
	}
	return bytes
}
