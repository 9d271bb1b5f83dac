package backup

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// States returns what a restore would give each chain.
func States(ctx context.Context, options Options, location string) (states []*kv.Memory, err error) {
	s, err := openSource(ctx, options, location)
	if err != nil {
		return nil, err
	}
	defer s.close()
	for id := range view.ChainID(len(s.Chains)) {
		states = append(states, kv.NewMemory())
		if err := s.scan(ctx, id, func(effects kv.Batch, _ int64) error { states[id].Apply(effects); return nil }); err != nil {
			return nil, err
		}
	}
	return states, nil
}

// RecentUntil returns the time up to which a lost chain would be restored.
func RecentUntil(ctx context.Context, location string, id view.ChainID) (time.Time, error) {
	s, err := openSource(ctx, Options{}, location)
	if err != nil {
		return time.Time{}, err
	}
	defer s.close()
	return s.addRecent(ctx, id)
}
