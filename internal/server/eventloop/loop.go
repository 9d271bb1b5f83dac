// Package eventloop serves many connections from as few threads as their load needs.
//
// Waking a thread costs several times as much as answering a request from memory. With a
// goroutine for each connection, nearly every packet wakes one or two. Here, one goroutine,
// the leader, polls all the sockets and runs a Task for each that has work:
//
//   - When there is more work than the leader can do, helpers take tasks from the same
//     queue, up to one worker for each core. They rest while it is empty (crew.go).
//   - Busy connections whose clients do not wait for each reply are polled on a beat (patience.go).
//   - The loop also runs a busy node's rounds, in which it talks to its peers and starts a sync (timing.go).
//   - When many connections each send a little, the leader polls at intervals, so that one
//     wake-up serves several of them (coalesce.go). Input on an urgent connection cuts an interval short.
//   - A task that has to wait, or to do something slow, first detaches from the loop. It keeps
//     its goroutine, and the loop gets a new one. A watchdog does this for a task that stalls unawares.
//
// Only epoll_linux.go depends on the system. journal/event-loop.md has the designs that lost.
package eventloop

import (
	"context"
	"github.com/tallow-arcade/picket/internal/sys/trc"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/pace"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// timeSlice is how long a task runs before others get their turn, and how long a worker's turn lasts.
	timeSlice = 250 * time.Microsecond
	// pollAmidBeat is how often the other sockets are polled while a beat's tasks run.
	pollAmidBeat = 100 * time.Microsecond
	// missedAfter is how late a beat is when a helper takes the leader to be held up.
	missedAfter = 500 * time.Microsecond
	// stallAfter is the watchdog's period, and how long a task may run before the watchdog detaches it.
	stallAfter = 5 * time.Millisecond
	// spareCores is how many the workers must leave to other goroutines, if the leader is to keep its own. See pause.
	spareCores = 2
)

// Loop runs tasks. It is safe for concurrent use.
type Loop struct {
	epoch time.Time
	bell  wait.Signal // wakes a leader that has no poller

	mu       sync.Mutex
	now      time.Duration
	turnEnds time.Duration // the leader's
	ready    queues
	running  []*Task     // those that have not detached
	asleep   bool        // the leader waits for input, and must be interrupted for anything else
	poller   *poller     // nil until a connection needs one
	watchdog *time.Timer // nil while nothing has run for a whole period
	closed   bool

	crew             crew
	helpers, resting int // those at work, and the others
	called           sync.Cond
	dozing           bool // a helper that is in neither count: see rest
	rousings         atomic.Uint32

	coalescer coalescer
	timing
}

// role is what kind of goroutine runs a task.
type role uint8

const (
	notRunning role = iota
	leader
	helper
	detached
)

// worker is a goroutine that runs tasks.
type worker struct {
	role   role
	events events
}

// New starts a loop.
func New() *Loop {
	l := &Loop{epoch: time.Now(), bell: wait.NewSignal(), crew: newCrew()}
	l.pace = pace.NewSchedule(0)
	l.setTimeOfDay()
	l.called.L = &l.mu
	go l.lead()
	return l
}

// Close must come after every connection has been closed and every task has ended its last run.
func (l *Loop) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.called.Broadcast()
	l.interrupt()
}

// Workers returns how many the load has lately called for.
func (l *Loop) Workers() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.crew.size
}

// The functions below are called with l.mu held, except those that start a goroutine's life.

func (l *Loop) lead() {
	w := &worker{role: leader}
	l.mu.Lock()
	defer l.mu.Unlock()
	// It first ends the turn of the leader that it replaces. A pause after each task that detaches would leave little time for work.
	l.readClock()
	if !l.ready.empty() && !l.work(w, l.turnEnds) {
		return
	}
	for !l.closed {
		l.pause(l.ready.empty())
		l.poll(w)
		l.turnEnds = l.now + timeSlice
		if !l.work(w, l.turnEnds) {
			return
		}
	}
	if l.poller != nil {
		l.unlocked(l.poller.close)
	}
}

func (l *Loop) help() {
	w := &worker{role: helper}
	l.mu.Lock()
	defer l.mu.Unlock()
	for !l.closed && l.work(w, l.now+timeSlice) {
		if l.ready.empty() && !l.closed {
			l.rest()
		} else if l.freeCores() < spareCores {
			l.unlocked(runtime.Gosched)
		}
		l.readClock()
	}
}

