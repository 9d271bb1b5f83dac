package echo

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A write that waits for a dead member ends only after that member has left the view, and so is no peer any more.
func TestALatePeerIsStillNamedOnceItHasBeenRemoved(t *testing.T) {
	r := newRoom(8 * time.Second)
	watch, since := r.nodes[1].watch, r.now
	r.nodes[0].frozenUntil = r.now + time.Hour
	r.run(500 * ms)
	watch.Meet([]Peer{{Name: "n2"}, {Name: "n3"}}, view.Timing{Lease: time.Second}, false) // n4 has left in good health.
	r.run(500 * ms)
	if late := watch.LatePeer(r.now, since); late != "n0" {
		t.Errorf("a write that waited all that time is put down to %q", late)
	}
	if late := watch.LatePeer(r.now, r.now-100*ms); late != "" {
		t.Errorf("a write that began after the removal is put down to %q", late)
	}
}
