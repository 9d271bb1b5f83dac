package manager

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// raftTimer is what a follower waits for its leader, at least; at most it is three
	// times that. A leader waits as long for its followers, and a candidate for votes.
	raftTimer = 500 * time.Millisecond
	// A leader sends a heartbeat every tenth or fifth of the followers' wait, but the
	// library cannot change how long it waits for their answers.
	longestFollowerWait  = 3 * raftTimer
	longestCandidateWait = 10 * raftTimer

	// An election is five synced writes in a row: the candidate's term and its note,
	// then the voter's term and the two halves of its vote. Notes may queue, too.
	writesPerElection = 8
	// A slow write is forgotten at the first one that comes this much later.
	rememberSlowWrite = 30 * time.Second
)

// timers stretches Raft's waits to suit the disk and the distance. A candidate that gives up
// before its votes are synced starts another term, which costs as many syncs
// again, so with fixed timers a slow disk elects nobody.
type timers struct {
	mu      sync.Mutex
	slowest time.Duration
	at      time.Time
	timing  view.Timing
	raft    *raft.Raft // nil until it has started
}

// wrote is told of each synced write of Raft's.
func (t *timers) wrote(began, ended time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if took := ended.Sub(began); took > t.slowest || ended.Sub(t.at) > rememberSlowWrite {
		t.slowest, t.at = took, ended
		t.apply()
	}
}

// measured is told of each state's Timing.
func (t *timers) measured(timing view.Timing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if timing.Distance != t.timing.Distance {
		t.timing = timing
		t.apply()
	}
}

// timing returns the cluster's waits. Until there is a cluster to measure them, a manager that names a region takes the others to be far away.
func (m *manager) timing() view.Timing {
	if s := m.machine.state().Plan; s.Initialized() || m.Region == "" {
		return s.Settings.Timing()
	}
	return view.Unmeasured
}

func (t *timers) govern(r *raft.Raft) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.raft = r
	t.apply()
}

// watchLeader has a distant follower stand as soon as its wait is over, until ctx ends. The library looks only at random times,
// up to two waits apart, to keep candidates from meeting. Between regions, candidacy does that.
func (t *timers) watchLeader(ctx context.Context) {
	for wait.Sleep(ctx, t.checkLeader()) {
	}
}

// checkLeader returns how soon to check again.
func (t *timers) checkLeader() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	config, heard := t.raft.ReloadableConfig(), t.raft.LastContact()
	if !t.timing.Distant() || heard.IsZero() || t.raft.State() != raft.Follower {
		return raftTimer
	}
	if left := config.HeartbeatTimeout - time.Since(heard); left > 0 {
		return left
	}
	// The library looks at once when its wait is shortened.
	config.HeartbeatTimeout++
	_ = t.raft.ReloadConfig(config)
	t.apply()
	return raftTimer
}

func (t *timers) waits() (follower, candidate time.Duration) {
	election := max(raftTimer, writesPerElection*t.slowest)
	return min(election, longestFollowerWait), min(election, longestCandidateWait) + t.timing.Election()
}

func (t *timers) apply() {
	if t.raft != nil {
		config := t.raft.ReloadableConfig()
		config.HeartbeatTimeout, config.ElectionTimeout = t.waits()
		_ = t.raft.ReloadConfig(config) // It refuses only waits that are out of order.
	}
}
