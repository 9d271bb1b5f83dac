package server

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
)

// Go looks at the network only when it has nothing left to run, or every 10 ms. So on a
// node that deep pipelines keep busy, each message between replicas would wait until every
// client had been served: at each hop of a write, and at both ends of a hot key's question.
//
// A connection with many reads to run therefore waits for a turn, of which each core has
// one, and a turn is handed on through a pipe. The next holder thus wakes only when Go has
// looked at the network, and whatever else has arrived gets to run. journal/hot-keys.md has the numbers.
type turns struct {
	free    chan struct{}
	waiting atomic.Int32

	start sync.Once
	bell  *os.File // nil until a turn is contended, or if no pipe could be had
}

func newTurns() *turns {
	t := &turns{free: make(chan struct{}, runtime.GOMAXPROCS(0))}
	t.release(cap(t.free))
	return t
}

func (t *turns) take() {
	t.waiting.Add(1)
	<-t.free
	t.waiting.Add(-1)
}

func (t *turns) give() {
	if t.waiting.Load() == 0 || !t.ring() {
		t.release(1)
	}
}

func (t *turns) release(n int) {
	for range n {
		t.free <- struct{}{}
	}
}

func (t *turns) ring() bool {
	t.start.Do(func() {
		if heard, bell, err := os.Pipe(); err == nil {
			t.bell = bell
			go t.listen(heard)
		}
	})
	_, err := t.bell.Write([]byte{0}) // A nil File gives an error.
	return err == nil
}

func (t *turns) listen(heard *os.File) {
	defer heard.Close()
	for rings := make([]byte, cap(t.free)); ; {
		n, err := heard.Read(rings)
		if t.release(n); err != nil {
			return
		}
	}
}

func (t *turns) close() {
	t.start.Do(func() {})
	t.bell.Close()
}
