package chain

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// log is the part of a replica's log that is not yet in its state.
//
// Invariant: applied.Seq <= applying <= min(committed, synced), and neither
// committed nor synced passes the last entry.
type log struct {
	applied view.Position
	entries []kv.Entry // those after applied
	bytes   int
	// appliedBytes counts from an arbitrary point, so only its growth has a meaning.
	appliedBytes uint64

	applying  view.Seq // handed to the Host to apply
	committed view.Seq
	synced    view.Seq
	// cuts counts the times that entries were replaced, so that a sync of the
	// old ones is not taken for a sync of the new.
	cuts uint64
	// appliedMarkers has the applied entries that have been read for C5: what each follows if it is a marker, and else nothing.
	appliedMarkers map[view.Position]view.Position
	// usual is the memory of entries while they are few, so that they come into the processor's cache with the rest.
	usual [2]kv.Entry
}

func (l *log) reset(applied view.Position) {
	*l = log{applied: applied, applying: applied.Seq, committed: applied.Seq, synced: applied.Seq, cuts: l.cuts + 1}
	l.appliedMarkers = map[view.Position]view.Position{}
}

func (l *log) last() view.Position { return l.at(l.applied.Seq + view.Seq(len(l.entries))) }

// at returns the position of an entry from applied to last.
func (l *log) at(seq view.Seq) view.Position {
	if seq == l.applied.Seq {
		return l.applied
	}
	// Most callers want only the Seq, and this way they do not wait for the entry to come from memory.
	return view.Position{View: l.entries[seq-l.applied.Seq-1].View, Seq: seq}
}

func (l *log) holds(p view.Position) bool {
	return p.Seq >= l.applied.Seq && p.Seq <= l.last().Seq && l.at(p.Seq) == p
}

// surelyCommitted returns the newest entry that this log shows to have committed, even after a restart.
// A head logs nothing after its marker until that has committed (V5).
func (l *log) surelyCommitted() view.Position {
	for seq := l.last().Seq; seq > l.committed+1; seq-- {
		if before := l.at(seq - 1); before.View == l.at(seq).View && l.at(seq-2).View != before.View {
			return before
		}
	}
	return l.at(l.committed)
}

// between returns the entries in (after, upTo].
func (l *log) between(after, upTo view.Seq) []kv.Entry {
	return l.entries[after-l.applied.Seq : upTo-l.applied.Seq]
}

func (l *log) add(entries []kv.Entry) {
	if len(l.entries) == 0 && cap(l.entries) <= 4*len(l.usual) { // A chain that has needed more is busy enough to stay in the cache.
		l.entries = l.usual[:0]
	}
	outgrown := cap(l.entries) == len(l.usual) && len(l.entries)+len(entries) > len(l.usual)
	l.entries = append(l.entries, entries...)
	if outgrown {
		clear(l.usual[:])
	}
	l.bytes += kv.SizeOf(entries)
}

// cut removes the entries after seq.
func (l *log) cut(seq view.Seq) {
	gone := l.between(seq, l.last().Seq)
	l.bytes -= kv.SizeOf(gone)
	l.entries = slices.Delete(l.entries, len(l.entries)-len(gone), len(l.entries))
	l.synced = min(l.synced, seq)
	l.cuts++
}

// forget removes the entries up to seq, which the state now shows.
func (l *log) forget(seq view.Seq) {
	gone := l.between(l.applied.Seq, seq)
	size := kv.SizeOf(gone)
	l.bytes -= size
	l.appliedBytes += uint64(size)
	l.applied = l.at(seq)
	l.entries = slices.Delete(l.entries, 0, len(gone))
}

// A ticket is the count of cuts above the sequence number. 48 bits last a
// chain 900 years at 10,000 writes a second.
const ticketSeqBits = 48

func (l *log) ticket(seq view.Seq) uint64 { return l.cuts<<ticketSeqBits | uint64(seq) }

func ticketSeq(ticket uint64) view.Seq { return view.Seq(ticket & (1<<ticketSeqBits - 1)) }

func (l *log) noteSynced(ticket uint64) {
	if seq := ticketSeq(ticket); ticket == l.ticket(seq) {
		l.synced = max(l.synced, seq)
	}
}

