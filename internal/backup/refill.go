package backup

import (
	"context"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// A restored chain's feed shows what the restore applies. So a lost chain gets only the rows of its own slots, and none of the steps of its old moves.

// ownSlots ends the name under which a lost chain is sealed. A restore that an earlier release began had other chunks, and so starts over.
const ownSlots = "/own"

func (s *source) sealOfLost() string { return s.nameOfLost() + ownSlots }

// filling returns what the lost chain is filled with.
func (l *loss) filling() filling {
	s := l.source
	switch g := l.gathered; {
	case g != nil:
		return filling{g.chunks, g.size, g.size(l.chain), l.finish}
	case l.cluster.settings.FirstChains == 0, l.reachOf(l.chain) != l.slots(): // A move to it may yet end with the rows that it had copied.
		return filling{s.chunks, s.size, s.size(l.chain), l.finish}
	}
	return filling{l.ownChunks, s.size, s.size(l.chain), l.finish}
}

// ownChunks is the supply for a chain whose own files have all of its slots, and may have others.
func (l *loss) ownChunks(ctx context.Context, id view.ChainID, use func(chunk) error) error {
	return l.source.scan(ctx, id, func(effects kv.Batch, fileBytes int64) error {
		if !command.ValidRows(effects) {
			return errMalformed
		}
		ofChain, ofSlots := command.SortRows(effects, l.slots())
		if err := use(chunk{action: actFill, effects: reborn(ofChain)}); err != nil {
			return err
		}
		return use(chunk{actInstall, ofSlots, fileBytes})
	})
}

// reborn has each tenure among the rows begin the chain's feed where the restored log does, and not at a position of the lost one.
func reborn(rows kv.Batch) (edited kv.Batch) {
	for op := range rows.Ops() {
		start := len(edited)
		edited.Add(op)
		if t, found := kv.TenureIn(edited[start:]); found && t.Born != (view.Position{}) {
			t.Born = seeded
			edited = append(edited[:start], kv.MoveStep(t, nil)...)
		}
	}
	return edited
}
