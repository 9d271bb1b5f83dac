package manager

import (
	"context"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/sys/origin"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// This file is M11. All managers together can release a bar with no witness (V7), but all of them may have been put back to an
// earlier time. So a manager is unsure, and releases no bar, unless its folder has stayed in place since it was last sure.
// If several run on other files than their own, the leader also holds views back.

// vouchForFolder makes the manager sure at once if the folder is as its last sure process left it.
// It returns the folder's stamp, which is zero if there is none.
func (m *manager) vouchForFolder() origin.Stamp {
	stamp, err := stampFolder(m.Dir, origin.Of)
	var last *folderRecord
	if err == nil {
		var damage error
		if last, damage = origin.Recall[folderRecord](m.Dir); damage != nil {
			m.Logger.Warn("cannot read where this folder was last used, so it counts as a copy", "error", damage)
			last = &folderRecord{Copied: true}
			m.noteReplicator.recorder.keep(*last)
		}
	}
	switch {
	case err != nil:
		m.Logger.Warn("cannot tell whether this folder has stayed in place", "error", err)
	case last == nil && m.folder.isNew():
		last = new(folderRecord)
		m.noteReplicator.recorder.keep(*last) // It must not pass for its own once it has caught up from a copy.
	case last != nil && !last.Copied && filesOf(last, stamp) == control.CopiedFiles:
		m.noteReplicator.recorder.keep(folderRecord{Copied: true}) // A new mount would hide a copy that was written over the folder.
	}
	m.noteReplicator.setFiles(filesOf(last, stamp))
	m.arbiter.Unsure.Store(last == nil || *last != folderRecord{Stamp: stamp})
	return stamp
}

func filesOf(last *folderRecord, now origin.Stamp) control.Files {
	switch {
	case last == nil: // It was deleted in doubt, or the folder is of format 9, which nothing tells from a copy.
		return control.CopiedFiles
	case now.SameFiles(last.Stamp):
		return control.OwnFiles
	case last.Stamp == origin.Stamp{} && !last.Copied:
		return control.NewFiles
	}
	return control.CopiedFiles
}

func (f *folder) isNew() bool {
	last, err := f.log.LastIndex()
	snapshots, listErr := f.snapshots.List() // A snapshot from the leader may be all that it holds.
	return err == nil && listErr == nil && last == 0 && len(snapshots) == 0
}

// stampFolder includes the log, since a restore may replace only the files that have changed.
func stampFolder(dir string, of func(string) (origin.Stamp, error)) (origin.Stamp, error) {
	stamp, err := of(dir)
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
			m.Logger.Warn("this manager cannot tell that its disk is not an old one; until enough nodes have reported " +
				"to a leader or been declared lost, it helps no minority to take a chain over")
		}
	})
	defer reminder.Stop()
	for !m.noteReplicator.mostAreSure() && !m.leaderVouches(ctx) {
		if !wait.Sleep(ctx, noteRetry) {
			return
		}
	}
	m.noteReplicator.endDoubt(stamp)
}

func (n *noteReplicator) endDoubt(stamp origin.Stamp) {
	n.setFiles(control.OwnFiles) // From here on, hearOfFolder leaves the record alone.
	n.recorder.keep(folderRecord{Stamp: stamp})
	n.unsure.Store(false)
}

// watchAnchor keeps a sure manager's record up to date. A chown or a hard link changes the anchor just as a copy does.
func (m *manager) watchAnchor(ctx context.Context, recorded origin.Stamp) {
	for wait.Sleep(ctx, time.Second) && !m.arbiter.Unsure.Load() {
		stamp, err := stampFolder(m.Dir, origin.Again)
		if err != nil || stamp == recorded || stamp.File != recorded.File {
			continue
		}
		recorded = stamp
		m.noteReplicator.recorder.keep(folderRecord{Stamp: stamp, Touched: true})
	}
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

func (n *noteReplicator) setFiles(files control.Files) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.files = files
}

// hearOfFolder notes what another manager says of its folder. A new folder that meets a copy counts as one
// until it is vouched for, since it may outlive the copy that has filled it.
func (n *noteReplicator) hearOfFolder(request control.NoteRequest) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	mayBeLeftBehind := request.Files == control.OwnFiles && request.OnlyReads() // Its floor has yet to tell.
	if a := n.managers[request.Manager]; a != nil && !mayBeLeftBehind {
		a.sure, a.files = a.sure || !request.Unsure, &request.Files
	}
	if n.files == control.NewFiles && request.Files == control.CopiedFiles {
		if err := n.recorder.keep(folderRecord{Copied: true}); err != nil {
			return err
		}
		n.files = control.CopiedFiles
	}
	return nil
}

// numberFolder stores the note's NextEpoch before it is sent. Every run raises that number, so a higher one in the floor
// shows that this manager has since run on another folder. This one then counts as a copy. The caller holds the lock.
func (n *noteReplicator) numberFolder() {
	floor, known := n.keeper.Floor()
	next := n.keeper.Note().NextEpoch
	if !known || next <= n.number {
		return
	}
	superseded, firstTry := floor.NextEpoch > n.number, n.unstored == 0
	if superseded && firstTry && n.files == control.OwnFiles {
		n.logger.Warn("this manager has run on another folder since it last used this one", "folder", n.recorder.dir)
		n.files = control.CopiedFiles
		n.unsure.Store(true)
		n.recorder.keep(folderRecord{Copied: true})
	}
	err := n.recorder.flush() // Once the number is stored, only the record tells.
	if err == nil {
		_, err = n.held.Hold(control.NoteRequest{Manager: n.roster.self, Note: notes.Note{NextEpoch: next}})
	}
	if err == nil {
		n.number = next
	} else if n.unstored != next {
		n.unstored = next
		n.logger.Warn("cannot store this run's number; still trying, or the next will take its folder for a copy", "error", err)
	}
}

// replaced counts this manager and all that have called it. Each calls every other before it first votes (M3).
func (n *noteReplicator) replaced() plan.Replaced {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := []control.Files{n.files}
	for _, a := range n.managers {
		if a.files != nil {
			all = append(all, *a.files)
		}
	}
	return replacedAmong(all)
}

func replacedAmong(managers []control.Files) plan.Replaced {
	on := map[control.Files]int{}
	for _, files := range managers {
		on[files]++
	}
	switch {
	case on[control.NewFiles] == len(managers): // They have all that they know from `picket init`, or from a rebuild.
		return plan.FewReplaced
	case on[control.OwnFiles] == 0:
		return plan.AllReplaced
	case len(managers)-on[control.OwnFiles] > 1:
		return plan.SeveralReplaced
	}
	return plan.FewReplaced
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
