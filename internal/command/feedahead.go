package command

import (
	"math"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// NEXTMOVE finds a chain's next hand-over, so that a new reader can choose cursors that fit together (F6).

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
	// freeze is that of its last move, if it was the source. gave is that move, once the slots have left.
	freeze view.Position
	gave   view.Move
	// copy and took are the same for a target.
	copy view.Position
	took view.Move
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
			m.gave = t.Move
		}
	} else if t.Freeze.Seq > 0 { // Otherwise Copy may be of an earlier move.
		m.lastFrom = t.Copy.Seq
		if t.Slots.Intersect(t.Move.Slots) == t.Move.Slots && t.Move.Epoch > restoredAt {
			m.copy, m.took = t.Copy, t.Move
		}
	}
	f.Life.moves = m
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
			if e.Position == moves.freeze && moves.gave.Epoch > 0 { // It stands for the release, since no search starts after it.
				return f.appendHandOver(out, e, moves.gave, whole), nil
			} else if e.Position == moves.freeze {
				return f.appendAhead(out, f.cursor(at), aheadNone, moves.epoch, whole), nil
			} else if e.Position == moves.copy { // It stands for the acquire likewise.
				return f.appendHandOver(out, e, moves.took, whole), nil
			}
			if t := stepIn(e.Effects); t.Stage == view.Released || t.Stage == view.Acquired {
				return f.appendHandOver(out, e, t.Move, whole), nil
			}
			at, bytesRead = e.Position, bytesRead+e.Size()
		}
	}
	return f.appendAhead(out, f.cursor(at), aheadNone, moves.epoch, whole), nil
}

// stepIn returns the zero tenure for an entry that is no step of a move.
func stepIn(effects kv.Batch) (t view.Tenure) {
	if kv.IsMoveStep(effects) {
		t, _ = kv.TenureIn(effects)
	}
	return t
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
	return AppendInt(AppendInt(AppendBulk(AppendBulk(AppendArray(out, 4), cursor), what), int64(epoch)), boolean(whole).number)
}

// appendHandOver is appendAhead for an entry with which slots leave or come.
// DETAILS adds the entry's own cursor, from which a reader can search on, and the other chain.
func (f Feed) appendHandOver(out []byte, e kv.Entry, move view.Move, whole bool) []byte {
	what, other := aheadOut, move.To
	if move.To == f.Chain {
		what, other = aheadIn, move.From
	}
	if !f.details {
		return f.appendAhead(out, f.cursor(e.Prev()), what, move.Epoch, whole)
	}
	out = AppendBulk(AppendBulk(AppendArray(out, 6), f.cursor(e.Prev())), what)
	out = AppendInt(AppendInt(out, int64(move.Epoch)), boolean(whole).number)
	return AppendInt(AppendBulk(out, f.cursor(e.Position)), int64(other))
}
