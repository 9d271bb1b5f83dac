package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A day's request IDs are several times the rest of the tables, and compactions would rewrite them for all of that day.
// So from format 11 on, a new bundle's IDs go to a file that is only appended to, and its row has a reference:
//
//	file:       state.ids/EPOCH-NUMBER.ids, the bundles of all chains whose IDs are of that epoch, with nothing between
//	reference:  0xfe, the file's number (4), the offset (4), the size (4), a checksum of the row's key and the IDs (4)
//
// The row still says which IDs the bundle stands for. So whatever becomes of a file, those IDs are at worst a Hole.
// A bundle that changes goes back into its row. idreclaim.go removes the files, and iddamage.go makes the holes.
//
// Invariants: a file is synced before any table that refers to it is started. It is removed only once no row refers
// to it, that has been flushed, and every Reader and Snapshot from before then has been closed.
const (
	idFilesSuffix = ".ids"
	idFileFormat  = "%08x-%06d" + idFilesSuffix

	refMark  = 0xfe // with which no record starts
	refBytes = 1 + 4*4

	// maxIDFileBytes can be removed without holding up the log's syncs.
	maxIDFileBytes = 64 << 20
	// maxOpenEpochs are appended to at once. Only a chain that is catching up writes any but the last two.
	maxOpenEpochs = 4
)

// epoch is the four periods, about four minutes, that a file's IDs lie in.
type epoch uint32

const (
	epochShift = 2
	lastEpoch  = epoch(1<<(32-epochShift) - 1)
)

func epochOf(id []byte) epoch { return epoch(binary.BigEndian.Uint32(id[1:]) >> epochShift) }

func (e epoch) ids() Span {
	start := func(e epoch) []byte {
		return binary.BigEndian.AppendUint32([]byte{kv.SpaceTimed}, uint32(e)<<epochShift)
	}
	if e == lastEpoch {
		return Span{start(e), AboveTimed}
	}
	return Span{start(e), start(e + 1)}
}

type idFile struct {
	epoch  epoch
	number uint32
}

// bundleRef is where a bundle's IDs lie.
type bundleRef struct {
	file              idFile
	offset, size, sum uint32
}

func isRef(value []byte) bool { return len(value) == refBytes && value[0] == refMark }

func parseRef(row, value []byte) bundleRef {
	field := func(i int) uint32 { return binary.BigEndian.Uint32(value[1+4*i:]) }
	return bundleRef{idFile{epochOf(bundleRange(row).From), field(0)}, field(1), field(2), field(3)}
}

func (r bundleRef) encode() []byte {
	value := append(make([]byte, 0, refBytes), refMark)
	for _, field := range [...]uint32{r.file.number, r.offset, r.size, r.sum} {
		value = binary.BigEndian.AppendUint32(value, field)
	}
	return value
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func bundleSum(row, ids []byte) uint32 {
	return crc32.Update(crc32.Checksum(row, castagnoli), castagnoli, ids)
}

// idFiles are a node's files of request IDs.
type idFiles struct {
	files vfs.FS
	dir   string
	bytes atomic.Int64 // of all, the retired ones too
	// horizon is the highest epoch that any chain has come to in forgetting, since Open.
	horizon atomic.Uint64
	// readers counts the Readers and Snapshots that have been opened since files were last retired, and are still open.
	readers atomic.Pointer[atomic.Int64]

	// reclaiming is held while files are retired or removed. It comes before the Engine's locks.
	reclaiming sync.Mutex
	retired    []retiredFiles // oldest first

	syncing sync.Mutex // comes before mu

	mu       sync.Mutex
	sizes    map[idFile]int64 // of those that are not retired
	next     uint32
	writers  []*idWriter // that are open, oldest first
	unsynced int
	unlisted bool // A file has been made since the folder was synced.
}

type idWriter struct {
	idFile
	handle        vfs.File
	dirty, sealed bool
}

func (f *idFiles) open(files vfs.FS, dir string) error {
	f.files, f.dir, f.sizes = files, dir, map[idFile]int64{}
	f.readers.Store(new(atomic.Int64))
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		var file idFile
		if _, err := fmt.Sscanf(name, idFileFormat, &file.epoch, &file.number); err != nil || file.epoch > lastEpoch {
			continue
		}
		info, err := files.Stat(f.path(file))
		if errors.Is(err, fs.ErrNotExist) { // Its name only looked like one of these.
			continue
		} else if err != nil {
			return err
		}
		f.sizes[file], f.next = info.Size(), max(f.next, file.number+1)
		f.bytes.Add(info.Size())
	}
	return err
}

func (f *idFiles) path(file idFile) string {
	return f.files.PathJoin(f.dir, fmt.Sprintf(idFileFormat, file.epoch, file.number))
}

// pin keeps every file that a row refers to from now on, until its count is lowered again.
func (f *idFiles) pin() *atomic.Int64 {
	readers := f.readers.Load()
	readers.Add(1)
	return readers
}

// loose is a bundle that has yet to be put in a file.
type loose struct{ row, ids []byte }

