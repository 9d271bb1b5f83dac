// Package scratch gives an operator's command a sorted table on disk, for what would not fit in its memory.
package scratch

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Table is safe for concurrent use, and takes about 64 MiB of memory.
type Table struct {
	db           *pebble.DB
	failure      *failure
	temporaryDir string
}

func open(disk vfs.FS, dir string, logged bool) (t *Table, err error) {
	o := &pebble.Options{FS: disk, MemTableSize: 16 << 20, CacheSize: 64 << 20, DisableWAL: !logged}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	t = &Table{failure: watchForFailure(dir, o)}
	t.db, err = unlessFailed(t.failure, func() (*pebble.DB, error) { return pebble.Open(dir, o) })
	return t, err
}

// Open returns a table that outlasts the command.
func Open(dir string) (*Table, error) { return open(vfs.Default, dir, true) }

// Temporary returns an empty table, whose files only this process can read. It takes the folder over, and Close removes it.
func Temporary(dir string) (*Table, error) {
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return nil, err
	}
	t, err := open(&sealedFS{FS: vfs.Default}, dir, false)
	t.temporaryDir = dir
	return t, err
}

// Close must follow all other calls.
func (t *Table) Close() error {
	return errors.Join(t.failure.do(t.db.Close), os.RemoveAll(t.temporaryDir))
}

// NewBatch returns a batch for Commit. Its Set, Delete and their kin never fail.
func (t *Table) NewBatch() *pebble.Batch { return t.db.NewBatch() }

// Commit applies a batch, and closes it.
func (t *Table) Commit(batch *pebble.Batch, durability *pebble.WriteOptions) error {
	return t.failure.do(func() error { return errors.Join(batch.Commit(durability), batch.Close()) })
}

// Set writes one row.
func (t *Table) Set(key, value []byte, durability *pebble.WriteOptions) error {
	batch := t.NewBatch()
	_ = batch.Set(key, value, nil)
	return t.Commit(batch, durability)
}

// Sync makes all earlier writes durable.
func (t *Table) Sync() error {
	return t.failure.do(func() error { return t.db.LogData(nil, pebble.Sync) })
}

// Lookup returns a copy of a key's value.
func (t *Table) Lookup(key []byte) (value []byte, found bool, _ error) {
	value, err := unlessFailed(t.failure, func() ([]byte, error) {
		shared, closer, err := t.db.Get(key)
		if err != nil {
			return nil, err
		}
		defer closer.Close()
		return slices.Clone(shared), nil
	})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	return value, err == nil, err
}

// Walk yields the rows from one key on, and before another unless that is nil. They are valid until yield returns.
func (t *Table) Walk(from, before []byte, yield func(key, value []byte) bool) error {
	rows, err := t.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: before})
	if err != nil {
		return err
	}
	for more := rows.First(); more && yield(rows.Key(), rows.Value()); {
		more = rows.Next()
	}
	return t.failure.do(rows.Close) // Only this step can wait for Pebble's lock.
}
