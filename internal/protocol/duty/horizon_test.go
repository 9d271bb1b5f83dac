package duty

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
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

func TestTheHorizonKeepsUpWhileHeadsKeepChanging(t *testing.T) {
	created, state := time.UnixMilli(1_800_000_000_000), kv.NewMemory()
	settings := view.Settings{Created: created, RequestRetention: 24 * time.Hour, Lease: time.Second}
	var h *horizon
	for steady := time.Duration(0); steady < 3*time.Hour; steady += 250 * time.Millisecond {
		if steady%(3*time.Minute) == 0 {
			h = &horizon{settings: func() view.Settings { return settings }}
		}
		if turn := (kv.Turn{Time: kv.Timestamp(created.Add(steady).UnixMilli()), Steady: steady}); h.Due(turn) {
			state.Apply(h.Execute(state, turn))
		}
		if lag := created.Add(steady - settings.RequestRetention).Sub(command.Horizon(state)); lag > 20*time.Minute {
			t.Fatalf("after %v it lags by %v", steady, lag)
		}
	}
}

// A horizon that began in 1970 would never catch up.
func TestNoHorizonIsSetUntilATimeIsTrusted(t *testing.T) {
	settings := view.DefaultSettings()
	settings.Created = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	h, state := &horizon{settings: func() view.Settings { return settings }}, kv.NewMemory()
	turn := kv.Turn{Time: kv.Timestamp(settings.Created.UnixMilli()), Steady: time.Hour}
	turn.Doubt.Span = turn.Time
	if effects := h.Execute(state, turn); len(effects) > 0 || h.Due(turn) {
		t.Errorf("with no time to trust: effects %q, due %t", effects, h.Due(turn))
	}
	turn.Doubt = kv.Doubt{}
	due := h.Due(turn)
	state.Apply(h.Execute(state, turn))
	if got := command.Horizon(state); !due || !got.Equal(settings.Created.Add(-settings.RequestRetention)) {
		t.Errorf("once there is one: due %t, horizon %v", due, got)
	}
}
