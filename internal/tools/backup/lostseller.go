package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/node/operator"
)

// A sale whose payee has been paid is done, and its home settles it so. If another lost chain lacks the away half,
// the restore runs that there while both chains are sealed, or else lists it. No courier ever gets to ask again (B11).

// planElsewhere lists the halves that cannot be done again, and leaves the rest to rerunElsewhere.
func (l *loss) planElsewhere(ctx context.Context) error {
	byChain := map[view.ChainID][]command.Serial{}
	for _, number := range slices.Sorted(maps.Keys(l.sales.elsewhere)) {
		other := l.now.ChainOf(l.sales.elsewhere[number].Away())
		byChain[other] = append(byChain[other], number)
	}
	for _, other := range slices.Sorted(maps.Keys(byChain)) {
		refused, err := l.refusedByArchive(ctx, other, byChain[other])
		if err != nil {
			return err
		}
		for _, number := range byChain[other] {
			parcel := l.sales.elsewhere[number]
			switch {
			case l.roster.has(other) && !refused[number]:
				continue
			case l.isLeftOut(other):
				l.list(transferName{l.chain, number}, Crossing{ID: parcel.ID(), Undone: "verdict", Steps: parcel.Steps()})
			default:
				l.listAwayHalf(number, parcel)
			}
			delete(l.sales.elsewhere, number)
		}
	}
	return nil
}

// refusedByArchive returns the halves that another chain's restored keys will not allow, so that --check lists them too.
func (l *loss) refusedByArchive(ctx context.Context, other view.ChainID, numbers []command.Serial) (map[command.Serial]bool, error) {
	if !l.roster.has(other) {
		return nil, nil
	}
	rehearsal := command.NewRehearsal(slices.Collect(maps.Values(l.sales.elsewhere)))
	if err := l.replayArchived(ctx, other, rehearsal.Apply); err != nil {
		return nil, err
	}
	turn := kv.Turn{Time: kv.Timestamp(time.Now().UnixMilli()), Format: l.cluster.settings.Format}
	refused := map[command.Serial]bool{}
	for _, number := range numbers {
		parcel := l.sales.elsewhere[number]
		isInFiles := l.layout().ChainOf(parcel.Away()) == other
		refused[number] = isInFiles && !rehearsal.Run(parcel, turn)
	}
	return refused, nil
}

// replayArchived passes apply all that another chain's restore will give it.
func (l *loss) replayArchived(ctx context.Context, other view.ChainID, apply func(kv.Batch)) error {
	err := l.source.scan(ctx, other, func(effects kv.Batch, _ int64) error {
		apply(effects)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	recent := trail{at: l.Chains[other].end()}
	return l.source.eachSpan(ctx, func(s *span) error {
		if s.Chain == other && recent.follow(s) {
			for _, effects := range s.Entries {
				apply(effects)
			}
		}
		return nil
	})
}

// rerunElsewhere comes once every lost chain has its rows. A half runs once, since the other chain's inbox keeps its outcome.
func (l *loss) rerunElsewhere(ctx context.Context, sealed map[view.ChainID]*filler) error {
	listed := len(l.Crossings)
	for _, number := range slices.Sorted(maps.Keys(l.sales.elsewhere)) {
		parcel := l.sales.elsewhere[number]
		r := request{Action: actDeliverFrom, Origin: l.chain, Transfer: number, Label: parcel.Label()}
		answer, err := sealed[l.now.ChainOf(parcel.Away())].step(ctx, r, operator.ParcelRow(parcel))
		if err != nil {
			return err
		} else if answer.Outcome != nil && !command.IsDone(answer.Outcome) {
			l.listAwayHalf(number, parcel)
		}
	}
	l.relistBeyond(listed)
	return nil
}
