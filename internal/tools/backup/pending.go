package backup

import (
	"context"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// pendingTransfer is one that a backup has in an outbox.
type pendingTransfer struct {
	command.Unsettled
	home view.ChainID
	away kv.Turn
	// forgotten says that it was delivered, and the outcome is lost. That happens only in a backup with no cut.
	forgotten bool
}

// excerpts returns each chain's. It reads the whole backup, and so checks it too.
func (s *source) excerpts(ctx context.Context, options Options) ([]*command.Excerpt, error) {
	excerpts := make([]*command.Excerpt, len(s.Chains))
	for id := range excerpts {
		excerpts[id] = command.NewExcerpt(nil)
	}
	return excerpts, s.check(ctx, options, func(id view.ChainID, effects kv.Batch) { excerpts[id].Apply(effects) })
}

// pendingTransfers may replace some of the excerpts with fuller ones.
func (s *source) pendingTransfers(ctx context.Context, excerpts []*command.Excerpt) (transfers []pendingTransfer, err error) {
	layout, deeper := s.layout(), map[view.ChainID]*command.Excerpt{}
	for home, excerpt := range excerpts {
		for _, parcel := range excerpt.Pending() {
			if layout.ChainOf(parcel.Home()) != view.ChainID(home) { // With no cut, another chain may have a later copy of its home.
				continue
			}
			t := pendingTransfer{Unsettled: command.Unsettled{Parcel: parcel}, home: view.ChainID(home),
				away: kv.Turn{Chain: layout.ChainOf(parcel.Away()), Chains: s.Settings.ChainsAtInit()}}
			transfers = append(transfers, t)
			if _, forgotten, _ := excerpts[t.away.Chain].Recall(t.away, t.home, parcel); forgotten {
				if deeper[t.away.Chain] == nil {
					deeper[t.away.Chain] = command.NewExcerpt(nil)
				}
				deeper[t.away.Chain].Seek(t.away, t.home, parcel)
			}
		}
	}
	for id, excerpt := range deeper {
		excerpts[id] = excerpt
		if err := s.scan(ctx, id, func(effects kv.Batch, _ int64) error { excerpt.Apply(effects); return ctx.Err() }); err != nil {
			return nil, err
		}
	}
	for i := range transfers {
		t := &transfers[i]
		if t.Outcome, t.forgotten, err = excerpts[t.away.Chain].Recall(t.away, t.home, t.Parcel); err != nil {
			return nil, err
		}
	}
	return transfers, nil
}
