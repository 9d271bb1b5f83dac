package disk

import (
	"sync/atomic"
	"time"
)

// fromMemory is more than a read takes that the kernel's cache serves, and less than any disk does.
const fromMemory = 25 * time.Microsecond

// Waits counts the reads of files that are waiting for the disk, so that their cores can go to other work.
// Nothing tells that of a single read, so it goes by how long reads have lately taken. The zero value is ready.
type Waits struct {
	underWay atomic.Int32
	usual    atomic.Int64 // a moving average, to which a race may lose a read
	began    atomic.Pointer[func()]
}

// Watch has began called whenever a read is about to wait.
func (w *Waits) Watch(began func()) { w.began.Store(&began) }

// Count returns how many reads are waiting.
func (w *Waits) Count() int {
	if time.Duration(w.usual.Load()) <= fromMemory {
		return 0
	}
	return int(w.underWay.Load())
}

// Begin comes before a read, and returns what End needs.
func (w *Waits) Begin() time.Time {
	w.underWay.Add(1)
	if began := w.began.Load(); began != nil && w.Count() > 0 {
		(*began)()
	}
	return time.Now()
}

// End follows a read. One that was slow because its thread lost its core cannot pass for a slow disk by itself.
func (w *Waits) End(began time.Time) {
	w.underWay.Add(-1)
	usual := w.usual.Load()
	w.usual.Store(usual + (int64(min(time.Since(began), 10*fromMemory))-usual)/16)
}
