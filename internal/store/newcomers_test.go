package store

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestANewcomerIsOneOnlyForAShortFirstVisit(t *testing.T) {
	n, player, busy := newNewcomers(1<<30), kv.Group{'d', 1}, kv.Group{'d', 2}
	if !n.note(time.Hour, 1, player) || !n.note(time.Hour+visit/2, 1, player) || n.note(time.Hour+2*visit, 1, player) {
		t.Error("a player must be a newcomer during the first visit, and not at the second")
	}
	for i := range 2 * maxVisitReads {
		if n.note(0, 1, busy) != (i < maxVisitReads) {
			t.Fatalf("read %d of a busy key was misjudged", i)
		}
	}
}
