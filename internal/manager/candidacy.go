package manager

import (
	"errors"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

var errCampaigning = errors.New("this manager is collecting votes itself")

// candidacy keeps two distant managers from standing at once. Raft leaves that to chance, but their waits differ by less than a round trip
// as often as not, and a split vote costs seconds. So of two that pass each other's pre-vote, only one goes on. Any pre-vote may be refused safely.
type candidacy struct {
	mu sync.Mutex
	// stoodAt is when this manager last got a pre-vote, and gaveWayAt when it last gave one to a manager whose name comes first.
	stoodAt, gaveWayAt time.Time
}

// mayBack reports whether this manager may consider another's pre-vote.
func (c *candidacy) mayBack(timing view.Timing, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !timing.Distant() || now.Sub(c.stoodAt) >= timing.Commit()
}

func (c *candidacy) giveWay(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gaveWayAt = now
}

// accepts reports whether a pre-vote that this manager has been given is to count.
func (c *candidacy) accepts(timing view.Timing, asked, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if timing.Distant() && c.gaveWayAt.After(asked.Add(-timing.Commit())) {
		return false
	}
	c.stoodAt = now
	return true
}
