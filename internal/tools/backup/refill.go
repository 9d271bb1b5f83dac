package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/node/operator"
)

// A restored chain's feed shows what the restore applies. So a lost chain gets only the rows of its own slots, and none of the steps of its old moves.

// ownSlots ends the name of a restore by ownChunks. One that began with other chunks has another name, and so starts over.
const ownSlots = "/own"

// seal returns the name under which the lost chain is sealed. A gathering's chunks and ownChunks depend on the chain's slots,
// which change between two runs if a move's target comes back with some of them.
func (l *loss) seal() string {
	if l.gathered != nil {
		return fmt.Sprintf("%s%s %v", l.source.nameOfLost(), ownSlots, l.slots())
	}
	if l.getsOwnChunks() {
		return fmt.Sprintf("%s%s files %v", l.source.nameOfLost(), ownSlots, l.slots())
	}
	return l.source.nameOfLost()
}

// getsOwnChunks is false during a move to the chain, which may yet end with the rows that it had copied.
func (l *loss) getsOwnChunks() bool {
	isTarget := slices.ContainsFunc(l.moves, func(move control.MoveStatus) bool { return move.To == l.chain })
	return l.gathered == nil && l.cluster.settings.FirstChains != 0 && !isTarget
}

// filling returns what the lost chain is filled with.
func (l *loss) filling() filling {
	s := l.source
	switch g := l.gathered; {
	case g != nil:
		return filling{g.chunks, g.size, g.size(l.chain), l.complete}
	case !l.getsOwnChunks():
		return filling{s.chunks, s.size, s.size(l.chain), l.complete}
	}
	return filling{l.ownChunks, s.size, s.size(l.chain), l.complete}
}

// ownChunks is the supply for a chain whose own files have all of its slots, and may have others.
func (l *loss) ownChunks(ctx context.Context, id view.ChainID, use func(chunk) error) error {
	born := unordered
	if t := l.excerpt.Tenure; t.Move.To == id && t.Move.Slots == t.Slots && t.Freeze.Seq > 0 { // Its last move brought all its slots.
		born = operator.Seeded
		if err := use(chunk{action: actFill, effects: command.HandOverNote(t.Move.From, t.Freeze.Seq)}); err != nil {
			return err
		}
	}
	return l.source.scan(ctx, id, func(effects kv.Batch, fileBytes int64) error {
		if !command.ValidRows(effects) {
			return errMalformed
		}
		ofChain, ofSlots := command.SortRows(effects, l.slots())
		if err := use(chunk{action: actFill, effects: reborn(ofChain, born)}); err != nil {
			return err
		}
		return use(chunk{actInstall, ofSlots, fileBytes})
	})
}

// keepErasures gives the chain what moves have spread of the erasures that it has lost.
func (l *loss) keepErasures(ctx context.Context, f *filler) error {
	if l.cluster.settings.FirstChains == 0 {
		return nil
	}
	chunks, err := inChunks(l.erasures.Rows(time.Now()))
	for i := 0; err == nil && i < len(chunks); i++ {
		err = f.send(ctx, actInstall, chunks[i], false)
	}
	return err
}

// unordered is in no log. It begins the feed of a chain that a split made, if that no longer knows where its keys' older changes are.
// A reader from the start then gets BADCURSOR, where it would get those changes after the restored rows.
var unordered = view.Position{Seq: operator.Seeded.Seq + 1}

// reborn has each tenure among the rows begin the chain's feed at born, and not at a position of the lost log.
func reborn(rows kv.Batch, born view.Position) (edited kv.Batch) {
	for op := range rows.Ops() {
		start := len(edited)
		edited.Add(op)
		if t, found := kv.TenureIn(edited[start:]); found && t.Born != (view.Position{}) {
			t.Born = born
			edited = append(edited[:start], kv.MoveStep(t, nil)...)
		}
	}
	return edited
}