// rest returns once the helper is needed again. It keeps its stack, which a new goroutine would have to grow again.
//
// The next beat may well need it, so one helper first dozes in the kernel, and keeps its core as the leader does.
// Waking it through Go's scheduler would wake two threads, and move it to another core.
// That helper also steps in if the leader misses a beat, as it does when the kernel gives its core to another thread.
func (l *Loop) rest() {
	l.helpers--
	for l.onBeat && l.crew.size > 1 && !l.dozing && l.freeCores() > spareCores {
		before := l.rousings.Load()
		l.dozing = true
		left := max(l.untilDue(), 0) + missedAfter
		l.mu.Unlock()
		doze(&l.rousings, before, left)
		l.relock()
		if l.rousings.Load() != before || l.closed {
			return
		}
		l.dozing = false
		l.readClock()
		if l.onBeat && l.untilDue() <= -missedAfter {
			l.helpers++
			return
		}
	}
	l.resting++
	l.called.Wait()
}

// relock tries for some microseconds before it sleeps. The lock is held only briefly, and waking a worker takes as long as several tasks.
func (l *Loop) relock() {
	if !l.mu.TryLock() && !wait.Spin(l.mu.TryLock) {
		l.mu.Lock()
	}
}

func (l *Loop) readClock() { l.now = time.Since(l.epoch) }

func (l *Loop) unlocked(do func()) {
	l.mu.Unlock()
	defer l.mu.Lock()
	do()
}

// freeCores is how many of the process's cores have no worker.
func (l *Loop) freeCores() int { return l.crew.cores - 1 - l.helpers }

// pause comes between the leader's turns at work. If it is idle, that lasts until there may be more.
//
// While other goroutines have cores to spare, the leader keeps its own, even as it waits: a trip through Go's scheduler
// costs more than most turns do. Otherwise it parks in Go's poller. It does that even if it has work, because Go
// looks at the network only when it has nothing to run, and would leave the messages about leases unread.
func (l *Loop) pause(idle bool) {
	p, rest, left := l.poller, l.coalescer.rest(l.now), l.untilDue()
	keepCore := l.freeCores() >= spareCores
	rests := idle && left > 0
	t0, planned := trc.Now(), left
	defer func() { trc.Add(trc.Rec{K: trc.Pause, T0: t0, T1: trc.Now(), A: int64(planned)}) }()
	l.asleep = rests && rest <= 0
	switch {
	case p == nil && rests && left == never:
		l.unlocked(func() { <-l.bell })
	case p == nil && rests:
		l.unlocked(func() { l.bell.Wait(context.Background(), left) })
	case p == nil:
		l.unlocked(runtime.Gosched)
	case l.asleep || !keepCore:
		if !l.asleep {
			p.ring() // so that it only passes through
			left = never
		}
		keepCore = keepCore || l.asleep && l.onBeat
		l.unlocked(func() { p.await(keepCore, left) })
		if !l.asleep {
			p.silence()
		}
	}
	if rests && rest > 0 {
		l.unlocked(func() { p.sleep(min(rest, left)) })
	}
	l.asleep, l.now = false, time.Since(l.epoch)
	if idle {
		l.crew.noteIdle(l.now)
	}
}

func (l *Loop) interrupt() {
	if !l.asleep {
		return
	}
	l.asleep = false
	if l.poller != nil {
		l.poller.ring()
	} else {
		l.bell.Wake()
	}
}

// poll queues the tasks whose sockets have input, and reports whether any task is ready.
// It lets go of the lock while it asks the kernel, which for hundreds of sockets takes as long as several tasks do.
func (l *Loop) poll(w *worker) bool {
	if l.closed {
		return !l.ready.empty()
	}
	beat, sync := l.keepTime()
	hold := l.holdsWrites()
	if p := l.poller; p != nil {
		patientToo := l.onBeat && (beat || l.coalescer.more)
		l.mu.Unlock()
		p.poll(&w.events, patientToo)
		l.relock()
	}
	l.coalescer.polledAt = l.now
	hold = hold && l.holdsWrites() // Another worker may have begun or ended the round's turn meanwhile.
	for _, t := range w.events.tasks {
		if !l.onBeat || !t.waitsForBeat {
			l.coalescer.noteInput(l.now, &t.inputAt)
		}
		if !hold || !l.putOff(t) {
			l.schedule(t)
		}
	}
	if !hold {
		l.releaseWriters()
	}
	if sync { // after the links, whose entries it is to have
		l.schedule(l.beginSync)
	}
	clear(w.events.tasks)
	w.events.tasks = w.events.tasks[:0]
	l.coalescer.more = w.events.full()
	l.maybeExchange()
	return !l.ready.empty()
}

