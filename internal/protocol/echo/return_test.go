package echo

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestSilentPeersKeepNoNodeLateForGood(t *testing.T) {
	r := newRoom(8 * time.Second)
	late := r.nodes[0]
	late.syncTakes = takes(16 * ms)
	r.run(2 * time.Second)
	r.expect(t, "n0:[slow disk]")
	for _, n := range r.nodes[1:] {
		n.frozenUntil = r.now + time.Hour
	}
	r.run(2 * paceLasts)
	late.syncTakes, late.idle = takes(ms), true
	if r.run(doubtFor / 2); late.told != view.SlowDisk {
		t.Errorf("silence has passed for a cure")
	}
	if r.run(doubtFor / 2); late.told != "" {
		t.Errorf("nothing has upheld the verdict for long, and it still says %q", late.told)
	}
}

func TestASmallWaitForCoresKeepsNoIdleNodeLateForGood(t *testing.T) {
	for waits, want := range map[time.Duration]view.Cause{30 * ms: "", 2 * time.Second: view.Starved} {
		r := newRoom(0)
		for _, n := range r.nodes {
			n.uses, n.waits, n.syncTakes = ms/4, ms/50, takes(5*ms)
		}
		r.run(8 * time.Second)
		late := r.nodes[0]
		late.uses, late.waits = ms/10, 3*ms
		r.run(3 * time.Second)
		late.uses, late.waits = ms/100, waits/1000
		if r.run(starvedLasts - 5*time.Second); late.told != view.Starved {
			t.Errorf("with a wait of %v in each second, idleness has passed for a cure", waits)
		}
		if r.run(10 * time.Second); late.told != want {
			t.Errorf("with a wait of %v in each second, it says %q at last", waits, late.told)
		}
		r.expect(t, "n0:[starved]")
	}
}
