package eventloop

import "time"

// queues holds the tasks that are ready. A task whose last run used a whole time slice is heavy, and
// waits in a queue of its own. The two queues share the time equally, so a client that asks for
// little waits for about one heavy task, however many there are.
//
// An urgent task that is not heavy goes before both for up to a time slice, since other nodes' reads wait for it. So does a hurried one.
type queues struct {
	urgent       queue
	light, heavy queue
	lightTime    time.Duration // used since a heavy task last started
	urgentTime   time.Duration // used since any other last ended
	work         time.Duration // what the tasks in all took when they last ran
	impatient    int           // how many of the tasks serve a client that may be waiting for each reply
	patient      int           // and how many one that may wait for the beat
}

type queue struct{ first, last *Task }

func (q *queues) empty() bool {
	return q.urgent.first == nil && q.light.first == nil && q.heavy.first == nil
}

func (q *queues) push(t *Task) {
	q.work += t.took
	if t.impatient() {
		q.impatient++
	} else if t.waitsForBeat {
		q.patient++
	}
	queue := &q.light
	if t.heavy() {
		queue = &q.heavy
	} else if t.goesFirst() {
		queue = &q.urgent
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
	if q.urgent.first != nil && q.urgentTime < timeSlice || q.light.first == nil && q.heavy.first == nil {
		queue = &q.urgent
	} else if q.light.first == nil || q.heavy.first != nil && q.lightTime >= timeSlice {
		queue, q.lightTime = &q.heavy, 0
	}
	t := queue.first
	queue.first, t.next = t.next, nil
	q.work -= t.took
	if t.impatient() {
		q.impatient--
	} else if t.waitsForBeat {
		q.patient--
	}
	return t
}

// charge follows each run of a task.
func (q *queues) charge(t *Task, took time.Duration) {
	if !t.heavy() && !t.goesFirst() {
		q.lightTime += took
	}
	if t.goesFirst() {
		q.urgentTime += took
	} else {
		q.urgentTime = 0
	}
	t.took, t.hurried = took, false
}

func (t *Task) goesFirst() bool { return t.urgent || t.hurried }

func (t *Task) impatient() bool { return t.socket != nil && !t.urgent && !t.waitsForBeat }

func (t *Task) heavy() bool { return t.took >= timeSlice && !t.ofRound }
