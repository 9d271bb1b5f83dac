package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// inspect opens Pebble to read only, so that it neither compacts nor deletes anything. It loads
// the checkpoints and the holes, or finds damage that no cut can mend, such as that to the list of tables.
func (e *Engine) inspect() error {
	e.latest, e.savedHoles = map[view.ChainID]disk.Checkpoint{}, holes{}
	tables, err := e.load()
	for e.standInForMissing(err) {
		tables, err = e.load()
	}
	if err != nil {
		return err
	}
	if err := errors.Join(e.standInForUnopenable(tables), e.patchUncut(tables), e.removeStrayLists()); err != nil {
		return err
	}
	e.holes.Store(new(e.savedHoles))
	e.loadLostRecords()
	return disk.WriteTwice(e.opts.FS, e.holesPath(), e.savedHoles)
}

func (e *Engine) load() ([]pebble.SSTableInfo, error) {
	options := e.pebbleOptions()
	options.ReadOnly = true
	db, err := pebble.Open(e.opts.Dir, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil, checkNoTables(e.opts.FS, e.opts.Dir)
	} else if err != nil {
		return nil, asDamage(err)
	}
	latest, listComplete, err := e.findCheckpoints(db)
	levels, unlisted := db.SSTables()
	if err := errors.Join(err, unlisted, db.Close()); err != nil {
		return nil, asDamage(err)
	}
	if e.latest = latest; !listComplete {
		// Tables that seem to be missing may then have been compacted into others, which Pebble would delete.
		options.DisableConsistencyCheck = false
		if db, err = pebble.Open(e.opts.Dir, options); err != nil {
			return nil, asDamage(err)
		} else if err := db.Close(); err != nil {
			return nil, err
		}
	}
	return inReadOrder(levels), disk.ReadEither(e.opts.FS, e.holesPath(), &e.savedHoles)
}

var missingTable = regexp.MustCompile(`file (\d+) \(type sstable\) unknown`)

// standInForMissing makes an empty file if err is for a missing table, and reports whether it did. That is
// then cut out like any damaged one. Pebble cannot list its tables without it, and only its message says which it is.
func (e *Engine) standInForMissing(err error) bool {
	found := missingTable.FindStringSubmatch(fmt.Sprint(err))
	if found == nil {
		return false
	}
	f, err := e.opts.FS.Create(e.opts.FS.PathJoin(e.opts.Dir, found[1]+".sst"), vfs.WriteCategoryUnspecified)
	return err == nil && f.Close() == nil
}

// checkNoTables keeps Pebble from starting afresh, and deleting the tables, for want of its marker file.
func checkNoTables(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
		return disk.Damaged("%s has tables, but nothing that lists them", dir)
	}
	return err
}

// asDamage blames an error on what the files hold, unless the system refused to read them.
func asDamage(err error) error {
	if _, refused := errors.AsType[syscall.Errno](err); refused && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.Damaged("%v", err)
}

// markDamage makes what Pebble calls corruption an ErrDamaged.
func markDamage(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	return err
}
