package redis

import (
	"strconv"
	"time"
)

const errDeadline redisError = "ERR the deadline must be a Unix time in milliseconds, or 0 for none"

// earliestDeadline is in 1973. A smaller number was meant as seconds, or as a duration.
const earliestDeadline = 1e11

// picketDeadline is PICKET DEADLINE unix-ms (P5).
func (s *Session) picketDeadline(args [][]byte) (any, error) {
	switch ms, err := strconv.ParseInt(string(args[0]), 10, 64); {
	case err != nil || ms != 0 && ms < earliestDeadline:
		return nil, errDeadline
	case ms == 0:
		s.conn.SetDeadline(time.Time{})
	default:
		s.conn.SetDeadline(time.UnixMilli(ms))
	}
	return s.accept(nil)
}
