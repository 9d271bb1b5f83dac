package manager

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/durable"
	"github.com/tallow-arcade/picket/internal/format"
	"github.com/tallow-arcade/picket/internal/notes"
)

// folder is a manager's data folder, locked for this process.
type folder struct {
	dir       string
	applied   *os.File // see markApplied; it also bears the lock
	log       summedLog
	snapshots raft.SnapshotStore
	notes     *control.Witness

	mu    sync.Mutex
	label label
}

// label says whose folder this is.
type label struct {
	Format   format.Level `json:"format"`
	Name     string       `json:"name"`
	Managers []string     `json:"managers"`
}

func openFolder(dir string, roster *roster, logger *slog.Logger) (_ *folder, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f := &folder{dir: dir}
	if f.applied, err = os.OpenFile(filepath.Join(dir, "applied"), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			f.applied.Close()
		}
	}()
	if err := syscall.Flock(int(f.applied.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, fmt.Errorf("%s is in use by another manager (%w); stop that one, or choose another --dir", dir, err)
	}
	if err := f.loadLabel(label{format.Known.Oldest, roster.self, roster.names}); err != nil {
		return nil, err
	}
	if f.notes, err = control.OpenWitness(dir); err != nil {
		return nil, err
	}
	if f.snapshots, err = raft.NewFileSnapshotStoreWithLogger(dir, 2, raftLogger(logger)); err != nil {
		return nil, err
	}
	if f.log, err = openSummedLog(filepath.Join(dir, "raft.db")); err != nil {
		return nil, f.damaged(err)
	}
	return f, nil
}

const labelFile = "manager.json"

func (f *folder) saveLabel(l label) error {
	data, _ := json.Marshal(l)
	if err := durable.ReplaceFile(filepath.Join(f.dir, labelFile), data); err != nil {
		return err
	}
	f.label = l
	return nil
}

// requireFormat marks the folder, so that no release which does not know the level starts on it (U2).
func (f *folder) requireFormat(level format.Level) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if level <= f.label.Format {
		return nil
	}
	if err := format.Known.Check("the cluster", level); err != nil {
		return err
	}
	return f.saveLabel(label{level, f.label.Name, f.label.Managers})
}

func (f *folder) formats() format.Range {
	f.mu.Lock()
	defer f.mu.Unlock()
	return format.Known.From(f.label.Format)
}

// loadLabel gives a new folder this label, and refuses one that is not this manager's to use.
func (f *folder) loadLabel(want label) error {
	dir, path := f.dir, filepath.Join(f.dir, labelFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f.saveLabel(want)
	}
	var got label
	if err == nil {
		err = json.Unmarshal(data, &got)
	}
	if err != nil {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	if err := format.Known.Check(dir, got.Format); err != nil {
		return err
	}
	f.label = got
	switch {
	case got.Name != want.Name:
		return fmt.Errorf("%s belongs to manager %s, not %s; nothing was changed; correct --name or --dir", dir, got.Name, want.Name)
	case !slices.Equal(got.Managers, want.Managers):
		return fmt.Errorf("%s belongs to the managers %s, but --peers lists %s; nothing was changed; "+
			"managers keep their names, and `picket manager replace` moves one to a new address",
			dir, strings.Join(got.Managers, ","), strings.Join(want.Managers, ","))
	}
	return nil
}

func (f *folder) damaged(err error) error {
	return fmt.Errorf("%s is damaged: %w; if the other managers run, empty it and start again: they have all that it held", f.dir, err)
}

func (f *folder) close() {
	f.log.Close()
	f.applied.Close()
}

const appliedFormat = "%20d %20d\n"

// markApplied notes that the log is committed up to here. Raft itself learns
// that only from a leader, and a manager that restarts during an outage should
// still serve the last map. It is only a hint, so it is not synced.
func (f *folder) markApplied(p notes.LogPosition) {
	f.applied.WriteAt(fmt.Appendf(nil, appliedFormat, p.Term, p.Index), 0)
}

// replay gives the machine all that this disk knows to be committed.
func (f *folder) replay(m *machine) error {
	snapshots, err := f.snapshots.List()
	if err != nil {
		return f.damaged(err)
	}
	var entry raft.Log
	next := uint64(1)
	if len(snapshots) > 0 {
		_, contents, err := f.snapshots.Open(snapshots[0].ID)
		if err == nil {
			err = m.Restore(contents)
		}
		if err != nil {
			return f.damaged(err)
		}
		next = snapshots[0].Index + 1
	}
	var hint notes.LogPosition
	if _, err := fmt.Fscan(f.applied, &hint.Term, &hint.Index); err != nil ||
		f.log.GetLog(hint.Index, &entry) != nil || entry.Term != hint.Term {
		return nil
	}
	for ; next <= hint.Index; next++ {
		var entry raft.Log
		if err := f.log.GetLog(next, &entry); err != nil {
			return f.damaged(err)
		}
		if entry.Type == raft.LogCommand {
			m.Apply(&entry)
		}
	}
	return nil
}
