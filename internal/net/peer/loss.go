package peer

import (
	"net"
	"slices"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// A link is lossy if, of its last lossWindow samples, it has lost one packet in lossyOneIn, and some in at
// least lossySamples of them. The second condition tells lasting loss from a moment's outage. Even
// an idle link sends 16 lease messages in a sample, so a loss of 5% shows within the window.
const (
	lossWindow   = 8
	lossySamples = 3
	lossyOneIn   = 50
	// A link is dropping packets if it has lost as large a share in its last few samples, however briefly.
	droppingSamples = 2
)

// LossMeter finds the links that lose packets (M6). It is not safe for concurrent use. The zero value is ready.
type LossMeter struct {
	counted map[net.Conn]transport.Segments // at the last sample
	windows map[string]*[lossWindow]Packets // by node
	samples int
}

// Packets is one sample of a link. It is signed, since a retransmission may be counted in one, and turn out to be needless in the next.
type Packets struct{ Sent, Lost int32 }

// Sample is called once a lease. It returns the nodes to which the mesh's packets are being lost, sorted.
func (l *LossMeter) Sample(m *Mesh) (lossy []string) {
	counted, latest := map[net.Conn]transport.Segments{}, map[string]Packets{}
	for node, to := range *m.peers.Load() {
		for _, conn := range []net.Conn{to.leases.connection(), to.rest.connection()} {
			if now, ok := transport.SegmentsOf(conn); ok {
				before, s := l.counted[conn], latest[node]
				counted[conn] = now
				latest[node] = Packets{s.Sent + int32(now.Sent-before.Sent), s.Lost + int32(now.Lost-before.Lost)}
			}
		}
	}
	l.counted = counted
	return l.Record(latest)
}

// Record is Sample for a caller that has counted the packets itself, by node.
func (l *LossMeter) Record(latest map[string]Packets) (lossy []string) {
	if l.windows == nil {
		l.windows = map[string]*[lossWindow]Packets{}
	}
	for node := range latest {
		if l.windows[node] == nil {
			l.windows[node] = new([lossWindow]Packets)
		}
	}
	l.samples++
	for node, window := range l.windows {
		window[l.samples%lossWindow] = latest[node]
		var sent, lost, withLoss int
		for _, s := range window {
			sent, lost = sent+int(s.Sent), lost+int(s.Lost)
			if s.Lost > 0 {
				withLoss++
			}
		}
		if sent == 0 {
			delete(l.windows, node)
		} else if withLoss >= lossySamples && lost*lossyOneIn >= sent {
			lossy = append(lossy, node)
		}
	}
	slices.Sort(lossy)
	return lossy
}

// Dropping returns the nodes to which packets have just been lost, sorted. It shows a loss two samples before that counts as lasting.
func (l *LossMeter) Dropping() (nodes []string) {
	for node, window := range l.windows {
		var sent, lost int
		for age := range droppingSamples {
			s := window[(l.samples+lossWindow-age)%lossWindow]
			sent, lost = sent+int(s.Sent), lost+int(s.Lost)
		}
		if lost > 0 && lost*lossyOneIn >= sent {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}
