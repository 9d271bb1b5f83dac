// Package scratch gives an operator's command a sorted table on disk, for what would not fit in its memory.
package scratch

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// Table is safe for concurrent use, and takes about 64 MiB of memory.
type Table struct {
	*pebble.DB
	temporaryDir string
}

// quiet keeps Pebble's notes out of the command's output.
type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func options() *pebble.Options {
	o := &pebble.Options{Logger: quiet{pebble.DefaultLogger}, MemTableSize: 16 << 20, CacheSize: 64 << 20}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return o
}

// Open returns a table that outlasts the command.
func Open(dir string) (*Table, error) {
	db, err := pebble.Open(dir, options())
	return &Table{DB: db}, err
}

// Temporary returns an empty table. It takes the folder over, and Close removes it.
func Temporary(dir string) (*Table, error) {
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return nil, err
	}
	o := options()
	o.DisableWAL = true
	db, err := pebble.Open(dir, o)
	return &Table{db, dir}, err
}

// Close must follow all other calls.
func (t *Table) Close() error { return errors.Join(t.DB.Close(), os.RemoveAll(t.temporaryDir)) }

// Lookup returns a copy of a key's value.
func (t *Table) Lookup(key []byte) (value []byte, found bool, _ error) {
	value, closer, err := t.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer closer.Close()
	return slices.Clone(value), true, nil
}

// Walk yields the rows from one key on, and before another unless that is nil. They are valid until yield returns.
func (t *Table) Walk(from, before []byte, yield func(key, value []byte) bool) error {
	rows, err := t.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: before})
	if err != nil {
		return err
	}
	for more := rows.First(); more && yield(rows.Key(), rows.Value()); {
		more = rows.Next()
	}
	return rows.Close()
}
