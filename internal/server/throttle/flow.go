package throttle

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// The ordinary rate is an average over learnIn. While it cannot be seen it fades: over keepFor
	// if the window has room, and over floodedFor if clients fill even the larger one.
	learnIn    = time.Second
	keepFor    = 20 * time.Second
	floodedFor = time.Second / 2
)

// flow is the rate at which clients write while neither the window nor a stall holds them back.
// It is never more than the usual window would carry then.
type flow struct {
	bytes, slowest atomic.Int64  // of the present period's writes, and of their commits
	rate           atomic.Uint64 // a float64, in bytes a second
}

// note counts a write that has ended, with how long it waited for its commit.
func (f *flow) note(bytes int, commit time.Duration) {
	f.bytes.Add(int64(bytes))
	if int64(commit) > f.slowest.Load() {
		f.slowest.Store(int64(commit))
	}
}

// needs ends a period, at which so many usual windows are under way. It returns twice the
// bytes that the flow brings during the period's slowest commit, if that was late.
func (f *flow) needs(period time.Duration, windows float64, full bool) int {
	bytes, slowest, rate := float64(f.bytes.Swap(0)), time.Duration(f.slowest.Swap(0)), math.Float64frombits(f.rate.Load())
	step := min(period, 2*lateAfter).Seconds() // A stall says nothing of the clients.
	switch {
	case full:
		rate -= rate * step / floodedFor.Seconds()
	case slowest <= 2*lateAfter:
		rate += (bytes/period.Seconds()/max(windows, 1) - rate) * min(period.Seconds()/learnIn.Seconds(), 1)
	default:
		rate -= rate * step / keepFor.Seconds()
	}
	f.rate.Store(math.Float64bits(rate))
	if slowest <= lateAfter {
		return 0
	}
	return int(2 * rate * slowest.Seconds())
}
