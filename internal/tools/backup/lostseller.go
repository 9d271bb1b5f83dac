package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// An away half that was done, and that another lost chain lacks, is delivered again once that chain serves. If its keys
// then refused it, the home would be refunded while the payees keep their pay. So it is first tried on the archive (B11).

// bindElsewhere leaves pending the halves that can be done again. It settles the rest as done, and lists them.
func (l *loss) bindElsewhere(ctx context.Context) error {
	byChain := map[view.ChainID][]command.Serial{}
	for _, number := range slices.Sorted(maps.Keys(l.sales.elsewhere)) {
		other := l.now.ChainOf(l.sales.elsewhere[number].Away())
		byChain[other] = append(byChain[other], number)
	}
	for _, other := range slices.Sorted(maps.Keys(byChain)) {
		refused, err := l.refusedByArchive(ctx, other, byChain[other])
		if err := l.tolerate(err, l.cluster.Options); err != nil {
			return err
		}
		for _, number := range byChain[other] {
			name, parcel := transferName{l.chain, number}, l.sales.elsewhere[number]
			if refused[number] && !l.listed[name] {
				l.sales.givenUp[number] = len(l.Crossings)
				l.listAwayHalf(number, parcel)
			} else {
				delete(l.outcomes, number)
				l.list(name, Crossing{ID: parcel.ID(), Undone: "verdict", Steps: parcel.Steps()})
			}
		}
	}
	return nil
}

// refusedByArchive returns the halves that another chain will not take once it is restored. It can tell only
// if this chain waits for that restore, since the other's disks could otherwise come back with the halves done.
func (l *loss) refusedByArchive(ctx context.Context, other view.ChainID, numbers []command.Serial) (map[command.Serial]bool, error) {
	if !l.idle[other] || l.cluster.Partial && !l.begun[other] {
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

// noteHalfStands is for a delivery that shows only because its chain's disks have come back during this run.
func (l *loss) noteHalfStands(number command.Serial) {
	if line, listed := l.sales.givenUp[number]; listed {
		l.Crossings[line].Undone = "verdict"
		l.sales.relist = true
	}
}
