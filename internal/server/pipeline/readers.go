package pipeline

import (
	"runtime"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/footprint"
)

const (
	// diskReaders is about as many reads as a disk serves at once.
	diskReaders = 32
	// Of a process's cores, one in coresPerReader may run a reader.
	coresPerReader = 3
	// A reader that has been at one job for overdueAfter is taken to be waiting, whatever for.
	overdueAfter = 2 * time.Millisecond
	// Each report wakes a connection, which then writes its socket. So while a reader has more of its jobs, and each
	// takes less than quickJob, it reports maxUnreported together.
	quickJob, maxUnreported = 100 * time.Microsecond, 16
	// A reader that gives way does so after politeSlice of work without a break.
	politeSlice = 200 * time.Microsecond
	// If others then run for coreWanted, it rests for politeRest too.
	coreWanted, politeRest = 50 * time.Microsecond, 500 * time.Microsecond
)

// readers run jobs that may wait for the disk. Many may wait at once, but only a share of the cores may compute.
// When the files are in memory a job is all computing, and the event loop would queue behind dozens of them.
type readers struct {
	readerOptions

	mu      sync.Mutex
	queues  [2][]job // which take turns
	turn    int
	all     []*reader
	idle    []*reader
	running int // those that are awake, and not overdue
	share   int
	alarm   *time.Timer
	alarmed bool
	closed  bool
	ended   sync.WaitGroup
}

type readerOptions struct {
	now  func() time.Duration
	work func(*call)
	// done follows work.
	done func(*call)
	// waiting counts the reads that are waiting for the disk. If it is nil, nothing tells, and all readers may run.
	waiting func() int
	// givesWay has a backlog take little more of a core than other threads leave over.
	givesWay bool
}

type job struct {
	*call
	queued time.Duration
}

type reader struct {
	wake          chan struct{}
	began         time.Duration // its job, or never
	overdue       bool
	nextGivingWay time.Duration
	unreported    []*call // of one connection
}

func newReaders(options readerOptions) *readers {
	rs := &readers{readerOptions: options}
	rs.fitShare()
	for range diskReaders {
		r := &reader{wake: make(chan struct{}, 1), began: never}
		rs.all, rs.idle = append(rs.all, r), append(rs.idle, r)
		rs.ended.Go(func() {
			for range r.wake {
				rs.serve(r)
			}
		})
	}
	return rs
}

func (rs *readers) fitShare() {
	rs.share = diskReaders
	if rs.waiting != nil && !rs.closed {
		rs.share = max(runtime.GOMAXPROCS(0)/coresPerReader, 1)
	}
}

// add queues a job. One that its client is waiting for does not queue behind those of deep pipelines.
func (rs *readers) add(c *call, awaited bool, now time.Duration) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	queue := &rs.queues[0]
	if awaited {
		queue = &rs.queues[1]
	}
	*queue = append(*queue, job{c, now})
	if !rs.wakeAnother() {
		rs.setAlarm()
	}
}

// backlog returns how long the oldest job has been queued.
func (rs *readers) backlog(now time.Duration) (age time.Duration) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, queue := range rs.queues {
		if len(queue) > 0 {
			age = max(age, now-queue[0].queued)
		}
	}
	return age
}

// noteWait says that some read has begun to wait for the disk, which may have left a core free.
func (rs *readers) noteWait() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.wakeAnother()
}

// close returns once all jobs have been done.
func (rs *readers) close() {
	rs.mu.Lock()
	rs.closed = true
	rs.fitShare()
	for _, r := range rs.all {
		close(r.wake)
	}
	rs.mu.Unlock()
	rs.ended.Wait()
}

func (rs *readers) serve(r *reader) {
	r.nextGivingWay = rs.now() + politeSlice
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for {
		if rs.hasJobs() && rs.computing() <= rs.share {
			rs.doJob(r)
		} else if len(r.unreported) > 0 {
			rs.report(r)
		} else {
			break
		}
	}
	rs.running--
	rs.idle = append(rs.idle, r)
	if rs.hasJobs() {
		rs.setAlarm()
	}
}

