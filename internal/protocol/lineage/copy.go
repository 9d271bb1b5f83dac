package lineage

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Copy is a node's own copy of a chain, whose log lacks some entries.
type Copy struct {
	// The tables have all the effects up to Checkpoint, and some of those up to InTables.
	Checkpoint view.Position
	InTables   view.Seq
	// Committed is how far the entries are known to have committed. It is at least InTables.
	Committed view.Seq
	// Tip is where the log ended, whether or not that entry can be read.
	Tip view.Position
	Log
}

// Log reads what is left of a damaged log.
type Log interface {
	// Find returns the record with that number, if it can be read. A lost record may have replaced it.
	Find(view.Seq) (kv.Entry, bool)
	// Intact returns the entries after the checkpoint, up to the first that is lost or may have been replaced.
	Intact() []kv.Entry
}

// Peer is what another node says of its copy.
type Peer struct {
	Node string
	// Tip is where its log ends, and Lacking says that damage has taken some of it.
	Tip     view.Position
	Lacking bool
	// Committed is how far it knows the entries to have committed.
	Committed view.Seq
	// Reach is the highest position that its log has ever had, or zero if it cannot tell.
	// That is above its Tip if it has been cut for damage.
	Reach view.Position
}

// EndLost reports whether the tables show that the log went on beyond its Tip.
func (c *Copy) EndLost() bool { return c.Tip.Seq < c.InTables }

// Sure stands for the last entry that the copy knows to have committed (C5): it falls into a gap if that entry may.
// A view's marker has committed if another entry of the view follows it (V5).
func (c *Copy) Sure() view.Position {
	at := c.Tip
	for at.Seq > c.Committed {
		before, isMarker := c.beforeMarker(at)
		if !isMarker {
			return view.Position{View: at.View, Seq: c.Committed}
		}
		at = before
	}
	return at
}

// beforeMarker returns the position before an entry, if the entry is the first of its view. That shows even if its own record is lost.
func (c *Copy) beforeMarker(at view.Position) (before view.Position, isMarker bool) {
	if e, found := c.Find(at.Seq); found && e.Position == at {
		before = e.Prev()
	} else if at.Seq-1 == c.Checkpoint.Seq {
		before = c.Checkpoint
	} else if e, found := c.Find(at.Seq - 1); found {
		before = e.Position
	} else {
		return before, false
	}
	return before, before.View < at.View
}
