package sim

import (
	"time"
)

// event is something that will happen. If it belongs to a node, it waits while
// that is paused, and is dropped if the process that it was meant for has ended.
type event struct {
	at   time.Duration
	node *node
	life int
	run  func()
}

const anyLife = 0

// queue is a binary heap by time. container/heap would box every event.
type queue []event

func (q *queue) push(e event) {
	*q = append(*q, e)
	h, i := *q, len(*q)-1
	for ; i > 0 && h[(i-1)/2].at > e.at; i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i] = e
}

func (q *queue) pop() event {
	h := *q
	first, last := h[0], h[len(h)-1]
	*q = h[:len(h)-1]
	i := 0
	for child := 1; child < len(*q); child = 2*i + 1 {
		if child+1 < len(*q) && h[child+1].at < h[child].at {
			child++
		}
		if h[child].at >= last.at {
			break
		}
		h[i], i = h[child], child
	}
	h[i] = last
	return first
}
