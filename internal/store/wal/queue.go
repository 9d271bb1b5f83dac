package wal

import "sync"

// queue hands work to one goroutine, which takes all that has gathered at once.
// Its bound is the caller's: see Log.Backlog.
type queue[T any] struct {
	mu     sync.Mutex
	wake   sync.Cond
	items  []T
	waits  []chan struct{} // closed once items are done
	closed bool
	done   chan struct{}
}

func newQueue[T any]() *queue[T] {
	q := &queue[T]{done: make(chan struct{})}
	q.wake.L = &q.mu
	return q
}

// push adds the items that add appends. They are served together.
func (q *queue[T]) push(add func([]T) []T) {
	q.mu.Lock()
	if !q.closed {
		q.items = add(q.items)
	}
	q.mu.Unlock()
	q.wake.Signal()
}

// serve calls work with one group of items after another, until close.
func (q *queue[T]) serve(work func([]T)) {
	defer close(q.done)
	var items []T
	for closed := false; !closed; {
		q.mu.Lock()
		for len(q.items) == 0 && len(q.waits) == 0 && !q.closed {
			q.wake.Wait()
		}
		items, q.items = q.items, items[:0]
		waits := q.waits
		q.waits, closed = nil, q.closed
		q.mu.Unlock()

		if len(items) > 0 {
			work(items)
			items = reuse(items)
		}
		for _, wait := range waits {
			close(wait)
		}
	}
}

// reuse empties a slice for the next group. After a burst it lets go of it, or the log would keep that memory for good.
func reuse[T any](items []T) []T {
	const maxKept = 16 << 10
	if cap(items) > maxKept {
		return nil
	}
	clear(items)
	return items[:0]
}

// drain waits until everything pushed so far has been served.
func (q *queue[T]) drain() {
	wait := make(chan struct{})
	q.mu.Lock()
	q.waits = append(q.waits, wait)
	q.mu.Unlock()
	q.wake.Signal()
	select {
	case <-wait:
	case <-q.done:
	}
}

// close serves what is queued, and ignores what comes later.
func (q *queue[T]) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.wake.Signal()
	<-q.done
}
