package engine

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/rangekey"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// Pebble cannot read past a table that it cannot open, so a cut would lose all that the other tables have within its bounds.
// If its list says all that it changed, those keys become holes, and a table with only its deletions of ranges takes its place until the cut.
// That is safe only before Pebble is opened, since its caches know a table's blocks by their offsets.

// maxOpening is how many tables are opened side by side, so that a start waits little for them.
const maxOpening = 16

// standInForUnopenable takes the tables inReadOrder.
func (e *Engine) standInForUnopenable(tables []pebble.SSTableInfo) error {
	unopenable := make([]bool, len(tables))
	var checks errgroup.Group
	checks.SetLimit(maxOpening)
	for i, t := range tables {
		// The rows of large keys are left to the cut, which loses only those fields.
		if section := t.Smallest.UserKey[0]; !t.Virtual && (section == sectionRecords || section == sectionIDs) {
			checks.Go(func() error {
				unopenable[i] = e.isUnopenable(t)
				return nil
			})
		}
	}
	checks.Wait()
	for i, t := range tables {
		if !unopenable[i] {
			continue
		} else if err := e.standInFor(t, tables[:i]); err != nil {
			return err
		}
	}
	return nil
}

// isUnopenable also has a stand-in cut out that a crash has left.
func (e *Engine) isUnopenable(t pebble.SSTableInfo) bool {
	err := e.withTable(e.tablePath(t), func(table *sstable.Reader, file sstable.ReadableFile) error {
		if info, err := file.Stat(); err == nil && uint64(info.Size()) != t.Size {
			e.suspect(e.tablePath(t))
		}
		_, err := deletesRanges(table) // Every read of the table needs those.
		return err
	})
	return err != nil && errors.Is(asDamage(err), disk.ErrDamaged)
}

func (e *Engine) standInFor(t pebble.SSTableInfo, newer []pebble.SSTableInfo) error {
	path := e.tablePath(t)
	list := e.readBareList(path)
	keys, ok := list.within(wholeKeys(t.Smallest.UserKey, t.Largest.UserKey), e.allowance())
	deletions, sealed := list.deletions(t.Size)
	if !ok || !sealed {
		return nil
	}
	s := salvage{engine: e, lost: holes{}}
	names := make([][]byte, len(keys))
	for i, key := range keys {
		names[i] = key.From
	}
	rewritten := e.newestSums(newer, names)
	for _, key := range keys {
		if rewritten[string(key.From)] == 0 { // A whole record needs no older row.
			s.lose(key)
		}
	}
	e.savedHoles = e.savedHoles.with(s.lost)
	if err := disk.WriteTwice(e.opts.FS, e.holesPath(), e.savedHoles); err != nil {
		return err
	}
	var standIn objstorage.MemObj
	w := sstable.NewRawWriter(&standIn, e.pebble.MakeWriterOptions(0, pebbleFormat.MaxTableFormat()))
	var err error
	for _, d := range deletions {
		trailer := pebble.MakeInternalKeyTrailer(pebble.SeqNum(d.SeqNum), pebble.InternalKeyKindRangeDelete)
		err = errors.Join(err, w.EncodeSpan(sstable.Span{Start: d.From, End: d.To, Keys: []rangekey.Key{{Trailer: trailer}}}))
	}
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	e.suspect(path)
	return disk.ReplaceFile(e.opts.FS, path, standIn.Data())
}

// removeStrayLists comes once every table that is in use has a file.
func (e *Engine) removeStrayLists() error {
	files := e.opts.FS
	names, err := files.List(e.opts.Dir)
	if err != nil {
		return err
	}
	has := map[string]bool{}
	for _, name := range names {
		has[name] = true
	}
	for _, dir := range []string{e.opts.Dir, e.opts.Dir + secondListsSuffix} {
		names, unlisted := files.List(dir)
		err = errors.Join(err, unlisted)
		for _, name := range names {
			if table, isList := strings.CutSuffix(name, listSuffix); isList && !has[table+tableSuffix] {
				err = errors.Join(err, files.Remove(files.PathJoin(dir, name)))
			}
		}
	}
	return err
}
