package echo

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestEchoesBehindANodesOwnFloodDoNotMakeItLate(t *testing.T) {
	for floods, want := range map[bool]view.Cause{false: view.SlowAnswers, true: ""} {
		r := newRoom(8 * time.Second)
		w := r.nodes[0].watch
		for i := range w.peers {
			w.peers[i].Distance = -40 * ms // So each answer seems to take that much longer.
		}
		for range 6 {
			if floods {
				w.NoteFlood(r.now)
			}
			r.run(500 * ms)
		}
		if got := w.Lateness().Cause; got != want {
			t.Errorf("with a flood %v, it is late for %q", floods, got)
		}
	}
}
