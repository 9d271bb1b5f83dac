package pipeline

import (
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/lane"
)

// Any member can answer a read. So one that would need this node's disk is passed to another member, in two cases:
//
//   - It is for a player who is new to this member, and the client may spread a login's reads over all of them.
//     Each would fetch the player. So they leave that to the head, which needs the player for writes anyway.
//   - This node's disk is slow, and the other member has not been.
//
// A read is passed once, and only by its client's own node, so there is no loop. It starts again on the new route,
// with the reads behind it in its lane, which keeps their order. If it fails there, it is served here after all.
// journal/cold-players.md has the figures.
const (
	// slowRead is far more than a sound disk takes, or a sound mate.
	slowRead = 20 * time.Millisecond
	// maxPasses to one mate may be under way.
	maxPasses = 512
	// A slow source gets no reads to show that it has recovered. So it is believed slow for only so many times
	// as long as its reads took, and at most for maxAvoided.
	avoidedFor = 40
	maxAvoided = 10 * time.Second
)

// promptness is how long a source of reads has been taking: this node's disk, or a mate.
type promptness struct {
	mu       sync.Mutex
	underWay int
	movedAt  time.Duration // when a read last ended, or began with none under way
	average  time.Duration // a moving one

	// Reads that memory serves are quick even on a slow disk, so what a slow one took stands for a while.
	slow, slowUntil time.Duration
}

func (s *promptness) begin(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.underWay == 0 {
		s.movedAt = now
	}
	s.underWay++
}

func (s *promptness) end(now, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay--
	s.average += (took - s.average) / 4
	if s.movedAt = now; took > slowRead && s.average > slowRead {
		s.slow, s.slowUntil = took, max(s.slowUntil, now+min(avoidedFor*took, maxAvoided))
	}
}

// expected returns what a read is likely to take if that is long, and how many are under way.
func (s *promptness) expected(now time.Duration) (takes time.Duration, underWay int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now < s.slowUntil {
		takes = s.slow
	}
	if s.underWay > 0 {
		takes = max(takes, now-s.movedAt)
	}
	return takes, s.underWay
}

// pass is what a lane knows of the reads that it passed last.
type pass struct {
	to      string
	arrived time.Duration // It covers the reads that had arrived by then.
	failed  bool

	mate   *promptness // until the first of them has been answered
	sentAt time.Duration
}

func (s *pass) covers(c *call) bool { return s.to != "" && c.arrived <= s.arrived }

// leads reports whether a read is to go to the mate.
func (s *pass) leads(c *call) bool { return s.covers(c) && !s.failed }

// passOn is for the first read of a lane, which needs the disk. It reports whether that is to start again at a mate.
func (p *Pipeline) passOn(c *call) bool {
	l := c.lane
	if p.conn.FromNode || c.options.Direct || l.pass.covers(c) || l.retries > 0 || l.troubledSince != never {
		return false
	}
	node, mate := p.mateFor(c)
	if mate == nil {
		return false
	}
	mate.begin(p.now)
	p.misses.note(p.number)
	l.pass = pass{to: node, arrived: p.arrived, mate: mate, sentAt: p.now}
	l.Report(&c.Call, lane.Outcome{State: lane.Again})
	return true
}

// mayPassNewcomer reports whether a read would be left to the head, if its player were new to this member.
func (p *Pipeline) mayPassNewcomer(id view.ChainID) bool {
	switch {
	case p.conn.FromNode:
		return false
	case p.conn.PicksNodes(): // Such a client keeps a player's reads to one member by itself.
		return false
	}
	members := p.node.View(id).Members
	return len(members) > 0 && members[0].Node != p.node.Name
}

// mateFor returns the member that should serve a read in place of this node's disk, if any.
func (p *Pipeline) mateFor(c *call) (string, *promptness) {
	disk := p.shared.disk
	own, _ := disk.promptness.expected(p.now)
	slow := own > slowRead
	if !slow && !(p.mayPassNewcomer(c.lane.chain) && c.replica.IsNewcomer(c.Keys())) {
		return "", nil
	}
	members := p.node.View(c.lane.chain).Members
	tolerated := own / 2
	if !slow { // In a crowd the head has a queue too, and to fetch the player here as well would only add to the work.
		tolerated = slowRead + 2*disk.forMisses.backlog(p.now)
	}
	nodes := p.node.Map().Nodes
	for _, member := range members {
		if member.Node == p.node.Name && !slow {
			break // It is the first of its region.
		} else if member.Node == p.node.Name || nodes[member.Node].Region != nodes[p.node.Name].Region {
			continue
		}
		mate := disk.mate(member.Node)
		takes, underWay := mate.expected(p.now)
		if takes <= tolerated && underWay < maxPasses && p.shared.links.Answers(forward.Key{Node: member.Node, Protocol: c.options.Protocol}) {
			return member.Node, mate
		}
	}
	return "", nil
}

// passFailed takes each report on a call, and says whether that is a passed read which must now be served here.
func (p *Pipeline) passFailed(c *call) bool {
	l := c.lane
	if !l.pass.covers(c) || c.Way() != lane.Read || l.Route() == nil || l.Route().Node != l.pass.to {
		return false
	}
	failed := c.outcome.Err != nil && !c.pieces.begun
	l.pass.failed = l.pass.failed || failed
	l.pass.end(p.now)
	return failed
}

// end tells the mate's promptness what became of the pass, unless it knows.
func (s *pass) end(now time.Duration) {
	if s.mate == nil {
		return
	}
	took := now - s.sentAt
	if s.failed {
		took = max(took, 10*slowRead)
	}
	s.mate.end(now, took)
	s.mate = nil
}
