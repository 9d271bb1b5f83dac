package manager

import (
	"context"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/origin"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

// This file is M11. All managers together can release a bar with no witness (V7), but all of them may have been put back to an
// earlier time. So a manager is unsure, and releases no bar, unless its folder has stayed in place since it was last sure.

// vouchForFolder makes the manager sure at once if the folder is as its last sure process left it.
// It returns the folder's stamp, which is zero if there is none.
func (m *manager) vouchForFolder() origin.Stamp {
	stamp, err := stampFolder(m.Dir)
	var last *origin.Stamp
	if err == nil {
		last, err = origin.Recall[origin.Stamp](m.Dir)
	}
	if err != nil {
		m.Logger.Warn("cannot tell whether this folder has stayed in place", "error", err)
	}
	m.arbiter.Unsure.Store(last == nil || *last != stamp)
	return stamp
}

// stampFolder includes the log, since a restore may replace only the files that have changed.
func stampFolder(dir string) (origin.Stamp, error) {
	stamp, err := origin.Of(dir)
	if err != nil {
		return origin.Stamp{}, err
	}
	log, err := origin.OfFile(filepath.Join(dir, "raft.db"))
	if err != nil {
		return origin.Stamp{}, err
	}
	stamp.File += " " + log
	return stamp, nil
}

// awaitVouching makes the manager sure once most managers are, or once the nodes have borne the leader's state out.
func (m *manager) awaitVouching(ctx context.Context, stamp origin.Stamp) {
	if !m.arbiter.Unsure.Load() {
		return
	}
	reminder := time.AfterFunc(10*time.Second, func() {
		if m.machine.state().Plan.Initialized() {
			m.Logger.Warn("this manager cannot tell that its disk is not an old one; until half of the witnesses have reported " +
				"to a leader or been declared lost, it helps no minority to take a chain over")
		}
	})
	defer reminder.Stop()
	for !m.noteReplicator.mostAreSure() && !m.leaderVouches(ctx) {
		if !wait.Sleep(ctx, noteRetry) {
			return
		}
	}
	if err := origin.Keep(m.Dir, stamp); err != nil {
		m.Logger.Warn("cannot store that this folder is current", "error", err)
	}
	m.arbiter.Unsure.Store(false)
}

func (m *manager) leaderVouches(ctx context.Context) bool {
	_, leader := m.raft.Load().LeaderWithID()
	if leader == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*m.timing().Dial(noteTimeout)) // The leader asks its majority first.
	defer cancel()
	request := control.BriefingRequest{From: view.Arbiter{Name: m.Name, Manager: true}, Knows: m.machine.state().Plan.History(), Unsure: true}
	return m.client.Call(ctx, m.roster.addr(string(leader)), control.BriefingPath, request, &struct{}{}) == nil
}

// hearSure notes that another manager is sure.
func (n *noteReplicator) hearSure(manager string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if a := n.managers[manager]; a != nil {
		a.sure = true
	}
}

// mostAreSure reports whether the others that are sure are a majority of all. One of them then has each committed change.
func (n *noteReplicator) mostAreSure() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	sure := 0
	for _, a := range n.managers {
		if a.sure {
			sure++
		}
	}
	return sure > len(n.roster.names)/2
}