// work is a worker's turn. It runs tasks until its end, or until none is ready and no socket has input.
// It returns false if a task has detached, and taken the goroutine with it.
func (l *Loop) work(w *worker, end time.Duration) (stillWorker bool) {
	for !l.ready.empty() || l.coalescer.rest(l.now) <= 0 && l.poll(w) {
		if l.now >= end {
			return true
		}
		if l.run(l.take(w.role)) == detached {
			return false
		}
		if l.onBeat && !l.ready.empty() && l.now-l.coalescer.polledAt >= pollAmidBeat {
			l.poll(w)
		}
	}
	l.crew.noteIdle(l.now)
	return true
}

func (l *Loop) schedule(t *Task) {
	if t.woken || t.run == nil {
		return
	}
	t.woken = true
	if t.role != notRunning {
		t.wokenCond.Signal()
		return
	}
	l.ready.push(t)
}

// take starts the first task of the queue.
func (l *Loop) take(as role) *Task {
	t := l.ready.pop()
	t.woken, t.role, t.started = false, as, l.now
	l.running = append(l.running, t)
	if l.watchdog == nil {
		l.watchdog = time.AfterFunc(stallAfter, l.watch)
	}
	return t
}

// findHelp has one more worker join, if the tasks that are left need it. If that is a helper at rest, the caller must wake it, once it has let go of the lock.
func (l *Loop) findHelp() (wake func(*Loop)) {
	busy := l.helpers + 1
	if l.asleep {
		busy--
	}
	switch {
	case l.ready.empty() || !l.crew.wantsAnother(l.now, busy, l.ready.work, l.onBeat && l.ready.impatient == 0):
	case l.asleep:
		l.interrupt()
	case l.dozing:
		l.helpers++
		l.dozing = false
		l.rousings.Add(1)
		return func(l *Loop) { rouse(&l.rousings) }
	case l.resting > 0:
		l.helpers++
		l.resting--
		return func(l *Loop) { l.called.Signal() }
	default:
		l.helpers++
		go l.help()
	}
	return nil
}

// run runs a task that has been taken, and returns the role in which it ended.
func (l *Loop) run(t *Task) role {
	run, wake := t.run, l.findHelp()
	l.mu.Unlock()
	if wake != nil {
		wake(l)
	}
	t0 := trc.Now()
	run()
	ended := time.Since(l.epoch)
	class := int64(5)
	switch {
	case t == l.exchange:
		class = 0
	case t == l.beginSync:
		class = 1
	case t.urgent:
		class = 2
	case t.socket != nil && (t.writing.inRun > 0 || t.isW):
		class, t.isW = 3, t.requests == t.writing.inRun
	case t.socket != nil:
		class = 4
	}
	t1 := trc.Now()
	l.relock()
	trc.Add(trc.Rec{K: trc.Run, T0: t0, T1: t1, A: class, B: int64(t.role), T2: int64(l.crew.size)})
	l.now = max(l.now, ended)

	as := t.role
	l.ready.charge(t, l.now-t.started)
	if as != detached {
		if busy, ended := l.crew.noteWork(l.now, l.now-t.started); ended {
			l.pace.NoteLoad(busy)
		}
	}
	l.pace.NoteRequests(t.requests)
	t.writing.endRun(t.requests)
	t.requests, t.waitsForBeat = 0, t.patient
	l.running = slices.DeleteFunc(l.running, func(other *Task) bool { return other == t })
	l.endRun(t)
	l.maybeExchange()
	return as
}

// endRun queues a task again if it has been woken during its run.
func (l *Loop) endRun(t *Task) {
	t.role = notRunning
	if t.woken {
		t.woken = false
		l.schedule(t)
		l.interrupt()
	}
}

// detach replaces the worker that runs a task.
func (l *Loop) detach(t *Task) {
	switch t.role {
	case leader:
		go l.lead()
	case helper:
		go l.help()
	}
	t.role = detached
	l.running = slices.DeleteFunc(l.running, func(other *Task) bool { return other == t })
}

// watch detaches the tasks that have stalled, on a lock or on the disk for example.
func (l *Loop) watch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.epoch)
	if len(l.running) == 0 && now-l.now >= stallAfter {
		l.watchdog = nil
		return
	}
	for _, t := range slices.Clone(l.running) {
		if now-t.started >= stallAfter {
			l.detach(t)
		}
	}
	l.watchdog.Reset(stallAfter)
}
