package sim

import "iter"

// tasks runs code that blocks, as coroutines. One runs at a time, and only within an event, so a seed still replays exactly.
type tasks struct {
	running *task
	all     map[*task]bool // that have yet to end
	// stopped says that the story is over. What a task has deferred must then not run, since its process may have crashed.
	stopped bool
}

type task struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

// taskStopped is the panic that unwinds a task at the end of its story.
type taskStopped struct{}

// start runs work until it first blocks.
func (ts *tasks) start(work func()) {
	t := new(task)
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if p := recover(); p != nil && p != (taskStopped{}) {
				panic(p)
			}
		}()
		t.yield = yield
		work()
	})
	if ts.all == nil {
		ts.all = map[*task]bool{}
	}
	ts.all[t] = true
	ts.resume(t)
}

func (ts *tasks) resume(t *task) {
	outer := ts.running
	ts.running = t
	if _, more := t.next(); !more {
		delete(ts.all, t)
	}
	ts.running = outer
}

// suspend blocks the running task, until an event calls the function that it leaves in resume.
func (ts *tasks) suspend(resume *func()) {
	t := ts.running
	*resume = func() { ts.resume(t) }
	if !t.yield(struct{}{}) {
		panic(taskStopped{})
	}
}

// stop frees the tasks that are still blocked, such as those of processes that crashed.
func (ts *tasks) stop() {
	ts.stopped = true
	for t := range ts.all {
		t.stop()
	}
}
