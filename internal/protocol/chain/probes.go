package chain

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Asks and grants are small, and have a connection of their own, so a mate can answer them all while no entry reaches it.
// A member whose chain has stopped committing therefore sends each mate a probe, which needs packets as large as entries do (M10).

const (
	// probeAfter beats with entries waiting and none committed, a member has its links probed.
	probeAfter = 4
	// A link is jammed once no probe has passed for jammedAfter, or for a lease if that is longer. Queues do not shrink with the lease.
	jammedAfter = 3 * time.Second
	// probeBytes is more than a jumbo frame holds.
	probeBytes = 10 << 10
)

// ballast makes a probe large. Its receiver ignores it.
var ballast = func() []kv.Entry {
	var effects kv.Batch
	effects.Add(kv.Op{Kind: kv.Put, Key: []byte{kv.SpaceData}, Value: make([]byte, probeBytes)})
	return []kv.Entry{{Position: view.Position{Seq: 1}, Effects: effects}}
}()

// IsProbe reports whether the message is a probe, which is a PairAsk for a promise of no length.
func (m *Message) IsProbe() bool { return m.Kind == PairAsk && m.Lease == 0 }

// stall counts the beats for which a member's commit point has stood still below the end of its log.
type stall struct {
	at    view.Seq
	beats int
}

// watchCommits follows each beat. It leaves out the waits that have another explanation.
func (r *Replica) watchCommits() {
	waits := r.isMember() && r.log.committed < r.log.last().Seq && r.hasLease() && !r.boundByPromise()
	if !waits || r.log.committed != r.stall.at {
		r.stall = stall{at: r.log.committed}
		return
	}
	if r.stall.beats++; r.stall.beats%probeAfter == 0 {
		for i := range r.mates {
			r.pairs.probe(r.mates[i].Node)
		}
	}
}

// probedLink is the way to a node that has yet to answer a probe.
type probedLink struct {
	node string
	// heard says that the node has asked or answered since the last beat. Only such beats
	// count as waited, so one that was dead or cut off has nothing held against it when it returns.
	heard  bool
	waited Time
}

func (p *Pairs) probe(node string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.ContainsFunc(p.probed, func(l probedLink) bool { return l.node == node }) {
		p.probed = append(p.probed, probedLink{node: node})
	}
}

func (p *Pairs) sendProbes() {
	for i := range p.probed {
		if l := &p.probed[i]; l.heard {
			l.heard, l.waited = false, l.waited+p.lease/beatsPerLease
			p.host.Send(l.node, Message{Kind: PairAsk, From: p.process, Entries: ballast})
		}
	}
}

func (p *Pairs) onProbePassed(node string) {
	p.probed = slices.DeleteFunc(p.probed, func(l probedLink) bool { return l.node == node })
}

// hear notes an ask or an answer from a node, and reports whether the link to it is jammed. It stays so until a probe passes.
func (p *Pairs) hear(node string) (jammed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hearLocked(node)
}

func (p *Pairs) hearLocked(node string) (jammed bool) {
	for i := range p.probed {
		if l := &p.probed[i]; l.node == node {
			l.heard = true
			return l.waited > max(jammedAfter, p.lease)
		}
	}
	return false
}
