package redis

import (
	"cmp"
	"sync"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// stoppedClock is a replica's time as of a request's start. Keys that run out after that do not hold the request up.
type stoppedClock struct {
	at    kv.Timestamp
	doubt kv.Doubt
}

func (c stoppedClock) TimeOfDay() (kv.Timestamp, kv.Doubt) { return c.at, c.doubt }

// readUnexpired is readSlots for a scan or a count. It reads again while that would take in a key which is overdue (E3).
func (s *Session) readUnexpired(id view.ChainID, slot view.Slot, read func(kv.Reader, kv.Clock, view.Range) error) error {
	replica := s.node.Replica(id)
	if replica == nil {
		return chain.ErrChanging
	}
	// A count or KEYS goes through many chains, and must not wait for each one's next turn of expiry.
	timeAtStart := sync.OnceValue(func() stoppedClock {
		elapsed := s.node.Uptime() - s.began // first, so that a stall between the two cannot backdate the request
		at, doubt := replica.TimeOfDay()
		return stoppedClock{at - kv.Timestamp(elapsed.Milliseconds()), doubt}
	})
	for {
		var overdue error
		err := s.readSlots(id, slot, func(state kv.Reader, served view.Range) { overdue = read(state, timeAtStart(), served) })
		if err != nil || overdue != command.ErrOverdue || !s.pauseForMove() {
			return cmp.Or(err, overdue)
		}
	}
}
