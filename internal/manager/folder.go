package manager

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/sys/durable"
)

// folder is a manager's data folder, locked for this process.
type folder struct {
	dir       string
	applied   *os.File // see markApplied; it also bears the lock
	log       summedLog
	snapshots raft.SnapshotStore
	notes     *control.Witness

	uprooted atomic.Pointer[control.Uprooting] // the label's, for those that must not wait for the disk

	mu    sync.Mutex
	label label
}

// label says whose folder this is.
type label struct {
	Format   format.Level `json:"format"`
	Name     string       `json:"name"`
	Managers []string     `json:"managers"`
	// Peers is the --peers of the last start. Uprooted is kept from one with mostly others, until the manager has settled (I8).
	Peers    map[string]string  `json:"peers,omitempty"`
	Uprooted *control.Uprooting `json:"uprooted,omitempty"`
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
	if err := f.loadLabel(label{Format: format.Known.Oldest, Name: roster.self, Managers: roster.names}); err != nil {
		return nil, err
	}
	if err := f.requireFormat(format.Known.Oldest); err != nil {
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
	if err := durable.ReplaceFile(filepath.Join(f.dir, labelFile), durable.Seal(data)); err != nil {
		return err
	}
	f.label = l
	f.uprooted.Store(l.Uprooted)
	return nil
}

// relabel stores what edit makes of the label, if that is another.
func (f *folder) relabel(edit func(*label)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.label
	edit(&next)
	if reflect.DeepEqual(next, f.label) {
		return nil
	}
	return f.saveLabel(next)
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
	next := f.label
	next.Format = level
	return f.saveLabel(next)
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
	if err != nil {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	var got label
	if err := errors.Join(durable.CheckSeal(data), json.Unmarshal(data, &got)); err != nil {
		return f.damaged(fmt.Errorf("%s: %w", labelFile, err))
	}
	if err := format.CheckFolder(dir, got.Format); err != nil {
		return err
	}
	f.label = got
	f.uprooted.Store(got.Uprooted)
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

// hintLine is as long as an earlier release's, which has no checksum, so that either overwrites the other whole.
func hintLine(p notes.LogPosition) string {
	numbers := fmt.Sprint(p.Term, p.Index)
	return fmt.Sprintf("%-41s\n", fmt.Sprintf("%s %08x", numbers, crc32.ChecksumIEEE([]byte(numbers))))
}

const unsummedHint = "%20d %20d\n"

// readHint passes over a damaged one, which could name an entry that never committed.
func (f *folder) readHint() (hint notes.LogPosition, ok bool) {
	line, _ := io.ReadAll(io.NewSectionReader(f.applied, 0, 64))
	fmt.Sscan(string(line), &hint.Term, &hint.Index)
	return hint, string(line) == hintLine(hint) || string(line) == fmt.Sprintf(unsummedHint, hint.Term, hint.Index)
}

// markApplied notes that the log is committed up to here. Raft itself learns
// that only from a leader, and a manager that restarts during an outage should
// still serve the last map. It is only a hint, so it is not synced.
func (f *folder) markApplied(p notes.LogPosition) {
	f.applied.WriteAt([]byte(hintLine(p)), 0)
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
	hint, ok := f.readHint()
	if !ok || f.log.GetLog(hint.Index, &entry) != nil || entry.Term != hint.Term {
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
