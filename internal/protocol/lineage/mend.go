package lineage

import (
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is D4. A damaged log answers for its entries up to its floor: the highest of them that may have committed.
// It may go on as any log that can be pieced together and ends at the floor or above. Failing that, it may be cut
// below the floor if a whole log elsewhere covers the floor. Otherwise it waits.

// Action is what to do next with a damaged log.
type Action uint8

const (
	// Wait leaves the copy as it is. It may have the only trace of an acknowledged write.
	Wait Action = iota
	// Fetch asks for the entries up to Verdict.Want. Call Fetched with what comes of it, and then Next again.
	Fetch
	// Keep makes Verdict.Entries all that follows the checkpoint.
	Keep
	// Drop empties the copy, since its tables have effects of entries that are gone.
	Drop
	// SetAllAside keeps the tables for an operator, and then empties the copy (C7).
	SetAllAside
)

// Verdict is an Action, with what it needs.
type Verdict struct {
	Action Action
	// Want is the entry to fetch, or the highest that the log waits for.
	Want    view.Position
	Entries []kv.Entry
	// Aside are the entries that go, and that may have been acknowledged if other disks are old. Unread are the numbers of such
	// entries whose records are lost. Both must be on disk for an operator before the log changes (C7).
	Aside  []kv.Entry
	Unread []view.Seq
	// Stranded says that a copy which has to Wait must also write its tables, Aside and Unread out for an operator, once (C9).
	Stranded bool
	// Scar is set if the log loses its end. It must be on disk before the log changes.
	Scar
}

// Scar is what a log that has been cut says of the entries that it once had.
type Scar struct {
	// Reach is where it ended, for Peer.Reach: the shorter log would otherwise pass for proof that those entries never committed.
	Reach view.Position `json:"reach"`
	// Floor is the highest of them that may have committed. Until the log is there again, it cannot stand in for one that is away (C8).
	Floor view.Position `json:"floor"`
}

// And returns the Scar of a log that has been cut twice.
func (s Scar) And(other Scar) Scar {
	if other.Reach.Compare(s.Reach) > 0 {
		s.Reach = other.Reach
	}
	if other.Floor.Compare(s.Floor) > 0 {
		s.Floor = other.Floor
	}
	return s
}

// Err says what a log that has to Wait lacks.
func (v Verdict) Err() error {
	if v.Want.View == 0 {
		return fmt.Errorf("the log lacks entries up to %d", v.Want.Seq)
	}
	return fmt.Errorf("the log lacks entry %v", v.Want)
}

// Mending is one attempt to mend a damaged log.
type Mending struct {
	past  Past
	own   Copy
	peers []Peer
	// fetched are the entries that peers have supplied. A position names one entry, wherever it came from.
	fetched map[view.Position]kv.Entry
	// trail is the log that is being pieced together, from its end back, so that a Fetch does not start that over.
	trail []kv.Entry
	// lacked are the entries that nobody has supplied, and those that follow from one.
	lacked map[view.Position]bool
	// highestLacked is the first that nobody supplied.
	highestLacked view.Position
}

// Mend begins an attempt.
func Mend(past Past, own Copy) *Mending {
	return &Mending{past: past, own: own, fetched: map[view.Position]kv.Entry{}, lacked: map[view.Position]bool{}}
}

// Fetched takes the entries that a Fetch has brought. If it brought none, peers are the answers of all the nodes that have a say.
func (m *Mending) Fetched(want view.Position, entries []kv.Entry, peers []Peer) {
	for _, e := range entries {
		m.fetched[e.Position] = e
	}
	if _, found := m.fetched[want]; found {
		return
	}
	if len(m.lacked) == 0 {
		m.highestLacked = want
	}
	m.lacked[want], m.peers = true, peers
}

// Settle calls Next until it asks for nothing more. fetch returns what Fetched takes.
// It may be called again with further nodes to ask, and then keeps what it has fetched.
func (m *Mending) Settle(fetch func(want view.Position) ([]kv.Entry, []Peer)) Verdict {
	clear(m.lacked)
	for {
		v := m.Next()
		if v.Action != Fetch {
			return v
		}
		entries, peers := fetch(v.Want)
		m.Fetched(v.Want, entries, peers)
	}
}

// Next judges the copy by all that is known so far.
func (m *Mending) Next() Verdict {
	if m.own.EndLost() {
		// No entry is of view 0, so this only asks the peers where their logs end.
		if survey := (view.Position{Seq: m.own.InTables}); !m.lacked[survey] {
			return Verdict{Action: Fetch, Want: survey}
		}
	} else if v, ok := m.endAt(m.own.Tip); ok {
		return v
	}
	floor := m.floor()
	for _, end := range m.ends(floor) {
		if v, ok := m.endAt(end); ok && v.Action == Fetch {
			return v
		} else if ok && tipOf(m.own.Checkpoint, v.Entries) == end {
			return m.cut(v, floor)
		}
	}
	if _, covered := m.cover(floor); covered {
		kept := m.own.Intact()
		if tipOf(m.own.Checkpoint, kept).Seq < m.own.InTables {
			return m.cut(Verdict{Action: Drop}, floor)
		}
		return m.cut(Verdict{Action: Keep, Entries: kept}, floor)
	}
	if m.isOnlyDoubted() {
		return m.cut(Verdict{Action: SetAllAside}, m.own.Checkpoint)
	}
	if m.past.Ended(m.own.Tip) && !m.diverged() {
		return m.afterEnd(floor)
	}
	if m.isStranded() {
		all := m.cut(Verdict{}, m.own.Checkpoint)
		return Verdict{Action: Wait, Want: m.highestLacked, Stranded: true, Aside: all.Aside, Unread: all.Unread}
	}
	return Verdict{Action: Wait, Want: m.highestLacked}
}

// isStranded reports whether this copy is another history of slots that may have left its chain, so that no chain can go back to it (C9).
func (m *Mending) isStranded() bool {
	now := m.past.holding
	return m.diverged() && now.Slots != nil && slices.ContainsFunc(m.past.gaps, func(g view.Gap) bool {
		allKept := !now.Retired && g.Slots != view.Range{} && g.Slots.Intersect(*now.Slots) == g.Slots
		return g.Holds(m.own.Tip) && !allKept
	})
}

// afterEnd judges a copy of a chain that has gone, which has no members to ask (C9).
// A chain that had slots handed over all that it had, so only what may lie in a gap has to be kept. One that had none in
// the map may have served those of a split that was called off (S7), and the entry that says so may be the lost one.
func (m *Mending) afterEnd(floor view.Position) Verdict {
	mayReachGap := m.own.EndLost() && slices.ContainsFunc(m.past.gaps, func(g view.Gap) bool { return m.own.Tip.View < g.Until })
	if mayReachGap || m.own.Tip.View < m.past.DoubtsBefore() || m.past.holding.Slots == nil {
		return m.cut(Verdict{Action: SetAllAside}, m.own.Checkpoint)
	}
	return m.cut(Verdict{Action: Drop}, floor)
}

func tipOf(checkpoint view.Position, entries []kv.Entry) view.Position {
	if len(entries) == 0 {
		return checkpoint
	}
	return entries[len(entries)-1].Position
}

// endAt pieces together the log that ends at a position, unless it needs an entry that nobody has.
// It works back from the end, since each entry names the one before it, and so says which of two with one number is meant.
func (m *Mending) endAt(end view.Position) (v Verdict, ok bool) {
	if m.lacked[end] {
		return v, false
	}
	at := end
	if len(m.trail) > 0 && m.trail[0].Position == end {
		at = m.trail[len(m.trail)-1].Prev()
	} else {
		m.trail = nil
	}
	for at.Seq > m.own.Checkpoint.Seq {
		if m.lacked[at] {
			for _, e := range m.trail {
				m.lacked[e.Position] = true
			}
			return v, false
		}
		e, found := m.fetched[at]
		if !found {
			e, found = m.own.Find(at.Seq)
		}
		if !found || e.Position != at {
			return Verdict{Action: Fetch, Want: at}, true
		}
		m.trail, at = append(m.trail, e), e.Prev()
	}
	if at != m.own.Checkpoint { // A lost record had replaced them all, with entries that have since committed.
		m.lacked[end] = true
		return Verdict{Action: Keep}, true
	}
	v = Verdict{Action: Keep, Entries: slices.Clone(m.trail)}
	slices.Reverse(v.Entries)
	return v, true
}

func (m *Mending) diverged() bool { return m.past.Diverged(m.own.Tip, m.own.Sure()) }

// floor returns the highest position in this log that may have committed.
func (m *Mending) floor() view.Position {
	floor := m.own.Tip
	if m.own.EndLost() || m.diverged() || floor.View > m.past.view {
		return floor
	}
	lower := func(to view.Position) {
		if to.Compare(floor) < 0 {
			floor = to
		}
	}
	for _, g := range m.past.gaps {
		if g.Holds(m.own.Tip) {
			lower(g.After)
		}
	}
	committed := m.own.Committed
	for _, peer := range m.peers {
		committed = max(committed, peer.Committed)
	}
	for _, peer := range m.peers {
		// A bound below what is known to have committed comes from an old disk.
		if bound, ok := m.boundBy(peer); ok && bound.Seq >= committed {
			lower(bound)
		}
	}
	return floor
}

// boundBy returns a position above which the peer shows that nothing in this log has committed.
// An entry commits only once every member of the view has synced it (W3), so a member bounds each view since its node joined.
func (m *Mending) boundBy(peer Peer) (bound view.Position, ok bool) {
	member, isMember := m.past.member(peer.Node)
	if !isMember || peer.Tip.Seq == 0 || peer.Reach.Seq == 0 {
		return bound, false
	}
	if peer.Reach.View >= view.FirstView(m.past.stays, member) {
		return peer.Reach, true
	}
	// None of those views has opened. Of the earlier ones it says nothing: it may have joined far behind.
	if m.own.Tip.View < member.Since {
		return bound, false
	}
	if i := slices.IndexFunc(m.past.gaps, func(g view.Gap) bool { return g.Until == member.Since }); i >= 0 {
		return m.past.gaps[i].After, true
	}
	return view.Position{View: member.Since - 1, Seq: m.own.Tip.Seq - 1}, true
}

// ends returns the known positions at which the log may end in place of its tip, highest first.
func (m *Mending) ends(floor view.Position) (ends []view.Position) {
	if m.own.EndLost() { // The lost entries had committed, so a log that covers the rest and is long enough has them.
		if peer, covered := m.cover(floor); covered {
			ends = append(ends, peer.Tip)
		}
		return ends
	}
	ends = append(ends, m.own.Checkpoint)
	for _, peer := range m.peers {
		ends = append(ends, peer.Tip)
	}
	for _, g := range m.past.gaps {
		ends = append(ends, g.After)
	}
	for seq := m.own.Tip.Seq - 1; seq >= max(m.own.Committed, m.own.Checkpoint.Seq+1); seq-- {
		if e, found := m.own.Find(seq); found {
			ends = append(ends, e.Position)
		}
	}
	ends = slices.DeleteFunc(ends, func(end view.Position) bool {
		return end.Compare(floor) < 0 || end.Compare(m.own.Tip) >= 0 || end.Seq < m.own.Committed ||
			m.past.InGap(end) && !m.past.InGap(m.own.Tip)
	})
	slices.SortFunc(ends, func(a, b view.Position) int { return b.Compare(a) })
	return slices.Compact(ends)
}

// cover returns a peer that answers for the floor in this log's place. A restart must be going to ask for that
// peer's log, or it would go on from this one. What is in a gap, no restart asks for: any copy of it halts the chain.
func (m *Mending) cover(floor view.Position) (Peer, bool) {
	for _, peer := range m.peers {
		if m.past.covers(peer, floor) && peer.Tip.Seq >= m.own.Committed && (m.past.asks(peer.Node) || m.past.InGap(floor)) {
			return peer, true
		}
	}
	return Peer{}, false
}

// isOnlyDoubted reports whether nothing parts this copy from a member's whole log but that it is in doubt.
// A replica would compare the two (C7), but none runs on a log that lacks an entry.
func (m *Mending) isOnlyDoubted() bool {
	return m.own.Tip.View < m.past.DoubtsBefore() && !m.diverged() && slices.ContainsFunc(m.peers, func(peer Peer) bool {
		_, isMember := m.past.member(peer.Node)
		return isMember && !peer.Lacking && m.past.DoubtsBefore() <= peer.Tip.View && peer.Tip.View <= m.past.view
	})
}

// cut completes a verdict by which the log loses its end. What is above the floor never committed,
// unless the disks that say so are old, and nothing here can tell that. So it is set aside if no whole log has it.
func (m *Mending) cut(v Verdict, floor view.Position) Verdict {
	own := &m.own
	if v.Scar = (Scar{Reach: own.Tip, Floor: floor}); own.EndLost() {
		if peer, covered := m.cover(floor); covered {
			v.Reach = peer.Tip
		}
	}
	isElsewhere := func(at view.Position) bool {
		if m.past.mayHaveBypassed(at, own.Tip) { // A log may then outrank the entry, and yet lack it.
			return false
		}
		return slices.ContainsFunc(m.peers, func(peer Peer) bool { return m.past.covers(peer, at) })
	}
	if floor == own.Tip || isElsewhere(own.Tip) {
		return v
	}
	// at is the position of each entry in turn, or above it if the entry after it is lost too.
	for at, exact := own.Tip, true; at.Seq > own.Checkpoint.Seq; {
		e, found := own.Find(at.Seq)
		i := int(at.Seq - own.Checkpoint.Seq - 1)
		if i < len(v.Entries) && v.Entries[i].View <= at.View && (!found || v.Entries[i].Position == e.Position) {
			break
		}
		if found && len(e.Effects) > 0 && !isElsewhere(e.Position) {
			v.Aside = append(v.Aside, e)
		}
		if found && (e.Position == at || !exact) {
			at, exact = e.Prev(), true
			continue
		}
		// A marker is no write. Its view must be one that did not open, since the record before it may be one that a lost one replaced.
		if _, isMarker := own.beforeMarker(at); !(exact && isMarker && floor.View < at.View) && !isElsewhere(at) {
			v.Unread = append(v.Unread, at.Seq)
		}
		at.Seq, exact = at.Seq-1, false
	}
	slices.Reverse(v.Aside)
	slices.Reverse(v.Unread)
	return v
}
