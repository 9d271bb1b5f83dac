// Package notes is rule M3, which keeps a manager with an old or empty disk from voting as if nothing had happened.
//
// Raft trusts each voter's disk, and a manager cannot tell that its own is old. So before
// it counts toward any majority, it has a quorum of acceptors store a note of how far it has got.
// The acceptors are the other managers and some nodes, the witnesses. When the manager starts,
// it reads the note back as its floor, and helps to elect no leader that knows less.
//
// The package does no I/O. The manager and the simulator both drive a [Keeper].
package notes

import (
	"cmp"
	"slices"
)

// Note is what others remember for a manager, which cannot tell that its own
// disk is old (M3).
type Note struct {
	Term  uint64      `json:"term"`
	Log   LogPosition `json:"log"` // the highest that the manager has held
	Panel Panel       `json:"panel,omitzero"`
	// NextEpoch is reserved for the next panel. A quorum holds it before it is used, so every
	// run outnumbers the panels of earlier ones, even those that reached only one acceptor.
	NextEpoch uint64 `json:"next_epoch,omitempty"`
}

// LogPosition names an entry of the managers' Raft log.
type LogPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Less ranks logs as Raft's elections do.
func (p LogPosition) Less(o LogPosition) bool {
	return cmp.Or(cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index)) < 0
}

// Panel says which witnesses a manager writes to. It is part of the note,
// because a manager with an empty disk has nowhere else to learn it from.
type Panel struct {
	// Epoch grows with each change.
	Epoch uint64 `json:"epoch"`
	// Group tells these managers from earlier ones of the same names.
	Group string `json:"group"`
	// Witnesses are nodes' names.
	Witnesses []string `json:"witnesses"`
	// Previous are the witnesses before the last change. They are written to as
	// well, until a quorum holds this panel.
	Previous []string `json:"previous,omitempty"`
}

// All returns the witnesses to write to, sorted.
func (p Panel) All() []string {
	all := slices.Concat(p.Witnesses, p.Previous)
	slices.Sort(all)
	return slices.Compact(all)
}

// Merge returns each part's maximum.
func (n Note) Merge(o Note) Note {
	n.Term = max(n.Term, o.Term)
	n.NextEpoch = max(n.NextEpoch, o.NextEpoch)
	if n.Log.Less(o.Log) {
		n.Log = o.Log
	}
	if n.Panel.Epoch < o.Panel.Epoch {
		n.Panel = o.Panel
	}
	return n
}

// Covers reports whether o would add nothing to n.
func (n Note) Covers(o Note) bool {
	return n.Term >= o.Term && !n.Log.Less(o.Log) && n.Panel.Epoch >= o.Panel.Epoch && n.NextEpoch >= o.NextEpoch
}

// Step is something that a manager does in Raft.
type Step uint8

const (
	// Lead is sending a heartbeat or entries. A leader may forget entries that it has only sent, since it never leads that term again.
	Lead Step = iota
	// Canvass is asking for a vote. A candidate may forget a term that it has not won. It must not come back
	// to that term with less of a log, since a voter repeats its vote without a second look.
	Canvass
	// Count is acting on the answer to either. The manager then counts itself toward the majority too.
	Count
	// Speak is sending any other request, or a reply.
	Speak
)

// Claim returns the part of the note that a quorum must hold before a step.
func (n Note) Claim(step Step) Note {
	switch step {
	case Lead:
		return Note{Term: n.Term}
	case Canvass:
		return Note{Log: n.Log}
	}
	return Note{Term: n.Term, Log: n.Log}
}

// AllowsVote reports whether a manager with this floor may hear a candidate, itself included.
// It may have voted in the floor's term already, and have helped to commit the floor's entry.
func (n Note) AllowsVote(term uint64, last LogPosition) bool {
	return term > n.Term && n.AllowsPreVote(last)
}

// AllowsPreVote ignores the term. A pre-vote binds nobody, and it is the only way
// for a candidate with the better log and a lower term to catch up.
func (n Note) AllowsPreVote(last LogPosition) bool { return !last.Less(n.Log) }
