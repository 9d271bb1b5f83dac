package duty

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestF4HeadsLogTheirOwnRunningTimeWhateverTheDate(t *testing.T) {
	created, state := time.UnixMilli(1_800_000_000_000), kv.NewMemory()
	settings := view.Settings{Created: created, RequestRetention: 24 * time.Hour, Lease: time.Second}
	const heads, term = 3, time.Hour
	var logged time.Duration
	for head := range time.Duration(heads) {
		horizon := All(func() view.Settings { return settings }, new(Pacer), InMemory)[0]
		date := kv.Timestamp(created.Add((head - 1) * 48 * time.Hour).UnixMilli())
		for ran := time.Duration(0); ran <= term; ran += time.Second {
			if turn := (kv.Turn{Time: date, Steady: head*1000*time.Hour + ran}); horizon.Due(turn) {
				effects := horizon.Execute(state, turn)
				state.Apply(effects)
				logged += kv.RunningTimeIn(effects)
				if kv.RunningTimeIn(kv.RestoreStep(kv.Restoration{Backup: "b"}, effects)) != 0 {
					t.Fatal("a restore would age the feed")
				}
			}
		}
	}
	if logged > heads*term || logged < heads*(term-5*time.Minute) {
		t.Errorf("%d heads of %v each have logged %v", heads, term, logged)
	}
}
