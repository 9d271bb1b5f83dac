package engine

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// Pebble's manifest lists its tables. No other node can supply it, and none of the tables is of use without it, so it is written twice.
const manifestPrefix, mirrorSuffix = "MANIFEST-", ".mirror"

func isManifest(files vfs.FS, path string) bool {
	return strings.HasPrefix(files.PathBase(path), manifestPrefix)
}

// mirrorPath is outside Pebble's folder, so that Pebble never sees it.
func mirrorPath(files vfs.FS, path string) string {
	return files.PathJoin(files.PathDir(path)+mirrorSuffix, files.PathBase(path))
}

// mirroringFS keeps a mirror of each manifest.
type mirroringFS struct{ vfs.FS }

func (m mirroringFS) Unwrap() vfs.FS { return m.FS }

func (m mirroringFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := m.FS.Create(path, category)
	if err != nil || !isManifest(m, path) {
		return f, err
	}
	mirror, err := m.FS.Create(mirrorPath(m, path), category)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	both := mirroredFile{f, mirror}
	if err := disk.SyncDir(m.FS, m.PathDir(path)+mirrorSuffix); err != nil {
		return nil, errors.Join(err, both.Close())
	}
	return both, nil
}

func (m mirroringFS) Remove(path string) error {
	if isManifest(m, path) {
		if err := m.FS.Remove(mirrorPath(m, path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return m.FS.Remove(path)
}

type mirroredFile struct {
	vfs.File
	mirror vfs.File
}

func (f mirroredFile) Write(p []byte) (int, error) {
	if _, err := f.mirror.Write(bytes.Clone(p)); err != nil { // A File may change what it is given.
		return 0, err
	}
	return f.File.Write(p)
}

func (f mirroredFile) Sync() error  { return errors.Join(f.File.Sync(), f.mirror.Sync()) }
func (f mirroredFile) Close() error { return errors.Join(f.File.Close(), f.mirror.Close()) }

// prepareFolder readies Pebble's own files for Open, after a crash or damage.
func (e *Engine) prepareFolder() error {
	files, dir := e.opts.FS, e.opts.Dir
	if err := errors.Join(disk.MakeDir(files, dir), disk.MakeDir(files, dir+mirrorSuffix)); err != nil {
		return err
	}
	mirrors, err := files.List(dir + mirrorSuffix)
	for _, name := range mirrors {
		err = errors.Join(err, e.restoreManifest(files.PathJoin(dir, name)))
	}
	if err != nil {
		return err
	}
	names, err := files.List(dir)
	for _, name := range names {
		switch path := files.PathJoin(dir, name); {
		case isManifest(files, path):
			// The last process may not have finished syncing a flush or an Install, which Pebble would take for durable.
			err = errors.Join(err, syncFile(files, path))
		case strings.HasPrefix(name, "OPTIONS-"): // Pebble writes it anew, and would refuse to open if it were damaged.
			err = errors.Join(err, files.Remove(path))
		case strings.HasSuffix(name, ".log"):
			// Pebble makes one even though its log is off, and leaves it empty. To replay that it would flush, which starts
			// any compaction that is due, and it would not finish opening until that had ended: many seconds, at our pace.
			err = errors.Join(err, files.Remove(path))
		}
	}
	if err != nil || !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) }) {
		return err
	}
	return e.restoreMarkers(names)
}

// restoreMarkers makes anew the empty files by whose names Pebble knows its format and its manifest. A copy may have passed them over.
func (e *Engine) restoreMarkers(names []string) error {
	files, dir := e.opts.FS, e.opts.Dir
	restore := func(name string, find func() (string, error)) error {
		marker, value, err := atomicfs.LocateMarker(files, dir, name)
		if err != nil {
			return asDamage(err)
		}
		if value == "" {
			if value, err = find(); value != "" {
				e.opts.Logger.Warn("a marker file of the tables is missing, and has been made anew", "dir", dir, "marker", name)
				err = marker.Move(value)
			}
		}
		return errors.Join(err, marker.Close())
	}
	// A manifest starts with a record of all tables. One without that was being started at a crash.
	newestManifest := func() (string, error) {
		slices.SortFunc(names, newestFirst)
		for _, name := range names {
			if !isManifest(files, name) {
				continue
			} else if _, records, err := readManifest(files, files.PathJoin(dir, name)); err != nil {
				return "", err
			} else if records > 0 {
				return name, nil
			}
		}
		return "", nil
	}
	return errors.Join(restore("manifest", newestManifest), restore("format-version", func() (string, error) { return pebbleFormat.String(), nil }))
}

func newestFirst(a, b string) int { return cmp.Or(len(b)-len(a), strings.Compare(b, a)) }

// RenewManifest follows Open, and leaves no manifest that names the keys of tables which have gone.
// Pebble begins a new one only at its first flush, and then keeps the one before, which it never reads.
func (e *Engine) RenewManifest() error {
	if err := e.db.Flush(); err != nil {
		return err
	}
	files, dir := mirroringFS{e.opts.FS}, e.opts.Dir
	present, err := atomicfs.ReadMarker(files, dir, "manifest")
	if err != nil {
		return err
	}
	names, err := files.List(dir)
	for _, name := range names {
		if !isManifest(files, name) || newestFirst(present, name) >= 0 {
			continue
		}
		if failure := files.Remove(files.PathJoin(dir, name)); !errors.Is(failure, fs.ErrNotExist) { // Pebble removes the older ones meanwhile.
			err = errors.Join(err, failure)
		}
	}
	return err
}

// restoreManifest puts a manifest's mirror in its place, if that has more good records.
func (e *Engine) restoreManifest(path string) error {
	files := e.opts.FS
	_, records, err := readManifest(files, path)
	if err != nil {
		return err
	}
	mirror, mirrored, err := readManifest(files, mirrorPath(files, path))
	if err != nil || mirrored <= records {
		return err
	}
	if mirrored > max(records+1, 2) { // A crash can leave the mirror one record ahead too, or two in a new manifest.
		e.opts.Damaged(disk.Damaged("%s is bad after %d of its %d records", path, records, mirrored))
	}
	e.opts.Logger.Warn("the list of tables is incomplete, and has been restored from its mirror", "path", path, "records", records, "of", mirrored)
	return disk.ReplaceFile(files, path, mirror)
}

// readManifest also counts the records before the first that is bad. A file that is missing has none.
func readManifest(files vfs.FS, path string) (data []byte, records int, err error) {
	if data, err = disk.ReadFile(files, path); errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	}
	for log := record.NewReader(bytes.NewReader(data), 0); ; records++ {
		next, bad := log.Next()
		if bad == nil {
			_, bad = io.Copy(io.Discard, next)
		}
		if bad != nil {
			return data, records, err
		}
	}
}

func syncFile(files vfs.FS, path string) error {
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
