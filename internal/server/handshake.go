package server

import (
	"context"
	"io"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// coresPerHandshake is how many cores the event loop must leave for each handshake that computes, beyond the first.
	coresPerHandshake = 2
	// acceptedPerTurn new connections take about as long to set up as one handshake does.
	acceptedPerTurn = 8
	// Go's timers cannot keep a pause under shortestPause. A turn of over longestPause was held up by something else.
	shortestPause, longestPause = time.Millisecond, 10 * time.Millisecond
)

// handshakes rations the CPU that TLS handshakes take, so that a crowd of new clients delays only its own members.
//
// A handshake has a turn while it computes, and none while it waits for its client, so a silent client holds up nobody.
// One that has begun goes before those that have not. Clients thus get in one after another, and not all at the end.
//
// Of the others, the newest goes first. In a long queue the oldest is always about to give up, so work on it would let nobody in.
type handshakes struct {
	cores   int
	workers func() int // of the event loop

	// With a sole core, the turns are followed by pauses that are as long. Whoever has the one turn keeps the count.
	owed time.Duration

	mu           sync.Mutex
	taken        int
	begun, fresh []queuedHandshake // oldest first
}

type queuedHandshake struct {
	turn   wait.Signal
	inVain func() bool // only if it is fresh
}

func newHandshakes(workers func() int) *handshakes {
	return &handshakes{cores: runtime.GOMAXPROCS(0), workers: workers}
}

// take waits for a turn, in one of the two queues.
func (h *handshakes) take(queue *[]queuedHandshake, inVain func() bool) {
	turn := wait.NewSignal()
	h.mu.Lock()
	*queue = append(*queue, queuedHandshake{turn, inVain})
	h.giveTurns()
	h.mu.Unlock()
	<-turn
}

func (h *handshakes) giveTurns() {
	turns := max((h.cores-h.workers())/coresPerHandshake, 1)
	for ; h.taken < turns && len(h.begun)+len(h.fresh) > 0; h.taken++ {
		queue, i := &h.fresh, len(h.fresh)-1
		if len(h.begun) > 0 {
			queue, i = &h.begun, 0
		} else if h.fresh[0].inVain() { // It needs a turn only to end, and must not keep its socket while newer ones pass.
			i = 0
		}
		(*queue)[i].turn.Wake()
		(*queue)[i] = queuedHandshake{}
		if i == 0 {
			*queue = (*queue)[1:]
		} else {
			*queue = (*queue)[:i]
		}
	}
}

// pass gives a turn that has lasted so long to the next in line.
func (h *handshakes) pass(lasted time.Duration) {
	if h.cores == 1 {
		h.owed += lasted
		if h.owed >= shortestPause {
			time.Sleep(min(h.owed, longestPause))
			h.owed = 0
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.taken--
	h.giveTurns()
}

// admit sets up new connections in turns too, until the channel is closed. It is quicker than the
// handshakes, so a crowd waits here and not in the kernel's backlog, which drops those that do not fit.
func (h *handshakes) admit(accepted <-chan net.Conn, setUp func(net.Conn)) {
	for socket := range accepted {
		h.take(&h.begun, nil)
		began := time.Now()
		setUp(socket)
		for range len(accepted) {
			setUp(<-accepted)
		}
		h.pass(time.Since(began))
	}
}

// handshake is one connection's place among the handshakes.
type handshake struct {
	among *handshakes
	begun bool      // it has had input
	since time.Time // when its turn began, or zero if it has none
}

// endTurn does nothing between turns.
func (h *handshake) endTurn() {
	if h.since.IsZero() {
		return
	}
	h.among.pass(time.Since(h.since))
	h.since = time.Time{}
}

// beginTurn comes before TLS is given input. It fails if the work would be in vain.
func (h *handshake) beginTurn(stopping context.Context, clientLeft func() bool) error {
	first := !h.begun
	if h.since.IsZero() {
		if first {
			h.among.take(&h.among.fresh, func() bool { return stopping.Err() != nil || clientLeft() })
		} else {
			h.among.take(&h.among.begun, nil)
		}
		h.begun, h.since = true, time.Now()
	}
	switch {
	case stopping.Err() != nil:
		return errStopping
	case first && clientLeft(): // It has tired of waiting, and is most likely in the queue again.
		return io.EOF
	}
	return nil
}
