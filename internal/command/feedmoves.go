package command

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// When slots move, their changes go on in another chain's feed. A reader must then find that chain, and must not
// read on there until it has had the slots' last change here (F6). One that says MOVES is told what it needs for both.
// Any other is stopped at the hand-over.

// ErrResharded stops a reader that knows nothing of moves.
var ErrResharded = errors.New("RESHARDED slots have moved to or from this chain, and this reader would miss changes or get them out of order; " +
	"go on from the same cursor with MOVES, as docs/use/feed.md describes")

// These cursors are before the first change of a chain that a split has made, and after the last of a retired one.
const firstCursor, endCursor = "FIRST", "END"

// Life says where a chain stands in its life. The zero value is for one that `picket init` made, and that has slots.
type Life struct {
	IDs  int       // how many chains the cluster has made
	Slot view.Slot // by which a client finds its members
	// Unborn says that it has never had slots. Otherwise Born is a position from before its first change, and after the rows that it began with.
	Unborn bool
	Born   view.Position
	// MayReturn says that it has gone with no move on record. A rebuild may have missed it, and the next may bring it back (M5).
	MayReturn bool
	// Retired must be from before the read was admitted, so that the History has every change.
	Retired, Gone bool
	moves         pastMoves
}

// PageOfNoHistory is Page for the requests that need no replica. It reports whether this is one.
func (f Feed) PageOfNoHistory(out []byte) (_ []byte, answered bool, err error) {
	switch {
	case f.Life.MayReturn && f.from == "":
		return f.emptyPage(out, f.cursor(f.start(nil))), true, nil
	case f.Life.MayReturn && f.from != endCursor:
		return f.emptyPage(out, firstCursor), true, nil
	case f.from == endCursor, f.Life.Gone && (f.Life.Unborn || f.from == "OLDEST" || f.from == "NEWEST"), f.Life.Unborn && f.Life.Retired:
		return f.emptyPage(out, endCursor), true, nil
	case f.Life.Gone:
		return out, true, ErrFellOff
	case f.Life.Unborn && (f.moves || f.from == firstCursor):
		return f.emptyPage(out, firstCursor), true, nil
	}
	return out, false, nil
}

func (f Feed) emptyPage(out []byte, cursor string) []byte {
	if f.nextMove {
		return f.nothingAhead(out, cursor)
	}
	return f.appendFooter(f.appendHeader(out, cursor, 0), 0, handOver{})
}

func (f Feed) appendHeader(out []byte, cursor string, entries int) []byte {
	parts := 3
	if f.moves {
		parts = 6
	}
	return AppendArray(AppendBulk(AppendArray(out, parts), cursor), entries)
}

// appendFooter takes the hand-over with which the page begins, if any.
func (f Feed) appendFooter(out []byte, behind view.Seq, h handOver) []byte {
	if out = AppendInt(out, int64(behind)); !f.moves {
		return out
	}
	out = AppendInt(out, int64(max(f.Life.IDs, int(h.other)+1))) // The map may be behind the log.
	if h.after == 0 {
		out = AppendArray(out, 0)
	} else {
		out = AppendInt(AppendInt(AppendArray(out, 2), int64(h.other)), int64(h.after))
	}
	return AppendInt(out, int64(f.Life.Slot))
}

// handOver is an entry with which slots leave a chain, or come to it.
type handOver struct {
	other view.ChainID
	after view.Seq // For slots that come, the other chain has no change to them beyond this.
}

// handOverKey is never stored. A restore notes a hand-over for the feed as the removal of one of its fields.
var handOverKey = []byte{kv.SpaceChain, 'T', 'f'}

// HandOverNote returns the rows of a restore's step that holds readers until they have read another chain up to an entry.
func HandOverNote(other view.ChainID, after view.Seq) (rows kv.Batch) {
	rows.Add(kv.Op{Kind: kv.Delete, Key: handOverKey, Field: fmt.Appendf(nil, "%d %d", other, after)})
	return rows
}

func handOverIn(effects kv.Batch) (handOver, bool) {
	if kv.IsRestoreStep(effects) {
		for op := range effects.Ops() {
			if bytes.Equal(op.Key, handOverKey) {
				var h handOver
				_, err := fmt.Sscanf(string(op.Field), "%d %d", &h.other, &h.after)
				return h, err == nil
			}
		}
	}
	if !kv.IsMoveStep(effects) {
		return handOver{}, false
	}
	t, _ := kv.TenureIn(effects)
	if t.Stage == view.Acquired {
		return handOver{other: t.Move.From, after: t.Freeze.Seq}, true
	}
	return handOver{other: t.Move.To}, t.Stage == view.Released
}

// Birth returns what Life needs to know of a chain that a split has made.
func Birth(state kv.Reader) (born view.Position, unborn bool) {
	t, found := kv.TenureOf(state)
	return t.Born, t.Unborn || !found
}
