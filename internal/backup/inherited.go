package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/view"
)

// inheritance concerns the transfers that other chains ran in a lost chain's slots, while they had them. As a rule their
// logs tell of those. But of one that was lost and restored first, only traces and restores' lists are left (B9).
type inheritance struct {
	traces []command.Inner
	// lines are of transfers whose away half another restore has undone, and whose home the lost chain has now.
	lines []listedTransfer
	// untraced are the chains that gave slots away when they may have forgotten some traces.
	restored, untraced []view.ChainID
}

// listInherited follows the survey, since a log says more of a transfer than a trace does.
func (l *loss) listInherited(ctx context.Context) (incomplete error) {
	origins := slices.Clone(l.inherited.restored)
	for _, t := range l.inherited.lines {
		origins = append(origins, t.Home)
	}
	slices.Sort(origins)
	for _, origin := range slices.Compact(origins) {
		restored := slices.Contains(l.inherited.restored, origin)
		if err := l.inheritFrom(ctx, origin, restored); err != nil {
			incomplete = err
		} else if restored && slices.Contains(l.inherited.untraced, origin) && slices.ContainsFunc(l.parts(), func(p part) bool { return p.Chain == origin }) {
			incomplete = fmt.Errorf("its slots come from chain %d, which was lost before it: %w", origin, errHandedOver)
		}
	}
	l.markReported()
	return incomplete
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
