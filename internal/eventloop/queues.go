package eventloop

import "time"

// queues holds the tasks that are ready. A task whose last run used a whole time slice is heavy, and
// waits in a queue of its own. The two queues share the time equally, so a client that asks for
// little waits for about one heavy task, however many there are.
type queues struct {
	light, heavy queue
	lightTime    time.Duration // used since a heavy task last started
	work         time.Duration // what the tasks in both took when they last ran
}

type queue struct{ first, last *Task }

func (q *queues) empty() bool { return q.light.first == nil && q.heavy.first == nil }

func (q *queues) push(t *Task) {
	q.work += t.took
	queue := &q.light
	if t.heavy() {
		queue = &q.heavy
	}
	if queue.first == nil {
		queue.first = t
	} else {
		queue.last.next = t
	}
	queue.last = t
}

// pop needs a task in one of the queues.
func (q *queues) pop() *Task {
	queue := &q.light
	if q.light.first == nil || q.heavy.first != nil && q.lightTime >= timeSlice {
		queue, q.lightTime = &q.heavy, 0
	}
	t := queue.first
	queue.first, t.next = t.next, nil
	q.work -= t.took
	return t
}

// charge follows each run of a task.
func (q *queues) charge(t *Task, took time.Duration) {
	if !t.heavy() {
		q.lightTime += took
	}
	t.took = took
}

func (t *Task) heavy() bool { return t.took >= timeSlice }