// MaxMessageBytes keeps a catch-up from holding up the other chains on its link.
const MaxMessageBytes = 256 << 10

// oneMessage returns as many of the entries as fit in a message, and at least one.
func oneMessage(entries []kv.Entry) []kv.Entry { return within(entries, MaxMessageBytes) }

func within(entries []kv.Entry, maxBytes int) []kv.Entry {
	bytes := 0
	for i, e := range entries {
		if bytes += e.Size(); bytes > maxBytes && i > 0 {
			return entries[:i]
		}
	}
	return entries
}

// Synced says that the Append with this ticket, and all before it, are on disk.
func (r *Replica) Synced(now Time, ticket uint64) {
	r.observe(now)
	r.log.noteSynced(ticket)
	r.warnHeadIfFull()
	r.flow()
}

// Applied says that the state shows every entry up to seq.
func (r *Replica) Applied(now Time, seq view.Seq) {
	r.observe(now)
	if seq <= r.log.applied.Seq || seq > r.log.applying {
		return // It speaks of a state that has since been replaced.
	}
	if r.isHead() {
		r.removeFromOverlay(r.log.between(r.log.applied.Seq, seq))
	}
	r.followApplied(seq)
	r.log.forget(seq)
	r.dirty.forget(seq)
	r.gate.applied.Store(uint64(seq))
	if r.sealed {
		r.reviewSeal()
	}
	r.readsMayMove, r.dutiesDue = true, true
	r.flow()
}

// applyCommitted keeps the state from running ahead of the log on disk, and out
// of provisional views, whose commits may yet be undone (V6).
func (r *Replica) applyCommitted() {
	upTo := min(r.log.committed, r.log.synced)
	upTo = r.upToStep(upTo)
	if upTo > r.log.applying && !r.stream.IsProvisional() {
		r.host.Apply(r.log.between(r.log.applying, upTo))
		r.log.applying = upTo
	}
}

// persist adds entries to the end of the log.
func (r *Replica) persist(entries ...kv.Entry) {
	r.widenSeal(entries)
	r.noteSteps(entries)
	before := r.log.last().Seq
	r.log.add(entries)
	last := r.log.last().Seq
	r.host.Append(r.log.between(before, last), r.log.ticket(last))
}

// accept takes entries from another replica, if they continue this log. It cuts
// the log back only at an entry that conflicts with one of them (V4).
func (r *Replica) accept(entries []kv.Entry) bool {
	for len(entries) > 0 && entries[0].Seq <= r.log.committed {
		entries = entries[1:]
	}
	if len(entries) == 0 || !r.log.holds(entries[0].Prev()) {
		return false
	}
	for len(entries) > 0 && r.log.holds(entries[0].Position) {
		entries = entries[1:]
	}
	if len(entries) > 0 {
		if keep := entries[0].Seq - 1; keep < r.log.last().Seq {
			r.truncate(keep)
		}
		r.persist(entries...)
	}
	return true
}

// truncate removes the entries after keep, none of which has committed. A proven member may have marked them in an
// earlier view, so their keys may be dirty, and reads may be waiting for them (V4, R5).
func (r *Replica) truncate(keep view.Seq) {
	r.setAside(r.log.between(keep, r.log.last().Seq))
	r.log.cut(keep)
	r.undoRepliesAfter(keep)
	r.gate.takeBack(keep)
	r.restartReads()
}

// continuation finds where another replica's log meets this one, and returns a
// message's worth of the entries from there to upTo. The other log's end may be
// entries that were never committed, so the point up to which it is known to
// agree comes second.
func (r *Replica) continuation(m *Message, upTo view.Seq) (met view.Position, entries []kv.Entry, ok bool) {
	for _, p := range [...]view.Position{m.Last, m.Matched} {
		if r.log.holds(p) {
			return p, oneMessage(r.log.between(p.Seq, max(p.Seq, upTo))), true
		}
		if p.Seq < r.log.applied.Seq {
			if old := r.host.Entries(p.Seq+1, m.Room()); len(old) > 0 && old[0].Prev() == p {
				return p, old, true
			}
		}
	}
	return view.Position{}, nil, false
}
