package command

import (
	"math"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// The entry with which slots came to a chain may have aged out, or been lost in a restore. But while a feed has older
// changes to those slots, it also has the entry with which they left. NEXTMOVE lets a reader look for that one, and
// the moves' epochs, which rise along each slot's way, tell it which chain to read first (F6).

// lookAheadBytes is about the most that one NEXTMOVE reads.
const lookAheadBytes = 1 << 20

// These say what follows the cursor in a reply to NEXTMOVE.
const (
	aheadOut  = "OUT"  // slots leave
	aheadIn   = "IN"   // slots come
	aheadNone = "NONE" // no change to slots that have left since
	aheadMore = "MORE" // ask again from there
)

// pastMoves is what a chain's state says of its hand-overs. The zero value is for a chain that has had none.
type pastMoves struct {
	epoch    view.Epoch // no hand-over so far has a later one
	lastFrom view.Seq   // if known, the entry after which no slot that has left has a change
	restored bool
	// freeze is that of its last move, if it was the source. gave is that move's epoch, once the slots have left.
	freeze view.Position
	gave   view.Epoch
	// reach is the last slot of that move.
	reach view.Slot
	// unrelated is what view.Map.UnrelatedTo says, or nil if that is not known.
	unrelated []byte
}

// NoteMoves reads what NEXTMOVE needs of the chain's state. It comes before Page.
func (f *Feed) NoteMoves(state kv.Reader) {
	if !f.nextMove {
		return
	}
	t, _ := kv.TenureOf(state)
	restoredAt := kv.RestoredEpochOf(state)
	m := pastMoves{epoch: max(t.Settled, restoredAt), restored: restoredAt > 0}
	if t.HandedOver() {
		m.epoch = max(m.epoch, t.Move.Epoch)
	}
	if t.Move.From == f.Chain {
		m.lastFrom, m.freeze = t.Freeze.Seq, t.Freeze
		if t.Slots.Intersect(t.Move.Slots) == view.NoSlots {
			m.gave, m.reach = t.Move.Epoch, t.Move.Slots.Last
		}
	} else if t.Freeze.Seq > 0 { // Otherwise Copy may be of an earlier move.
		m.lastFrom = t.Copy.Seq
	}
	f.Life.moves = m
}

// NoteUnrelated follows NoteMoves. A map that has yet to hear of the chain's last hand-over says nothing.
func (f *Feed) NoteUnrelated(m *view.Map) {
	if f.nextMove && f.count == 0 && !m.Alarm && m.Chain(f.Chain).Epoch >= f.Life.moves.epoch {
		f.Life.moves.unrelated = m.UnrelatedTo(f.Chain)
	}
}

// lookAhead is Page for NEXTMOVE. With COUNT 0 it reads no entry.
func (f Feed) lookAhead(history kv.History, at, newest view.Position, out []byte) ([]byte, error) {
	moves := f.Life.moves
	whole := moves.epoch == 0 || at == f.Life.Born && !moves.restored
	for bytesRead := 0; moves.epoch > 0 && at.Seq < newest.Seq && (moves.lastFrom == 0 || at.Seq < moves.lastFrom); {
		if f.count == 0 || bytesRead >= lookAheadBytes {
			return f.appendAhead(out, f.cursor(at), aheadMore, 0, whole), nil
		}
		entries := history.Entries(at.Seq + 1)
		if len(entries) == 0 && bytesRead == 0 {
			return out, ErrFellOff
		} else if len(entries) == 0 { // Another member may have the rest.
			return f.appendAhead(out, f.cursor(at), aheadMore, 0, whole), nil
		}
		for _, e := range entries {
			if e.Prev() != at {
				return out, ErrBadCursor
			}
			if e.Position == moves.freeze && moves.gave > 0 { // It stands for the release, since no search starts after it.
				return f.appendAhead(out, f.cursor(at), aheadOut, moves.gave, whole), nil
			} else if e.Position == moves.freeze {
				return f.appendAhead(out, f.cursor(at), aheadNone, moves.epoch, whole), nil
			}
			if what, epoch := moveIn(e.Effects); what != "" {
				return f.appendAhead(out, f.cursor(at), what, epoch, whole), nil
			}
			at, bytesRead = e.Position, bytesRead+e.Size()
		}
	}
	return f.appendAhead(out, f.cursor(at), aheadNone, moves.epoch, whole), nil
}

func moveIn(effects kv.Batch) (what string, _ view.Epoch) {
	if !kv.IsMoveStep(effects) {
		return "", 0
	}
	switch t, _ := kv.TenureIn(effects); t.Stage {
	case view.Released:
		return aheadOut, t.Move.Epoch
	case view.Acquired:
		return aheadIn, t.Move.Epoch
	}
	return "", 0
}

// nothingAhead is lookAhead for a chain with no entries. Slots may have gone through one that is gone at any epoch.
func (f Feed) nothingAhead(out []byte, cursor string) []byte {
	if f.Life.Gone && !f.Life.Unborn {
		return f.appendAhead(out, cursor, aheadNone, math.MaxInt64, false)
	}
	return f.appendAhead(out, cursor, aheadNone, 0, true)
}

// appendAhead appends a reply to NEXTMOVE. whole says that the request's cursor is before every hand-over that the chain has had.
func (f Feed) appendAhead(out []byte, cursor, what string, epoch view.Epoch, whole bool) []byte {
	unrelated := f.Life.moves.unrelated
	isLast := what == aheadOut && epoch == f.Life.moves.gave // No change from the cursor on is then of a slot above its reach.
	out = AppendArray(out, 4+int(boolean(unrelated != nil || isLast).number))
	out = AppendInt(AppendInt(AppendBulk(AppendBulk(out, cursor), what), int64(epoch)), boolean(whole).number)
	if unrelated != nil {
		out = AppendBulk(out, unrelated)
	} else if isLast {
		out = AppendInt(out, int64(f.Life.moves.reach))
	}
	return out
}
