package backup

import (
	"errors"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Slots that have left a lost chain took their halves of its inner transfers with them, and a trace of each (B9).

var errHandedOver = errors.New("the chain has given slots away, over request-retention after the backup or since an upgrade, " +
	"and only it knew of the earlier transfers between those and the slots that it kept")

// noteMove takes another chain's next entry.
func (l *loss) noteMove(other view.ChainID, effects kv.Batch) {
	for t := range command.InnerIn(effects) {
		switch kept := l.slots(); {
		case kept.Has(t.Home) == kept.Has(t.Away):
		case t.Origin == l.chain:
			l.noteTrace(t)
		case l.strayed:
			l.mu.Lock()
			l.inherited.traces = append(l.inherited.traces, t)
			l.mu.Unlock()
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if horizon := command.HorizonIn(effects); horizon.After(l.horizons[other]) {
		l.horizons[other] = horizon
	}
	if l.takesSlotsAway(effects) && !l.tracesReach(l.horizons[other]) {
		l.untraced = true
	}
	l.inherited.noteHandOver(effects)
	l.erasures.Note(effects, l.slots())
}

// noteTrace is for a transfer of which the lost chain has one slot.
func (l *loss) noteTrace(t command.Inner) {
	if l.slots().Has(t.Home) {
		l.noteDelivery(l.now.ChainOf(t.Away), t.Delivered, &t.Away)
	} else {
		l.noteLostDelivery(t)
	}
}

// noteLostDelivery is for a transfer whose home has left, with its receipt. That was settled first (S2), so no delivery can still come.
func (l *loss) noteLostDelivery(t command.Inner) {
	name := transferName{t.Origin, t.Number}
	if l.keepsHalf(name, view.Range{First: t.Away, Last: t.Away}) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	listed := listedTransfer{Home: t.Origin, Away: l.chain, Slot: &t.Away, HomeSlot: &t.Home, Number: t.Number}
	t.SpendID(&listed.Receipt, view.Range{First: t.Home, Last: t.Home})
	l.expectStanding(otherHalf{name: name, slot: t.Home})
	l.listHalf(listed, Crossing{ID: t.ID, Undone: "away"})
}

// takesSlotsAway reports whether an entry acquires slots whose release is not in the lost chain's files.
func (l *loss) takesSlotsAway(effects kv.Batch) bool {
	if !acquires(effects) {
		return false
	}
	acquired, _ := kv.TenureIn(effects)
	move := acquired.Move
	releases := func(effects kv.Batch) bool {
		own, found := kv.TenureIn(effects)
		return found && own.Move == move && own.Stage == view.Released
	}
	return move.From == l.chain && move.Slots.Intersect(l.slots()) != move.Slots && !slices.ContainsFunc(l.source.recentOf(l.chain), releases)
}

// tracesReach reports whether a chain with this horizon has a trace of each transfer that the lost chain's files may lack.
func (l *loss) tracesReach(horizon time.Time) bool {
	const clockError = time.Minute
	oldest := l.AsOf
	for _, parcel := range l.excerpt.Pending() {
		if taken := parcel.Serial().Taken().Time(); taken.Before(oldest) {
			oldest = taken
		}
	}
	oldest = oldest.Add(-clockError)
	return l.Settings.Format >= format.Nine && horizon.Before(oldest) && l.AsOf.Sub(oldest) < l.Settings.RequestRetention
}
