package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A restore spends again the ID of each transfer that it finds. If it may have missed one, the restored slots
// become a blind spot before they open, so that no repeat pays twice (B10).

var allSlots = view.Range{Last: view.SlotCount - 1}

// miss is for an error that leaves a lost chain's list incomplete. [Options.Partial] accepts only what waiting cannot mend:
// a chain that is down may yet tell of a transfer, or of a verdict that this one must follow.
func (l *loss) miss(err error) error {
	if errors.Is(err, errUnnamed) {
		return err
	} else if errors.Is(err, errGaveUp) && !errors.Is(err, errFellOff) {
		return fmt.Errorf("%w; run this again once that answers, or if its nodes are gone for good, declare them with `picket node lost`", err)
	} else if err != nil {
		l.BlindSpots = []view.Range{l.reach()}
	}
	return l.tolerate(err, l.cluster.Options)
}

// reach returns the lost chain's slots, with any that it was being given. It may have served those, since the map lags behind a move.
func (l *loss) reach() view.Range {
	slots := l.slots()
	for _, move := range l.moves {
		if move.To == l.chain {
			slots = slots.Join(view.Range{First: move.Slots[0], Last: move.Slots[1]})
		}
	}
	return slots
}

// isTorn reports whether the backup tried for a cut and got none. Earlier formats had no cuts, and could pause transfers instead.
func (m *Manifest) isTorn() bool { return m.CutAt.IsZero() && m.Version >= unmovedFormat }

// blindSpots returns those of a whole cluster that is restored from the backup, with some chains given up.
func (m *Manifest) blindSpots(empty []view.ChainID) (spots []view.Range) {
	if m.isTorn() {
		return []view.Range{allSlots}
	}
	for _, share := range m.layout() {
		if slices.Contains(empty, share.Chain) {
			spots = append(spots, share.Range)
		}
	}
	return spots
}

// withBlindSpots returns a filling that also gives its chain those.
func (with filling) withBlindSpots(spots []view.Range) filling {
	if len(spots) == 0 {
		return with
	}
	finish := with.finish
	with.finish = func(ctx context.Context, f *filler) error {
		chunks, err := inChunks(command.BlindSpotRows(spots))
		for i := 0; err == nil && i < len(chunks); i++ {
			err = f.add(ctx, chunks[i], false)
		}
		if err != nil || finish == nil {
			return err
		}
		return finish(ctx, f)
	}
	return with
}

// TrustIDs removes every chain's blind spots, and returns how many chains had any.
func TrustIDs(ctx context.Context, options Options) (int, error) {
	c, err := connect(ctx, options)
	if err != nil {
		return 0, err
	}
	defer c.close()
	var had atomic.Int64
	err = c.stage(ctx, "telling the chains", chainsIn(c.layout), func(ctx context.Context, id view.ChainID) error {
		answer, err := c.askHead(ctx, request{Action: actTrustIDs, Chain: id}, nil)
		if answer.WasBlind {
			had.Add(1)
		}
		return err
	})
	return int(had.Load()), err
}
