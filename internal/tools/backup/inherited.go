package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// inheritance concerns the transfers that other chains ran in a lost chain's slots, while they had them. As a rule their
// logs tell of those. But of one that was lost and restored first, only traces and restores' lists are left (B9).
type inheritance struct {
	traces []command.Inner
	// lines are of transfers whose away half another restore has undone, and whose home the lost chain has now.
	lines []listedTransfer
	// restored are the other chains that have been lost and restored since the cut.
	restored []view.ChainID
	// released and acquired are the moves of which the other chains' logs show that step.
	released, acquired []view.Move
}

func (in *inheritance) noteHandOver(effects kv.Batch) {
	if !kv.IsMoveStep(effects) {
		return
	}
	switch t, _ := kv.TenureIn(effects); t.Stage {
	case view.Released:
		in.released = append(in.released, t.Move)
	case view.Acquired:
		in.acquired = append(in.acquired, t.Move)
	}
}

// listInherited follows the survey, since a log says more of a transfer than a trace does.
func (l *loss) listInherited(ctx context.Context) (incomplete error) {
	origins := slices.Clone(l.inherited.restored)
	for _, t := range l.inherited.lines {
		origins = append(origins, t.Home)
	}
	slices.Sort(origins)
	for _, origin := range slices.Compact(origins) {
		incomplete = cmp.Or(incomplete, l.inheritFrom(ctx, origin, slices.Contains(l.inherited.restored, origin)))
	}
	l.markEarlierRestores()
	return incomplete
}

// expectNoHalfEscaped is for the transfers that are in no log which could be read. If both of their chains were lost, they need
// no list, since both halves are undone, unless one half has moved to a third chain. Only a trace there can tell of it.
func (l *loss) expectNoHalfEscaped() error {
	if l.untraced {
		if err := l.miss(errHandedOver); err != nil {
			return err
		}
	}
	unread := func(id view.ChainID) bool { return id != l.chain && int(id) < len(l.readWhole) && !l.readWhole[id] }
	alone := len(l.inherited.restored) == 0 && !slices.Contains(l.idle, true) && l.Unlisted == nil
	own := l.tenureOf(l.chain)
	for _, move := range l.inherited.acquired {
		passedThrough := move.From == l.chain && !(own.has(move.Slots.First) && own.has(move.Slots.Last))
		switch {
		case slices.Contains(l.inherited.released, move), move.Slots.Intersect(l.slots()) == move.Slots:
		case unread(move.From), passedThrough && !alone:
			err := fmt.Errorf("several chains have been lost since the backup, or their feeds have, and slots %v may have taken halves of the transfers between them to chain %d",
				move.Slots, move.To)
			if err := l.miss(err); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *loss) inheritFrom(ctx context.Context, origin view.ChainID, restored bool) error {
	lines := slices.DeleteFunc(slices.Clone(l.inherited.lines), func(t listedTransfer) bool { return t.Home != origin })
	traces := slices.DeleteFunc(slices.Clone(l.inherited.traces), func(t command.Inner) bool { return !restored || t.Origin != origin })
	if len(lines)+len(traces) == 0 {
		return nil
	}
	atCut, err := l.source.excerpt(ctx, l.cluster.Options, origin, nil)
	if err != nil {
		return err
	}
	lastTaken := command.LastSerial(atCut.State())
	for _, t := range lines {
		name := transferName{origin, t.Number}
		if t.Number > lastTaken && !l.spent[name] {
			l.spent[name], l.receipts = true, append(l.receipts, t.Receipt...)
			l.listHalf(t, Crossing{ID: string(t.ID), Undone: "both"})
		}
	}
	for _, t := range traces {
		if t.Number > lastTaken || !l.slots().Has(t.Home) {
			l.noteTrace(t)
		}
	}
	return nil
}
