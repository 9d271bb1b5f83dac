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
	// coresPerHandshake is how many cores the process must have for each handshake that computes.
	coresPerHandshake = 4
	// acceptedPerTurn new connections take about as long to set up as one handshake does.
	acceptedPerTurn = 8
	// Go's timers cannot keep a pause under shortestPause. A turn of over longestPause was held up by something else.
	shortestPause, longestPause = time.Millisecond, 10 * time.Millisecond
)

// handshakes rations the CPU that TLS handshakes take, so that a crowd of new clients delays only its own members.
//
// A handshake has a turn while it computes, and none while it waits for its client, so a silent client holds up nobody.
// One that has begun goes before those that have not. Clients thus get in one after another, and not all at the end.
type handshakes struct {
	// With a sole core, the turns are followed by pauses that are as long. Whoever has the one turn keeps the count.
	soleCore bool
	owed     time.Duration

	mu           sync.Mutex
	free         int
	begun, fresh []wait.Signal // those that wait, oldest first
}

func newHandshakes() *handshakes {
	cores := runtime.GOMAXPROCS(0)
	return &handshakes{free: max(cores/coresPerHandshake, 1), soleCore: cores == 1}
}

// take waits for a turn.
func (h *handshakes) take(begun bool) {
	h.mu.Lock()
	if h.free > 0 {
		h.free--
		h.mu.Unlock()
		return
	}
	turn := wait.NewSignal()
	if begun {
		h.begun = append(h.begun, turn)
	} else {
		h.fresh = append(h.fresh, turn)
	}
	h.mu.Unlock()
	<-turn
}

// pass gives a turn that has lasted so long to the next in line.
func (h *handshakes) pass(lasted time.Duration) {
	if h.soleCore {
		h.owed += lasted
		if h.owed >= shortestPause {
			time.Sleep(min(h.owed, longestPause))
			h.owed = 0
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	queue := &h.begun
	if len(*queue) == 0 {
		queue = &h.fresh
	}
	if len(*queue) == 0 {
		h.free++
		return
	}
	(*queue)[0].Wake()
	*queue = (*queue)[1:]
}

// admit sets up new connections in turns too, until the channel is closed. It is quicker than the
// handshakes, so a crowd waits here and not in the kernel's backlog, which drops those that do not fit.
func (h *handshakes) admit(accepted <-chan net.Conn, setUp func(net.Conn)) {
	for socket := range accepted {
		h.take(true)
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
		h.among.take(h.begun)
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
