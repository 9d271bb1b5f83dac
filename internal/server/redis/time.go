package redis

import (
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func (s *Session) time([][]byte) (any, error) {
	now := s.chainTime()
	return []any{strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond() / 1000)}, nil
}

// chainTime prefers the time of a chain that this node serves, which its own clock cannot throw off (E1).
func (s *Session) chainTime() time.Time {
	for id := range view.ChainID(s.node.Chains()) {
		if replica := s.node.Replica(id); replica != nil && replica.Status().Lease {
			now, _ := replica.TimeOfDay()
			return now.Time()
		}
	}
	return time.Now()
}
