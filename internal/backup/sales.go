package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
)

// sales keeps whole the transfers with further payees whose home is in the lost chain (B11).
type sales struct {
	// verdicts are the outcomes that payees of pending sales have followed, by the parcels' family.
	verdicts map[string][]byte
	// rerun are the away halves in the lost chain that were done, and that the restore does again, by their serial in its outbox.
	rerun map[command.Serial]command.Parcel
	// later are the listed parts of sales whose take is undone.
	later []listedTransfer
}

func newSales() sales {
	return sales{verdicts: map[string][]byte{}, rerun: map[command.Serial]command.Parcel{}}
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
	default:
		l.listAwayHalf(number, parcel)
	}
}

func (l *loss) listAwayHalf(number command.Serial, parcel command.Parcel) {
	l.list(transferName{l.chain, number}, Crossing{ID: parcel.ID(), Undone: "away", Steps: parcel.Steps()})
}

// rehearse lists the away halves that the restored keys do not allow, and leaves the others to rerunAwayHalves.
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
	for _, number := range slices.Sorted(maps.Keys(rerun)) {
		if !rehearsal.Run(rerun[number], turn) {
			l.listAwayHalf(number, rerun[number])
			delete(rerun, number)
		}
	}
	return nil
}

// rerunAwayHalves comes before any settlement, so the keys are as in the rehearsal. Only a deadline can have passed since.
func (l *loss) rerunAwayHalves(ctx context.Context, f *filler) error {
	listed := len(l.Crossings)
	for _, number := range slices.Sorted(maps.Keys(l.sales.rerun)) {
		answer, err := f.step(ctx, request{Action: actDeliver, Transfer: number}, nil)
		if err != nil {
			return err
		} else if answer.Outcome != nil && !command.IsDone(answer.Outcome) {
			l.listAwayHalf(number, l.sales.rerun[number])
		}
	}
	if len(l.Crossings) > listed && l.cluster.Listed != nil {
		l.cluster.Listed(&l.Mended)
	}
	return nil
}

// listUnpaid finds the parts of the later sales that no other chain has had. It starts afresh after each survey.
func (l *loss) listUnpaid() {
	unpaid := map[transferName]Unpaid{}
	for _, t := range l.sales.later {
		for i, part := range t.Sale.Parts {
			name := transferName{t.Home, t.Number - command.Serial(t.Sale.Own) + command.Serial(i)}
			if !l.listed[name] && unpaid[name].Steps == "" {
				unpaid[name] = Unpaid{ID: string(t.ID), SalePart: part, Unsure: l.Unlisted != nil && !l.slots().Has(part.Slot)}
			}
		}
	}
	l.Unpaid = nil
	for _, name := range slices.SortedFunc(maps.Keys(unpaid), transferName.compare) {
		l.Unpaid = append(l.Unpaid, unpaid[name])
	}
}
