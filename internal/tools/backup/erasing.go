package backup

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// endIfErased is for a transfer in the restored outbox. One that could only be delivered once the chain is open would
// keep its home from being erased before that, or bring back a player whom another restore has erased. So it is ended, and listed.
func (l *loss) endIfErased(number command.Serial) {
	parcel, _ := command.ParcelIn(l.excerpt.State(), number)
	_, ends := l.outcomes[number]
	if l.isErased(parcel) && !ends && !slices.Contains(l.inner, number) {
		l.endAndList(number, parcel)
	}
}

// isErased reports whether a restore erases either of a parcel's players.
func (l *loss) isErased(parcel command.Parcel) bool {
	away := l.now.ChainOf(parcel.Away())
	if slices.ContainsFunc(l.erasedElsewhere, parcel.IsFor) && (l.idle[away] || slices.Contains(l.inherited.restored, away)) {
		return true
	}
	return slices.ContainsFunc(l.Erased, func(key string) bool {
		tag := view.TagOf([]byte(key))
		return bytes.Equal(tag, parcel.HomeTag()) || parcel.IsFor(tag)
	})
}

// endErasedPayees is endIfErased for the payees within the chain whose verdict will come only once it is open.
func (l *loss) endErasedPayees() {
	for _, number := range l.inner {
		parcel, _ := command.ParcelIn(l.excerpt.State(), number)
		first, waits := parcel.Awaits(l.excerpt.State())
		_, ends := l.outcomes[first]
		if waits && !ends && !slices.Contains(l.inner, first) && l.isErased(parcel) {
			l.endAndList(number, parcel)
		}
	}
}

// listForErased lists the transfers to this chain's erased players that a left-out chain has pending. Only its restore can end those.
func (l *loss) listForErased(ctx context.Context) error {
	for other := range view.ChainID(len(l.idle)) {
		if !l.isLeftOut(other) || len(l.Erased) == 0 {
			continue
		}
		outbox := command.NewExcerpt(nil)
		if err := l.replayArchived(ctx, other, outbox.Apply); err != nil {
			return err
		}
		for _, parcel := range outbox.Pending() {
			name, away := transferName{other, parcel.Serial()}, view.Range{First: parcel.Away(), Last: parcel.Away()}
			isFor := func(key string) bool { return parcel.IsFor(view.TagOf([]byte(key))) }
			if slices.ContainsFunc(l.Erased, isFor) && !l.keepsHalf(name, away) {
				l.Crossings = append(l.Crossings, Crossing{ID: parcel.ID(), Undone: "erasure", Steps: parcel.Steps()})
			}
		}
	}
	return nil
}
