package duty

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

func TestOneWrongClockDoesNotStartTheHorizonInTheFuture(t *testing.T) {
	now, state := time.UnixMilli(1_800_000_000_000), kv.NewMemory()
	h := &horizon{settings: func() view.Settings {
		return view.Settings{Created: now.AddDate(1, 0, 0), RequestRetention: time.Hour}
	}}
	state.Apply(h.Execute(state, kv.Turn{Time: kv.Timestamp(now.UnixMilli())}))
	if got := command.Horizon(state); !got.Equal(now.Add(-time.Hour)) {
		t.Errorf("at %v the horizon is %v", now, got)
	}
}
