package manager

import (
	"fmt"
	"runtime/debug"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// guardedStore tells of a page that goes bad while the file is open. Bolt meets one with a panic or a fault.
type guardedStore struct {
	*raftboltdb.BoltStore
	// onBadPage should end the process. Bolt may have been left holding its locks, so even Close could hang.
	onBadPage func(error)
}

func (s guardedStore) guard(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			if err = fmt.Errorf("a page of the Raft log cannot be read: %v", cause); s.onBadPage != nil {
				s.onBadPage(err)
			}
		}
	}()
	return use()
}

func guarded[T any](s guardedStore, read func() (T, error)) (value T, err error) {
	err = s.guard(func() (err error) {
		value, err = read()
		return err
	})
	return value, err
}

func (s guardedStore) FirstIndex() (uint64, error) { return guarded(s, s.BoltStore.FirstIndex) }
func (s guardedStore) LastIndex() (uint64, error)  { return guarded(s, s.BoltStore.LastIndex) }

func (s guardedStore) Get(key []byte) ([]byte, error) {
	return guarded(s, func() ([]byte, error) { return s.BoltStore.Get(key) })
}

func (s guardedStore) GetUint64(key []byte) (uint64, error) {
	return guarded(s, func() (uint64, error) { return s.BoltStore.GetUint64(key) })
}

func (s guardedStore) GetLog(index uint64, entry *raft.Log) error {
	return s.guard(func() error { return s.BoltStore.GetLog(index, entry) })
}

func (s guardedStore) Set(key, value []byte) error {
	return s.guard(func() error { return s.BoltStore.Set(key, value) })
}

func (s guardedStore) SetUint64(key []byte, value uint64) error {
	return s.guard(func() error { return s.BoltStore.SetUint64(key, value) })
}

func (s guardedStore) StoreLogs(entries []*raft.Log) error {
	return s.guard(func() error { return s.BoltStore.StoreLogs(entries) })
}

func (s guardedStore) DeleteRange(first, last uint64) error {
	return s.guard(func() error { return s.BoltStore.DeleteRange(first, last) })
}
