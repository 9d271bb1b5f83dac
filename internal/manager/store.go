package manager

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"github.com/tallow-arcade/picket/internal/protocol/notes"
)

// termKey is where the Raft library keeps its term.
var termKey = []byte("CurrentTerm")

// notedStore tells the note replicator of each term and entry that Raft has stored (M3),
// and timers of how long that took.
type notedStore struct {
	summedLog
	noteReplicator *noteReplicator
	timers         *timers
	writes         *writesUnderWay
}

func (s notedStore) SetUint64(key []byte, value uint64) error {
	defer s.writes.begin()()
	began := time.Now()
	err := s.summedLog.SetUint64(key, value)
	s.timers.wrote(began, time.Now())
	if err == nil && bytes.Equal(key, termKey) {
		s.noteReplicator.stored(notes.Note{Term: value})
	}
	return err
}

func (s notedStore) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s notedStore) StoreLogs(entries []*raft.Log) error {
	defer s.writes.begin()()
	began := time.Now()
	err := s.summedLog.StoreLogs(entries)
	s.timers.wrote(began, time.Now())
	if err == nil && len(entries) > 0 {
		last := entries[len(entries)-1]
		s.noteReplicator.stored(notes.Note{Log: notes.LogPosition{Term: last.Term, Index: last.Index}})
	}
	return err
}

// hungAfter is how long a write may take before the leader gives way. A disk that is so slow could not see an election through.
const hungAfter = 3 * time.Second

// writesUnderWay tells a disk that has stopped answering.
type writesUnderWay struct {
	began  sync.Map
	before func()
}

func (w *writesUnderWay) begin() (end func()) {
	now := new(time.Now())
	w.began.Store(now, nil)
	if w.before != nil {
		w.before()
	}
	return func() { w.began.Delete(now) }
}

func (w *writesUnderWay) hung() bool {
	for began := range w.began.Range {
		if time.Since(*began.(*time.Time)) > hungAfter {
			return true
		}
	}
	return false
}

// storedTerm returns 0 for a new disk.
func storedTerm(log summedLog) (uint64, error) {
	term, err := log.GetUint64(termKey)
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return 0, nil
	}
	return term, err
}

// resume raises the stored term to the floor's, and notes what the disk holds.
func (s notedStore) resume(floor notes.Note, snapshots raft.SnapshotStore) error {
	term, err := storedTerm(s.summedLog)
	if err != nil {
		return err
	}
	if err := s.SetUint64(termKey, max(term, floor.Term)); err != nil {
		return err
	}
	taken, err := snapshots.List()
	if err != nil {
		return err
	}
	if len(taken) > 0 {
		s.noteReplicator.stored(notes.Note{Log: notes.LogPosition{Term: taken[0].Term, Index: taken[0].Index}})
	}
	index, err := s.LastIndex()
	if err != nil || index == 0 {
		return err
	}
	var last raft.Log
	if err := s.GetLog(index, &last); err != nil {
		return err
	}
	s.noteReplicator.stored(notes.Note{Log: notes.LogPosition{Term: last.Term, Index: last.Index}})
	return nil
}
