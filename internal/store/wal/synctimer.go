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
	first int64 // how long it took until lap
}

func (t *syncTimer) start() {
	t.first = 0
	t.began.Store(int64(time.Since(processStart)))
}

// lap comes between two syncs in a row. The disk is judged by the longer, and not by their sum.
func (t *syncTimer) lap() {
	now := int64(time.Since(processStart))
	t.first = now - t.began.Load()
	t.took.Store(t.first)
	t.began.Store(now)
}

func (t *syncTimer) stop() {
	t.took.Store(max(t.first, int64(time.Since(processStart))-t.began.Load()))
	t.began.Store(0)
}

func (t *syncTimer) lag() time.Duration { return max(t.age(), time.Duration(t.took.Load())) }

func (t *syncTimer) age() time.Duration {
	if began := t.began.Load(); began != 0 {
		return time.Since(processStart) - time.Duration(began)
	}
	return 0
}
