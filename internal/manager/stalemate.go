package manager

import (
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// stalemateAfter is how long a leader with a quick disk, in one region, may commit nothing while entries wait.
	stalemateAfter = 4 * time.Second
	// writesPerCommit are synced in a row: the entry and a note, at the leader and then at a follower.
	writesPerCommit = 4
	// The wait is counted in looks, so a pause of the process adds nothing to it.
	stalemateLook = 250 * time.Millisecond
	// standAsideFor outlasts the followers' longest wait for a leader.
	standAsideFor = 3*longestFollowerWait + raftTimer
)

var errStandsAside = errors.New("this manager could commit nothing, and leaves the lead to the others")

// stalemate has a leader give way if its heartbeats are answered but its entries do not commit (M7). Raft would let it lead for good.
type stalemate struct {
	mu         sync.Mutex
	answeredAt map[raft.ServerID]time.Time
	asideUntil time.Time
}

func (s *stalemate) answered(follower raft.ServerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.answeredAt == nil {
		s.answeredAt = map[raft.ServerID]time.Time{}
	}
	s.answeredAt[follower] = time.Now()
}

// standAside refuses unless the followers that still answer are a majority of the managers. Fewer could elect nobody else.
func (s *stalemate) standAside(managers int, span time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	answering := 0
	for _, at := range s.answeredAt {
		if time.Since(at) < longestFollowerWait {
			answering++
		}
	}
	if 2*answering <= managers {
		return false
	}
	s.asideUntil = time.Now().Add(span)
	return true
}

// standsAside reports whether this manager is to send no heartbeat, and ask for no vote.
func (s *stalemate) standsAside() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.asideUntil)
}

func (g *gate) watchCommits() {
	m := g.manager
	var stuckAt uint64
	var stuckFor time.Duration
	for wait.Sleep(g.ctx, stalemateLook) {
		r := m.raft.Load()
		if r == nil || r.State() != raft.Leader {
			stuckFor = 0
			continue
		}
		if committed := r.CommitIndex(); committed != stuckAt || committed >= r.LastIndex() {
			stuckAt, stuckFor = committed, 0
			continue
		}
		stuckFor += stalemateLook
		if stuckFor > m.timers.commitWithin() && g.stalemate.standAside(len(m.Peers), standAsideFor+m.timing().Election()) {
			m.Logger.Warn("giving up the lead: the other managers answer, but nothing commits; check their disks, and this machine's MTU and firewall", "waited", stuckFor)
			stuckFor = 0
		}
	}
}

// commitWithin stretches stalemateAfter to suit the disk and the distance.
func (t *timers) commitWithin() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return stalemateAfter + writesPerCommit*t.slowest + t.timing.Commit()
}
