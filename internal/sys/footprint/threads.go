package footprint

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minThreads are for the loop's two workers, the log, and a flush and a compaction with their writers.
	minThreads = 6
	// spareThreads keep a compaction or the collector from holding up the network.
	spareThreads = 2
	// diskThreads are for goroutines that wait for the disk. Each keeps its thread until Go notices, which can take 10 ms.
	diskThreads  = 8
	samplePeriod = 100 * time.Millisecond
	// Threads grow by half once they are this busy, and otherwise move toward the
	// number that would have been comfortable for the last settleAfter.
	saturated   = 0.85
	comfortable = 0.70
	settleAfter = time.Second
)

// Threads keeps GOMAXPROCS a little above what the process uses. Whenever a
// goroutine becomes ready, Go wakes an idle thread if it has one, although a busy
// thread would often have got to it within microseconds. With far more threads
// than work, that waking and going back to sleep wastes CPU (journal/links.md).
type Threads struct {
	count, most int
	set         int   // what GOMAXPROCS is
	recent      usage // since the last sample
	settled     usage // since count last changed, or could have
}

// usage is a moment, and the process's CPU time until then.
type usage struct{ at, cpu time.Duration }

func (u usage) coresSince(earlier usage) float64 {
	return float64(u.cpu-earlier.cpu) / float64(u.at-earlier.at)
}

// NewThreads starts from the runtime's own choice, which is also the most that the load can call for.
func NewThreads(now time.Duration) *Threads {
	count, start := runtime.GOMAXPROCS(0), usage{now, cpuTime()}
	return &Threads{count: count, most: count, set: count, recent: start, settled: start}
}

// Adjust should be called several times a second. While the node is loading its keys, it allows more threads than there are
// cores. Requests then wait neither for others that wait for the disk, nor for the loaders, which the kernel interrupts sooner than Go would.
func (t *Threads) Adjust(now time.Duration, loading bool) {
	// Setting GOMAXPROCS gains only runs that repeat better. Too high a number is costly: 32 did 35,900 operations
	// per CPU second where 4 did 44,600 (journal/cpu.md). Set it for a benchmark that pins each node to its cores.
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	if t.most > minThreads && now-t.recent.at >= samplePeriod {
		t.sample(usage{now, cpuTime()})
	}
	if want := t.want(loading); want != t.set {
		runtime.GOMAXPROCS(want)
		t.set = want
	}
}

func (t *Threads) want(loading bool) int {
	if loading {
		return t.most + diskThreads
	}
	return t.count
}

func (t *Threads) sample(u usage) {
	if u.coresSince(t.recent) > saturated*float64(t.count) {
		t.count, t.settled = min(t.count+t.count/2, t.most), u
	} else if u.at-t.settled.at >= settleAfter {
		enough := int(u.coresSince(t.settled)/comfortable) + spareThreads
		t.count, t.settled = min(t.most, max(enough, t.count/2, minThreads)), u
	}
	t.recent = u
}

func cpuTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Every kernel has this clock.
	return time.Duration(used.Nano())
}
