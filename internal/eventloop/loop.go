// Package eventloop serves many connections from as few threads as their load needs.
//
// Waking a thread costs several times as much as answering a request from memory. With a
// goroutine for each connection, nearly every packet wakes one or two. Here, one goroutine,
// the leader, polls all the sockets and runs a Task for each that has work:
//
//   - When there is more work than the leader can do, helpers take tasks from the same
//     queue, up to one worker for each core. They stop as soon as it is empty.
//   - When many connections each send a little, the leader polls at intervals, so that one
//     wake-up serves several of them (coalesce.go). Input on an urgent connection cuts an interval short.
//   - A task that has to wait, or to do something slow, first detaches from the loop. It keeps
//     its goroutine, and the loop gets a new one. A watchdog does this for a task that stalls unawares.
//
// Only epoll_linux.go depends on the system. journal/event-loop.md has the designs that lost.
package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/wait"
)

const (
	// timeSlice is how long a task runs before others get their turn, and how long a worker's turn lasts.
	timeSlice = 250 * time.Microsecond
	// helpAfter is how long the workers may be busy without a break before another joins them.
	helpAfter = 2 * timeSlice
	// stallAfter is the watchdog's period, and how long a task may run before the watchdog detaches it.
	stallAfter = 5 * time.Millisecond
	// spareCores is how many the workers must leave to other goroutines, if the leader is to keep its own. See pause.
	spareCores = 2
)

// Loop runs tasks. It is safe for concurrent use.
type Loop struct {
	epoch time.Time
	bell  wait.Signal // wakes a leader that has no poller

	mu        sync.Mutex
	ready     queues
	running   []*Task // those that have not detached
	helpers   int
	asleep    bool    // the leader waits for input, and must be interrupted for anything else
	poller    *poller // nil until a connection needs one
	coalescer coalescer
	watchdog  *time.Timer // nil while nothing has run for a whole period
	closed    bool

	now       time.Duration
	busySince time.Duration // when a worker last had nothing to do, or one joined
}

// role is what kind of goroutine runs a task.
type role uint8

const (
	notRunning role = iota
	leader
	helper
	detached
)

// New starts a loop.
func New() *Loop {
	l := &Loop{epoch: time.Now(), bell: wait.NewSignal()}
	go l.lead()
	return l
}

// Close must come after every connection has been closed and every task has ended its last run.
func (l *Loop) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.interrupt()
}

// The functions below are called with l.mu held, except those that start a goroutine's life.

func (l *Loop) lead() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !l.closed {
		l.pause(l.ready.empty())
		if !l.work(leader) {
			return
		}
	}
	if l.poller != nil {
		l.poller.close()
	}
}

func (l *Loop) help() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.work(helper) {
		if l.ready.empty() {
			l.helpers--
			return
		}
		l.unlocked(runtime.Gosched)
	}
}

func (l *Loop) unlocked(do func()) {
	l.mu.Unlock()
	defer l.mu.Lock()
	do()
}

// freeCores is how many of the process's cores have no worker.
func (l *Loop) freeCores() int { return runtime.GOMAXPROCS(0) - 1 - l.helpers }

// pause comes between the leader's turns at work. If it is idle, that lasts until there may be more.
//
// While other goroutines have cores to spare, the leader keeps its own, even as it waits: a trip through Go's scheduler
// costs more than most turns do. Otherwise it parks in Go's poller. It does that even if it has work, because Go
// looks at the network only when it has nothing to run, and would leave the messages about leases unread.
func (l *Loop) pause(idle bool) {
	p, rest := l.poller, l.coalescer.rest(l.now)
	keepCore := l.freeCores() >= spareCores
	l.asleep = idle && rest <= 0
	switch {
	case p == nil && idle:
		l.unlocked(func() { <-l.bell })
	case p == nil:
		l.unlocked(runtime.Gosched)
	case l.asleep || !keepCore:
		if !l.asleep {
			p.ring() // so that it only passes through
		}
		l.unlocked(func() { p.await(keepCore) })
		if !l.asleep {
			p.silence()
		}
	}
	if idle && rest > 0 {
		l.unlocked(func() { p.sleep(rest) })
	}
	l.asleep, l.now = false, time.Since(l.epoch)
	if idle {
		l.busySince = l.now
	}
	l.poll()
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
func (l *Loop) poll() bool {
	if l.poller != nil && !l.closed {
		l.coalescer.polledAt = l.now
		for t := range l.poller.poll {
			l.coalescer.noteInput(l.now, &t.inputAt)
			l.schedule(t)
		}
	}
	return !l.ready.empty()
}

// work is a worker's turn. It runs tasks for a time slice, or until none is ready and no socket has input.
// It returns false if a task has detached, and taken the goroutine with it.
func (l *Loop) work(as role) (stillWorker bool) {
	l.now = time.Since(l.epoch)
	for end := l.now + timeSlice; !l.ready.empty() || l.coalescer.rest(l.now) <= 0 && l.poll(); {
		if l.now >= end {
			return true
		}
		t := l.take(as)
		l.unlocked(t.run)
		l.now = time.Since(l.epoch)
		if l.finish(t) == detached {
			return false
		}
	}
	l.busySince = l.now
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

// take starts the first task of the queue, and finds help for the rest if they need it.
func (l *Loop) take(as role) *Task {
	t := l.ready.pop()
	t.woken, t.role, t.started = false, as, l.now
	l.running = append(l.running, t)
	if l.watchdog == nil {
		l.watchdog = time.AfterFunc(stallAfter, l.watch)
	}
	if !l.ready.empty() && l.now-l.busySince >= helpAfter {
		l.busySince = l.now
		if l.freeCores() > 0 {
			l.helpers++
			go l.help()
		}
	}
	return t
}

// finish ends a task's run, and returns the role in which it ended.
func (l *Loop) finish(t *Task) role {
	as := t.role
	l.ready.charge(t, l.now-t.started)
	l.running = slices.DeleteFunc(l.running, func(other *Task) bool { return other == t })
	t.role = notRunning
	if t.woken {
		t.woken = false
		l.schedule(t)
		l.interrupt()
	}
	return as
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
