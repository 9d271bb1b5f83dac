package peer

import (
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// nudgeAfter outlasts a round trip within a region, and the gap between a busy link's writes.
const nudgeAfter = 6 * time.Millisecond

// nudger is for kernels that wait 200 ms before they send a lost last packet again, whatever a socket asks for.
// It follows a write that stays unacknowledged with an empty frame. That one's arrival shows TCP the gap at once.
type nudger struct {
	socket transport.Retransmitter // nil if the link needs no nudges
	timer  *time.Timer
}

// attach and wrote are called with the link's writing held.
func (n *nudger) attach(l *link, socket net.Conn) {
	n.socket, _ = socket.(transport.Retransmitter)
	if n.socket == nil || n.socket.RetransmitsSoon() || !l.carriesData {
		n.socket = nil
	} else if n.timer == nil {
		n.timer = time.AfterFunc(time.Hour, l.nudge)
		n.timer.Stop()
	}
}

func (n *nudger) wrote(bytes int) {
	if n.socket != nil && bytes > emptyFrameBytes { // A nudge is not followed by another.
		n.timer.Reset(nudgeAfter)
	}
}

const emptyFrameBytes = frameHeader + 1

func (l *link) nudge() {
	if !l.writing.TryLock() { // More is being written, which does as well.
		return
	}
	socket := l.nudger.socket
	l.writing.Unlock()
	if socket == nil || !socket.AwaitsAck() {
		return
	}
	l.mu.Lock()
	if len(l.queue.bytes) == 0 {
		l.queue.added(l.queue.openFrame())
	}
	l.mu.Unlock()
	l.flush()
}
