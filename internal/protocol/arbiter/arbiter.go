// Package arbiter is rule L6 of docs/design/protocol.md: the part that a witness
// plays in keeping a chain readable while some of its members are silent.
//
// A silent member may be dead, or it may be on the far side of a partition, where the
// managers are about to carry the chain on with it alone. Its chain-mates cannot tell
// which, so they ask the arbiters to promise that no such takeover is under way (L5).
// The leading manager, for its part, begins a takeover by barring the chain's views at
// the arbiters, and goes on only when enough of them have no promise left to keep (V7).
//
// The package does no I/O and reads no clock, so the simulator runs it as it ships.
package arbiter

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Briefing is what an arbiter starts from. It keeps nothing on disk, since it could not
// tell an old disk from a current one. So the briefing must come from a leader that
// confirmed its majority after this process had started.
type Briefing struct {
	Settings view.Settings `json:"settings"`
	Bars     []view.Number `json:"bars"` // by chain
}

// Arbiter is not safe for concurrent use. Its times are readings of any clock that runs
// no faster than a lease's clock may. One that stands still only makes it wait longer.
type Arbiter struct {
	chains []record
}

type record struct {
	bar           view.Number // no promise is given for this view, or an earlier one
	promisedUntil time.Duration
}

// New returns the arbiter of a process that started at the given time. It assumes
// that the process before it made promises for every chain until then.
func New(briefing Briefing, started time.Duration) *Arbiter {
	a := &Arbiter{chains: make([]record, len(briefing.Bars))}
	for id, bar := range briefing.Bars {
		a.chains[id] = record{bar: bar, promisedUntil: started + briefing.Settings.LongestLease()}
	}
	return a
}

// Promise returns those of the views that are above their chain's bar. For each it promises:
// "for this lease from now, I will not let a takeover of this chain go ahead."
func (a *Arbiter) Promise(now, lease time.Duration, views []view.Ref) (promised []view.Ref) {
	for _, v := range views {
		if c := a.record(v); c != nil && v.Number > c.bar {
			c.promisedUntil = max(c.promisedUntil, now+lease)
			promised = append(promised, v)
		}
	}
	return promised
}

// Removed reports whether a witness knows that the asker has lost its place since that view, and so promises it nothing.
// The bars see to that too, unless every manager has forgotten a change.
func Removed(asker string, asked view.Ref, newest *view.View) bool {
	return newest != nil && newest.Number > asked.Number && !newest.Names(asker)
}

// Bar raises the chains' bars to these views, and returns those for which every promise has
// run out. That stays true for good, so it does not matter how late the answer arrives.
func (a *Arbiter) Bar(now time.Duration, views []view.Ref) (released []view.Ref) {
	for _, v := range views {
		if c := a.record(v); c != nil {
			c.bar = max(c.bar, v.Number)
			if now >= c.promisedUntil {
				released = append(released, v)
			}
		}
	}
	return released
}

// record starts afresh for a chain that has been made since the briefing. No earlier process can have promised for it, or been barred.
func (a *Arbiter) record(v view.Ref) *record {
	if v.Chain >= view.MaxChainIDs {
		return nil
	}
	for int(v.Chain) >= len(a.chains) {
		a.chains = append(a.chains, record{})
	}
	return &a.chains[v.Chain]
}
