package chain

import "github.com/tallow-arcade/picket/internal/model/kv"

// recentMilliseconds covers the steps back of an outvoted head's time, which follows its peers' round trips.
const recentMilliseconds = 256

// micros numbers the clients' writes within each millisecond of the chain's time, for kv.Turn.Micros.
// A finer clock would not do, since the writes of one event share one reading.
type micros struct {
	newest kv.Timestamp
	writes [recentMilliseconds]uint16
}

func (m *micros) next(at kv.Timestamp) int64 {
	if max(at-m.newest, m.newest-at) >= recentMilliseconds {
		*m = micros{newest: at}
	}
	for m.newest < at {
		m.newest++
		*m.count(m.newest) = 0
	}
	n := *m.count(at)
	*m.count(at) = min(n+1, 999)
	return int64(n)
}

func (m *micros) count(at kv.Timestamp) *uint16 { return &m.writes[uint64(at)%recentMilliseconds] }