// put appends bundles, and returns their references. The caller holds cutting, at least to read, until rows have those.
func (f *idFiles) put(bundles []loose) (refs [][]byte, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var run []byte
	for len(refs) < len(bundles) {
		w, err := f.writerOf(epochOf(bundleRange(bundles[len(refs)].row).From))
		if err != nil {
			return nil, err
		}
		run = run[:0]
		for _, b := range bundles[len(refs):] {
			if epochOf(bundleRange(b.row).From) != w.epoch {
				break
			}
			offset := uint32(f.sizes[w.idFile]) + uint32(len(run))
			refs = append(refs, bundleRef{w.idFile, offset, uint32(len(b.ids)), bundleSum(b.row, b.ids)}.encode())
			run = append(run, b.ids...)
		}
		if _, err := w.handle.Write(run); err != nil {
			return nil, err
		}
		f.sizes[w.idFile] += int64(len(run))
		f.unsynced += len(run)
		f.bytes.Add(int64(len(run)))
		w.dirty, w.sealed = true, f.sizes[w.idFile] >= maxIDFileBytes
	}
	return refs, nil
}

// writerOf needs mu.
func (f *idFiles) writerOf(e epoch) (*idWriter, error) {
	open := slices.DeleteFunc(slices.Clone(f.writers), func(w *idWriter) bool { return w.sealed })
	if i := slices.IndexFunc(open, func(w *idWriter) bool { return w.epoch == e }); i >= 0 {
		return open[i], nil
	} else if len(open) == maxOpenEpochs {
		open[0].sealed = true
	}
	if err := disk.MakeDir(f.files, f.dir); err != nil {
		return nil, err
	}
	file := idFile{e, f.next}
	handle, err := f.files.Create(f.path(file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f.next++
	f.sizes[file], f.unlisted = 0, true
	f.writers = append(f.writers, &idWriter{idFile: file, handle: handle})
	return f.writers[len(f.writers)-1], nil
}

// seal ends the files of the epochs that it is to, and returns all of those epochs' files.
func (f *idFiles) seal(which func(epoch) bool) map[idFile]int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range f.writers {
		w.sealed = w.sealed || which(w.epoch)
	}
	files := maps.Clone(f.sizes)
	maps.DeleteFunc(files, func(file idFile, _ int64) bool { return !which(file.epoch) })
	return files
}

// syncIfDue keeps the dirty pages, and the open files, few.
func (f *idFiles) syncIfDue() error {
	f.mu.Lock()
	due := f.unsynced >= disk.SyncBytes || len(f.writers) > 2*maxOpenEpochs
	f.mu.Unlock()
	if !due {
		return nil
	}
	return f.sync()
}

// sync makes all that has been put outlast a crash, and closes the files that are sealed.
func (f *idFiles) sync() (err error) {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	f.mu.Lock()
	var writers []idWriter
	for _, w := range f.writers {
		writers = append(writers, *w)
		w.dirty = false
	}
	unlisted := f.unlisted
	f.writers = slices.DeleteFunc(f.writers, func(w *idWriter) bool { return w.sealed })
	f.unsynced, f.unlisted = 0, false
	f.mu.Unlock()

	for _, w := range writers {
		if w.dirty {
			err = errors.Join(err, w.handle.SyncData())
		}
		if w.sealed {
			err = errors.Join(err, w.handle.Close())
		}
	}
	if unlisted {
		err = errors.Join(err, disk.SyncDir(f.files, f.dir))
	}
	return err
}

func (f *idFiles) close() (err error) {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	for _, w := range f.writers {
		err = errors.Join(err, w.handle.Close())
	}
	return err
}

// bundleReader reads bundles from their files. It keeps the last of those open, until it is closed.
type bundleReader struct {
	file   idFile
	handle vfs.File
	buffer []byte
}

// read returns the IDs that a bundle's row has or refers to. They are valid until its next call.
// It has a bad bundle cut out soon, and does not return from any other error.
func (b *bundleReader) read(e *Engine, row, value []byte) (record.Record, error) {
	if !isRef(value) {
		return value, nil
	}
	ids, err := b.follow(e, row, parseRef(row, value))
	if err != nil {
		e.suspectBundle(row)
	}
	return ids, err
}

func (b *bundleReader) follow(e *Engine, row []byte, ref bundleRef) (record.Record, error) {
	path := func() string { return e.ids.path(ref.file) }
	if b.handle == nil || b.file != ref.file {
		b.close()
		handle, err := e.opts.FS.Open(path())
		if errors.Is(err, fs.ErrNotExist) {
			return nil, disk.Damaged("%s is missing", path())
		}
		e.check(err)
		b.file, b.handle = ref.file, handle
	}
	b.buffer = slices.Grow(b.buffer[:0], int(ref.size))[:ref.size]
	began := e.opts.Waits.Begin()
	n, err := b.handle.ReadAt(b.buffer, int64(ref.offset))
	e.opts.Waits.End(began)
	if n < len(b.buffer) && !errors.Is(err, io.EOF) {
		e.check(err)
	}
	if n < len(b.buffer) || bundleSum(row, b.buffer) != ref.sum {
		return nil, disk.Damaged("%s is bad at offset %d", path(), ref.offset)
	}
	return b.buffer, nil
}

func (b *bundleReader) close() {
	if b.handle != nil {
		b.handle.Close()
		b.handle = nil
	}
}
