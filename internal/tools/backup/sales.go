package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/node/operator"
)

// sales keeps whole the transfers with further payees whose home is in the lost chain (B11).
type sales struct {
	// verdicts are the outcomes that payees of pending sales have followed, by the parcels' family.
	verdicts map[string][]byte
	// rerun are the away halves in the lost chain that were done, and that the restore does again, by their serial in its outbox.
	rerun map[command.Serial]command.Parcel
	// rehearsed are the deliveries of those and all settlements, in an order that the keys allow.
	rehearsed []request
	// elsewhere are the away halves that were done, and that other chains have lost.
	elsewhere map[command.Serial]command.Parcel
	// later are the listed parts of sales whose take is undone.
	later []listedTransfer
}

func newSales() sales {
	return sales{verdicts: map[string][]byte{}, rerun: map[command.Serial]command.Parcel{},
		elsewhere: map[command.Serial]command.Parcel{}}
}

// payeesFirst orders parcels so that a verdict is found before the away half that it binds.
func payeesFirst(a, b command.Parcel) int {
	switch {
	case a.IsForPayee() == b.IsForPayee():
		return cmp.Compare(a.Serial(), b.Serial())
	case a.IsForPayee():
		return -1
	}
	return 1
}

// noteVerdict takes a pending parcel's outcome, or nil.
func (s *sales) noteVerdict(parcel command.Parcel, outcome []byte) {
	if outcome != nil && parcel.IsForPayee() {
		s.verdicts[parcel.Family()] = outcome
	}
}

// bindToVerdict is for a pending parcel that has had no effect in its away slot. If it is an away half whose verdict
// a payee has followed, it did run once, and must not end otherwise now.
func (l *loss) bindToVerdict(number command.Serial, parcel command.Parcel) {
	verdict := l.sales.verdicts[parcel.Family()]
	if verdict == nil || parcel.IsForPayee() {
		return
	}
	l.outcomes[number] = verdict
	switch {
	case !command.IsDone(verdict):
	case l.slots().Has(parcel.Away()):
		l.sales.rerun[number] = parcel
	case l.isErased(parcel): // Nothing of an erased player may stay pending.
		l.listAwayHalf(number, parcel)
	default:
		l.sales.elsewhere[number] = parcel
	}
}

func (l *loss) listAwayHalf(number command.Serial, parcel command.Parcel) {
	l.list(transferName{l.chain, number}, Crossing{ID: parcel.ID(), Undone: "away", Steps: parcel.Steps()})
}

// rehearse lists the away halves that the restored keys do not allow, and leaves the others to rerunAwayHalves.
// One may need goods that a settlement or another half brings, so each is tried until nothing is left to wait for.
func (l *loss) rehearse(ctx context.Context) error {
	rerun := l.sales.rerun
	if len(rerun) == 0 {
		return nil
	}
	rehearsal := command.NewRehearsal(slices.Collect(maps.Values(rerun)))
	err := l.filling().supply(ctx, l.chain, func(next chunk) error {
		rehearsal.Apply(next.effects)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	turn := kv.Turn{Time: kv.Timestamp(time.Now().UnixMilli()), Format: l.cluster.settings.Format}
	waiting := slices.Sorted(maps.Keys(rerun))
	decided := slices.DeleteFunc(slices.Sorted(maps.Keys(l.outcomes)), func(number command.Serial) bool {
		_, waits := rerun[number]
		return waits
	})
	for len(waiting) > 0 {
		var failed []command.Serial
		for _, number := range waiting {
			if rehearsal.Run(rerun[number], turn) {
				l.sales.rehearsed = append(l.sales.rehearsed, request{Action: actDeliver, Transfer: number})
				decided = append(decided, number)
			} else {
				failed = append(failed, number)
			}
		}
		if waiting = failed; len(decided) == 0 { // The oldest is given up. Its home is still paid, which may help the rest.
			l.listAwayHalf(waiting[0], rerun[waiting[0]])
			decided, waiting = waiting[:1], waiting[1:]
		}
		for _, number := range decided {
			if err := rehearsal.Settle(number, l.outcomes[number], turn); err != nil {
				return err
			}
			l.sales.rehearsed = append(l.sales.rehearsed, request{Action: actSettle, Transfer: number})
		}
		decided = nil
	}
	return nil
}

// rerunAwayHalves comes before any other settlement, so the keys are as in the rehearsal. But a deadline can have
// passed since, and an earlier run that could not ask every chain may have given a half up.
func (l *loss) rerunAwayHalves(ctx context.Context, f *filler) error {
	listed := len(l.Crossings)
	for _, r := range l.sales.rehearsed {
		var body []byte
		if r.Action == actSettle {
			body = l.outcomes[r.Transfer]
		} else {
			r.Label, body = l.sales.rerun[r.Transfer].Label(), operator.ParcelRow(l.sales.rerun[r.Transfer])
		}
		answer, err := f.step(ctx, r, body)
		if err != nil {
			return err
		} else if answer.GivenUp || answer.Outcome != nil && !command.IsDone(answer.Outcome) {
			l.listAwayHalf(r.Transfer, l.sales.rerun[r.Transfer])
		}
	}
	l.relistBeyond(listed)
	return nil
}

// relistBeyond tells the operator again, if the list has grown past so many lines.
func (l *loss) relistBeyond(listed int) {
	if len(l.Crossings) > listed && l.cluster.Listed != nil {
		l.cluster.Listed(&l.Mended)
	}
}

// listUnpaid finds the parts of the later sales that no other chain has had.
func (l *loss) listUnpaid() {
	unpaid := map[transferName]Unpaid{}
	for _, t := range l.sales.later {
		for i, part := range t.Sale.Parts {
			name := transferName{t.Home, t.Number - command.Serial(t.Sale.Own) + command.Serial(i)}
			if !l.listed[name] && unpaid[name].Steps == "" {
				unpaid[name] = Unpaid{ID: string(t.ID), SalePart: part, Unsure: l.Unlisted != nil && !l.slots().Has(part.Slot), Erased: l.erasedIn(part.Slot, *t.HomeSlot)}
			}
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(unpaid), transferName.compare) {
		l.Unpaid = append(l.Unpaid, unpaid[name])
	}
}

// erasedIn returns the keys whose tags the restore erases in any of the slots.
func (l *loss) erasedIn(slots ...view.Slot) []string {
	return slices.DeleteFunc(slices.Clone(l.Erased), func(key string) bool { return !slices.Contains(slots, view.SlotOf([]byte(key))) })
}