// doJob is called with mu held, and lets go of that meanwhile.
func (rs *readers) doJob(r *reader) {
	c := rs.take()
	r.began = rs.now()
	if len(r.unreported) > 0 && r.unreported[0].pipeline != c.pipeline {
		rs.report(r)
	} else if len(r.unreported) > 0 {
		rs.setAlarm() // This job may stall.
	}
	rs.mu.Unlock()
	rs.work(c)
	rs.mu.Lock()
	if r.overdue {
		rs.running++
	}
	now := rs.now()
	slow, givesWay := now-r.began >= quickJob, rs.givesWay && rs.hasJobs() && now >= r.nextGivingWay
	r.began, r.overdue, r.unreported = never, false, append(r.unreported, c)
	if slow || givesWay || len(r.unreported) == maxUnreported {
		rs.report(r)
	}
	if givesWay {
		rs.giveWay(r)
	}
}

// report hands a reader's finished jobs back. It is called with mu held, and lets go of that meanwhile.
func (rs *readers) report(r *reader) {
	var finished [maxUnreported]*call
	count := copy(finished[:], r.unreported)
	clear(r.unreported)
	r.unreported = r.unreported[:0]
	rs.mu.Unlock()
	defer rs.mu.Lock()
	for _, c := range finished[:count] {
		rs.done(c)
	}
}

// giveWay lets other goroutines and threads run, while the reader holds no lock. The longer they take, the longer
// it works before it gives way again, so that on a busy machine it still gets a quarter of a core.
func (rs *readers) giveWay(r *reader) {
	rs.mu.Unlock()
	defer rs.mu.Lock()
	began := rs.now()
	footprint.GiveWay()
	if rs.now()-began > coreWanted { // Busy cores make every request wait, so some must be left idle.
		time.Sleep(politeRest)
	}
	now := rs.now()
	r.nextGivingWay = now + max(politeSlice, (now-began)/3)
}

// The methods below are called with mu held, but for findOverdue.

func (rs *readers) hasJobs() bool { return len(rs.queues[0])+len(rs.queues[1]) > 0 }

func (rs *readers) computing() int {
	if rs.waiting == nil {
		return rs.running
	}
	return rs.running - rs.waiting()
}

func (rs *readers) take() *call {
	if other := 1 - rs.turn; len(rs.queues[other]) > 0 {
		rs.turn = other
	}
	queue := &rs.queues[rs.turn]
	c := (*queue)[0].call
	(*queue)[0] = job{}
	if len(*queue) == 1 {
		*queue = (*queue)[:0] // which keeps its place for the next job
	} else {
		*queue = (*queue)[1:]
	}
	return c
}

// wakeAnother takes the reader that worked last, whose stack is still in the processor's cache.
func (rs *readers) wakeAnother() bool {
	if rs.closed || !rs.hasJobs() || len(rs.idle) == 0 || rs.computing() >= rs.share {
		return false
	}
	r := rs.idle[len(rs.idle)-1]
	rs.idle = rs.idle[:len(rs.idle)-1]
	rs.running++
	r.wake <- struct{}{}
	return true
}

func (rs *readers) setAlarm() {
	switch {
	case rs.alarmed:
		return
	case rs.alarm == nil:
		rs.alarm = time.AfterFunc(overdueAfter, rs.findOverdue)
	default:
		rs.alarm.Reset(overdueAfter)
	}
	rs.alarmed = true
}

// findOverdue keeps a job that waits for a lock, or for a disk that has just stalled, from holding up the others.
func (rs *readers) findOverdue() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.alarmed = false
	rs.fitShare()
	now := rs.now()
	for _, r := range rs.all {
		if len(r.unreported) > 0 {
			rs.report(r)
		}
		if !r.overdue && now-r.began >= overdueAfter {
			r.overdue = true
			rs.running--
		}
	}
	for rs.wakeAnother() {
	}
	if rs.hasJobs() && !rs.closed {
		rs.setAlarm()
	}
}
