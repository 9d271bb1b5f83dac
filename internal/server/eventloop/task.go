package eventloop

import (
	"sync"
	"sync/atomic"
	"time"
)

// Task is the work of one connection. It runs whenever it has been woken, and never twice at once.
type Task struct {
	loop       *Loop
	urgent     bool
	ofRound    bool // it is urgent, however long it takes
	broken     atomic.Bool
	inputEnded atomic.Bool
	socket     *socket // or nil, if its connection is not polled

	// These belong to the task's function.
	patience patience
	patient  bool
	requests int // in this run, while it was patient

	writing writing
	isW     bool

	// The loop's lock guards these.
	run          func() // nil before Start and after End
	woken        bool   // since its last run began
	hurried      bool   // until its next run has ended
	wokenCond    sync.Cond
	role         role
	took         time.Duration // its last run
	waitsForBeat bool          // it was patient when that ended
	next         *Task
	started      time.Duration
	inputAt      time.Duration
}

// NewTask returns a task that does nothing until Start.
func (l *Loop) NewTask() *Task {
	t := &Task{loop: l}
	t.wokenCond.L = &l.mu
	return t
}

// Start gives the task its function, or a new one, and wakes it. The function should do what it can
// without waiting, and return. It must allow for being run when there is nothing to do.
func (t *Task) Start(run func()) {
	t.loop.mu.Lock()
	t.run = run
	t.loop.mu.Unlock()
	t.Wake()
}

// StartDetached is Start for a new task whose first run would detach at once. That run takes no worker from the loop.
// The next counts as heavy, so that a crowd of such tasks cannot hold up the others.
func (t *Task) StartDetached(run func()) {
	l := t.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	t.run, t.role, t.took = run, detached, timeSlice
	go func() {
		run()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.endRun(t)
	}()
}

// Wake has the task run soon, or again if it is running. Any goroutine may call it.
func (t *Task) Wake() { t.wake(false) }

// Hurry is Wake for work that an earlier request waits for. The task goes before those that a beat has brought all at once.
func (t *Task) Hurry() { t.wake(true) }

func (t *Task) wake(hurry bool) {
	l := t.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if hurry && l.onBeat && !t.woken && t.role == notRunning {
		t.hurried = true
	}
	l.schedule(t)
	if !l.ready.empty() && !(l.onBeat && t.waitsForBeat) {
		l.interrupt()
	}
}

// The methods below are for the task's own function.

// Broken reports whether the attached connection has been reset or closed, which also wakes the task.
// The end of its input is not that: the other side may still be reading. If it is not, it resets the connection when it is next written to.
func (t *Task) Broken() bool { return t.broken.Load() }

// InputEnded reports whether the other side will send no more, which also wakes the task. Some input may still be unread.
func (t *Task) InputEnded() bool { return t.inputEnded.Load() }

// SliceUsed reports whether the task should wake itself and return, so that others can run.
func (t *Task) SliceUsed() bool { return time.Since(t.loop.epoch)-t.started >= timeSlice }

// NoteBatch follows each read of a client's input. It says whether the client sent that while it was owed replies.
func (t *Task) NoteBatch(overlapped bool) {
	t.setPatient(t.patience.note(overlapped))
}

// NoteRequest counts one of that client's requests.
func (t *Task) NoteRequest() {
	t.patience.size++
	if t.patient {
		t.requests++
	}
}

func (t *Task) setPatient(patient bool) {
	if patient != t.patient && t.socket != nil && t.socket.setPatient(patient) == nil {
		t.patient = patient
	}
}

// Detach lets the rest of this run block, or take long, without holding up other tasks.
func (t *Task) Detach() {
	t.loop.mu.Lock()
	defer t.loop.mu.Unlock()
	t.loop.detach(t)
}

// Wait detaches, and blocks until the task is woken.
func (t *Task) Wait() {
	t.loop.mu.Lock()
	defer t.loop.mu.Unlock()
	t.loop.detach(t)
	for !t.woken {
		t.wokenCond.Wait()
	}
	t.woken = false
}

// End makes this run the last.
func (t *Task) End() {
	t.loop.mu.Lock()
	defer t.loop.mu.Unlock()
	t.run, t.woken = nil, false
}
