package manager

import (
	"context"
	"maps"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// The library commits nothing during a hand-over, and does not end one that waits for a follower.
// So none may begin that would have to send entries, or wait long for an answer.

// heldLog is the last entry that a follower has said it holds, and when. A leader asks several times a second.
type heldLog struct {
	index uint64
	at    time.Time
}

// watchReach hands the lead over if this manager is cut off from nodes that another is not (M7).
func (m *manager) watchReach(ctx context.Context, r *raft.Raft) {
	var handover plan.Handover
	for wait.Sleep(ctx, managerRefresh) {
		var to string
		ours, theirs := m.hub.Connected(), m.noteReplicator.nodesOfOthers()
		maps.DeleteFunc(theirs, func(name string, _ int) bool { return time.Since(m.logHeldBy(name).at) > raftTimeout })
		m.observer.look(func(s *state, v sight) { to = handover.To(s.Plan, v.seen, ours, theirs, v.now) })
		if to == "" {
			continue
		}
		m.deciding.Lock() // The log stands still.
		if m.awaitWholeLog(ctx, r, to) {
			m.Logger.Warn("handing the lead to a manager that reaches more nodes", "manager", to, "its_nodes", theirs[to], "our_nodes", ours)
			await(ctx, r.LeadershipTransferToServer(raft.ServerID(to), raft.ServerAddress(to)))
		}
		m.deciding.Unlock()
		handover = plan.Handover{} // If that failed, wait as long before the next try.
	}
}

func (m *manager) logHeldBy(follower string) heldLog {
	stored, _ := m.majority.logsHeld.Load(raft.ServerID(follower))
	held, _ := stored.(heldLog)
	return held
}

// awaitWholeLog gives a follower the time of one commit to hold every entry, and reports whether it does.
func (m *manager) awaitWholeLog(ctx context.Context, r *raft.Raft, follower string) bool {
	ctx, cancel := context.WithTimeout(ctx, raftTimer+m.timing().Commit())
	defer cancel()
	for m.logHeldBy(follower).index < r.LastIndex() {
		if !wait.Sleep(ctx, planGap) {
			return false
		}
	}
	return true
}

// TimeoutNow reports only a failure that comes at once. The call goes on without the library.
func (g *gate) TimeoutNow(id raft.ServerID, to raft.ServerAddress, request *raft.TimeoutNowRequest, _ *raft.TimeoutNowResponse) error {
	outcome := make(chan error, 1)
	go func() {
		outcome <- g.attempt(request, func() error { return g.NetworkTransport.TimeoutNow(id, to, request, new(raft.TimeoutNowResponse)) })
	}()
	select {
	case err := <-outcome:
		return err
	case <-time.After(raftTimer):
		return nil
	}
}
