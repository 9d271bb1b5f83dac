package blob

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

const (
	// flushBytes of values gather in memory before they are written together.
	flushBytes = 256 << 10
	// Files grow with the data, so that there are about so many of them to keep open.
	usualFiles   = 256
	maxFileBytes = 1 << 30
	// firstID is above all numbers of the releases that did not record theirs with the tables, and so could forget one.
	firstID = 1 << 30
)

// Options configure a Store. All but Reuse and MaxOpen are required.
type Options struct {
	Dir          string
	FS           vfs.FS
	MinFileBytes int64
	// MaxOpen is how many files are kept open for reading. A file beyond those is opened for its read.
	MaxOpen int
	// Check is given the outcome of writes. It must not return if that is an error.
	Check func(error)
	// Reuse, if set, is offered each file that is about to be removed. It reports whether it has moved the file away.
	Reuse func(path string, size int64) bool
}

// Store is a folder of blob files. It is safe for concurrent use.
//
// It needs no recovery. Nothing durable may refer to a value before Sync, so what a
// crash tears off a file is garbage, and each process starts a file of its own.
type Store struct {
	opts  Options
	files atomic.Pointer[map[FileID]*file]
	era   atomic.Pointer[era]

	missing error
	handles handles
	wanted  wanted

	// writing is held during I/O, and comes before mu.
	writing          sync.Mutex
	open             *file    // the last that was written to
	writer           vfs.File // of open
	synced, underWay int64    // how much of it is on disk, and on its way there
	buffer           []byte
	lost             []FileID // listed and missing, and perhaps still referred to
	flushes          sync.WaitGroup

	mu          sync.Mutex
	current     *file            // takes the next value; nil if that starts a new one
	segments    map[uint32]*file // the adopted ones that are not finished, by the log's numbers
	unlisted    bool             // a file has been adopted since the list was written, and a crash may take its name
	nextID      FileID
	queue       []queued
	queuedBytes atomic.Int64
	flushDue    bool
	bytes, put  int64 // in the files that are not retired, and since Open
	holds       []FileID
	endedEras   []*era  // that may still have readers, oldest first
	unread      []*file // retired, and held by PinPresent alone
}

type queued struct {
	file  *file
	value []byte
}

