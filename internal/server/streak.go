package server

import "time"

const (
	// A connection needs a turn once it has run twice so many reads in a row.
	readsPerCheck = 4
	// Reads that take longer than quickRead are waiting for the disk, where they had better overlap.
	// After slowChecks in a row, the connection hands its next handOverReads to the readers.
	// One such check may be no more than a stray miss, or a thread that was set aside.
	quickRead     = 20 * time.Microsecond
	slowChecks    = 3
	handOverReads = 256
)

// streak is the reads that a connection has run since it last might have waited.
// Many quick ones need a turn (turns.go), and many slow ones need help (readers.go).
type streak struct {
	reads    int
	checked  time.Duration
	hasTurn  bool
	slow     int // checks in a row
	handOver int // reads still to go to the readers
}

// countRead comes before each read, and may wait for a turn.
func (c *conn) countRead() {
	s := &c.streak
	// Most streaks are shorter than this, and never read the clock.
	if s.reads++; s.reads%readsPerCheck != 0 {
		return
	}
	now := c.server.now()
	switch {
	case s.checked == 0:
	case now-s.checked < readsPerCheck*quickRead:
		if s.slow = 0; !s.hasTurn {
			c.server.turns.take()
			s.hasTurn, now = true, c.server.now()
		}
	default:
		c.giveTurn()
		if s.slow++; s.slow == slowChecks {
			*s = streak{handOver: handOverReads}
			return
		}
	}
	s.checked = now
}

// handOver reports whether the readers have taken an admitted read.
func (c *conn) handOver(call *call) bool {
	if c.streak.handOver == 0 {
		return false
	}
	c.streak.handOver--
	call.lane.setStage(call, inFlight)
	if !c.server.readers.offer(call) {
		call.lane.setStage(call, reported)
		return false
	}
	return true
}

// endStreak must come before anything that may wait, or one client could hold up the rest.
func (c *conn) endStreak() {
	c.giveTurn()
	c.streak = streak{}
}

func (c *conn) giveTurn() {
	if c.streak.hasTurn {
		c.server.turns.give()
		c.streak.hasTurn = false
	}
}
