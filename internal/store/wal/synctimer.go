package wal

import (
	"sync/atomic"
	"time"
)

var processStart = time.Now()

// syncTimer lets any goroutine see how slow the log's disk is, even while a sync hangs.
type syncTimer struct {
	began atomic.Int64 // since processStart; 0 between syncs
	took  atomic.Int64
}

func (t *syncTimer) start() { t.began.Store(int64(time.Since(processStart))) }

func (t *syncTimer) stop() {
	t.took.Store(int64(time.Since(processStart)) - t.began.Load())
	t.began.Store(0)
}

func (t *syncTimer) lag() time.Duration { return max(t.age(), time.Duration(t.took.Load())) }

func (t *syncTimer) age() time.Duration {
	if began := t.began.Load(); began != 0 {
		return time.Since(processStart) - time.Duration(began)
	}
	return 0
}