// Open opens the folder, or creates it.
func Open(opts Options) (*Store, error) {
	s := &Store{opts: opts, nextID: firstID, segments: map[uint32]*file{}}
	s.files.Store(&map[FileID]*file{})
	s.era.Store(new(era))
	if err := disk.MakeDir(opts.FS, opts.Dir); err != nil {
		return nil, err
	}
	if err := s.openFiles(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) openFiles() error {
	names, err := s.opts.FS.List(s.opts.Dir)
	for _, name := range names {
		var id FileID
		if _, foreign := fmt.Sscanf(name, "%d.blob", &id); foreign == nil && id.String() == name {
			err = errors.Join(err, s.openFile(id))
		}
	}
	if err != nil {
		return err
	}
	if err := s.checkList(); err != nil {
		return err
	}
	return s.writeList()
}

// The list names the files that must exist. Nothing may read a value for months,
// and without the list a node would count all that time as having a copy of it.
func (s *Store) listPath() string { return s.opts.Dir + ".json" }

// writeList comes after a file is created, and before one is removed.
func (s *Store) writeList() error {
	s.mu.Lock()
	files, adopted := s.allFiles(), s.unlisted
	s.unlisted = false
	s.mu.Unlock()
	if adopted {
		if err := disk.SyncDir(s.opts.FS, s.opts.Dir); err != nil {
			return err
		}
	}
	ids := append([]FileID{}, s.lost...)
	for id, f := range files {
		if f.exists {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return disk.WriteJSON(s.opts.FS, s.listPath(), ids)
}

func (s *Store) checkList() error {
	f, err := s.opts.FS.Open(s.listPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A sweep still checks every reference.
	} else if err != nil {
		return err
	}
	defer f.Close()
	text, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	var ids []FileID
	if err := json.Unmarshal(text, &ids); err != nil {
		// The new list must not say that all is well before a scrub has seen that.
		s.missing, s.lost = disk.Damaged("%s: %v", s.listPath(), err), []FileID{lostFile}
		return nil
	}
	for _, id := range ids {
		if !s.Has(id) {
			s.missing, s.nextID = disk.Damaged("%v is missing", id), max(s.nextID, id+1)
			if s.lost = append(s.lost, id); id == lostFile {
				s.missing = disk.Damaged("a value was still waiting for a good copy when this node stopped")
			}
		}
	}
	return nil
}

// NoteLost says whether the tables refer to a value that no peer has supplied. While they do, every Open reports it as Missing.
func (s *Store) NoteLost(any bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if any == slices.Contains(s.lost, lostFile) {
		return
	}
	if s.lost = slices.DeleteFunc(s.lost, func(id FileID) bool { return id == lostFile }); any {
		s.lost = append(s.lost, lostFile)
	}
	s.opts.Check(s.writeList())
}

// ForgetLost takes the missing files off the list, but for those that a whole count has found to be referred to.
func (s *Store) ForgetLost(live map[FileID]int64) {
	s.writing.Lock()
	defer s.writing.Unlock()
	before := len(s.lost)
	if s.lost = slices.DeleteFunc(s.lost, func(id FileID) bool { return live[id] == 0 && id != lostFile }); len(s.lost) < before {
		s.opts.Check(s.writeList())
	}
}

// NextID is above the number of every file so far.
func (s *Store) NextID() FileID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nextID
}

// SkipTo keeps new files from getting a lower number. A reference to a lost file must never lead into a new
// one, where only a checksum would tell the values apart. It comes before the first Put.
func (s *Store) SkipTo(id FileID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nextID = max(s.nextID, id)
}

// Missing returns ErrDamaged if Open found that files were gone, or could not tell.
func (s *Store) Missing() error { return s.missing }

// Path returns where a file is, from the first Flush of a value in it.
func (s *Store) Path(id FileID) string { return s.opts.FS.PathJoin(s.opts.Dir, id.String()) }

func (s *Store) openFile(id FileID) error {
	f := &file{id: id, exists: true}
	if err := s.openHandle(f); err != nil {
		return err
	}
	info, err := f.reader.Stat()
	if err != nil {
		return err
	}
	f.size = info.Size()
	f.written.Store(f.size)
	s.allFiles()[id], s.nextID, s.bytes = f, max(s.nextID, id+1), s.bytes+f.size
	return nil
}

// Close closes the files. What has not been synced may be lost.
func (s *Store) Close() error {
	s.flushes.Wait()
	return errors.Join(s.endWriting(), s.handles.keepOnly(0))
}

// Put stores a value, which must not be empty, nor change until the next Flush has returned.
// It does no I/O, and the value can be read at once.
func (s *Store) Put(value []byte) Ref {
	checksum := checksumOf(value, true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil || s.current.size >= min(max(s.opts.MinFileBytes, s.bytes/usualFiles), maxFileBytes) {
		s.current = &file{id: s.nextID, unwritten: map[int64][]byte{}}
		s.nextID++
		s.changeFiles(func(files map[FileID]*file) { files[s.current.id] = s.current })
	}
	f, size := s.current, int64(len(value))
	ref := newRef(f.id, f.size, value, checksum)
	f.unwritten[f.size], s.queue = value, append(s.queue, queued{f, value})
	f.size, s.bytes, s.put = f.size+size, s.bytes+size, s.put+size
	if s.queuedBytes.Add(size) >= flushBytes && !s.flushDue {
		s.flushDue = true
		s.flushes.Go(s.Flush)
	}
	return ref
}

// Backlog is the size of the values that are overdue to be written.
func (s *Store) Backlog() int64 { return max(s.queuedBytes.Load()-disk.SyncBytes, 0) }

// Flush writes the values that have been Put.
func (s *Store) Flush() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.flush()
}

// Sync makes the values of all references so far outlast a crash.
func (s *Store) Sync() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.flush()
	s.syncOpen()
	s.mu.Lock()
	unlisted := s.unlisted
	s.mu.Unlock()
	if unlisted {
		s.opts.Check(s.writeList())
	}
}

func (s *Store) flush() {
	s.mu.Lock()
	queue := s.queue
	s.queue, s.flushDue = nil, false
	s.mu.Unlock()
	for len(queue) > 0 {
		f, n := queue[0].file, 0
		for s.buffer = s.buffer[:0]; n < len(queue) && queue[n].file == f && len(s.buffer) < disk.SyncBytes; n++ {
			s.buffer = append(s.buffer, queue[n].value...)
		}
		s.write(f, s.buffer)

		s.mu.Lock()
		for _, q := range queue[:n] {
			delete(f.unwritten, f.written.Add(int64(len(q.value)))-int64(len(q.value)))
		}
		s.mu.Unlock()
		s.queuedBytes.Add(-int64(len(s.buffer)))
		queue = queue[n:]
	}
}

func (s *Store) write(f *file, values []byte) {
	o := s.opts
	if f != s.open {
		s.syncOpen()
		o.Check(s.endWriting())
		writer, err := o.FS.OpenReadWrite(s.Path(f.id), vfs.WriteCategoryUnspecified)
		o.Check(err)
		s.writer, f.exists = writer, true
		o.Check(s.openHandle(f))
		o.Check(disk.SyncDir(o.FS, o.Dir))
		o.Check(s.writeList())
		s.open, s.synced, s.underWay = f, 0, 0
	}
	_, err := s.writer.Write(values)
	o.Check(err)
	if end := f.written.Load() + int64(len(values)); end-s.underWay >= disk.SyncBytes {
		_, err = s.writer.SyncTo(end)
		o.Check(err)
		s.underWay = end
	}
}

func (s *Store) endWriting() (err error) {
	if s.writer != nil {
		err = s.writer.Close()
	}
	s.open, s.writer = nil, nil
	return err
}

func (s *Store) syncOpen() {
	if f := s.open; f != nil && s.synced < f.written.Load() {
		s.opts.Check(s.writer.SyncData())
		s.synced = f.written.Load()
	}
}

// Hold keeps the values that are Put from now on out of Finished, until release is called.
// It is for those whose references are not yet where a sweep would find them.
func (s *Store) Hold() (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := s.firstUnfinished()
	s.holds = append(s.holds, first)
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.holds, first)
		s.holds = slices.Delete(s.holds, i, i+1)
	})
}

