package chain

import "github.com/tallow-arcade/picket/internal/kv"

// micros numbers the clients' writes within each millisecond of the chain's time, for kv.Turn.Micros.
// A finer clock would not do, since the writes of one event share one reading.
type micros struct {
	millisecond kv.Timestamp
	writes      int64
}

func (m *micros) next(at kv.Timestamp) int64 {
	if at != m.millisecond {
		*m = micros{millisecond: at}
	}
	m.writes++
	return min(m.writes-1, 999)
}