func (s *Store) firstUnfinished() FileID {
	if s.current != nil {
		return s.current.id
	}
	return s.nextID
}

// Finish makes the next value start a new file, and reports whether that ended one.
func (s *Store) Finish() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	ended := s.current != nil || len(s.segments) > 0
	s.current = nil
	clear(s.segments)
	return ended
}

// Finished returns the sizes of the files that take no more values, and are not held.
func (s *Store) Finished() map[FileID]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	sizes, end := map[FileID]int64{}, slices.Min(append([]FileID{s.firstUnfinished()}, s.holds...))
	for id, f := range s.allFiles() {
		if (id < end || f.adopted) && !f.retired {
			sizes[id] = f.size
		}
	}
	for _, f := range s.segments {
		delete(sizes, f.id)
	}
	return sizes
}

// Sizes returns the sizes of all the files, whether or not they are finished or retired.
func (s *Store) Sizes() map[FileID]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	sizes := map[FileID]int64{}
	for id, f := range s.allFiles() {
		sizes[id] = f.size
	}
	return sizes
}

// Has reports whether a file exists.
func (s *Store) Has(id FileID) bool { return s.allFiles()[id] != nil }

// Size returns the bytes in the files that are not retired.
func (s *Store) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// BytesPut returns the size of the values that have got a reference since Open.
func (s *Store) BytesPut() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.put
}
