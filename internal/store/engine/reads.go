package engine

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// failedReads keeps a compaction from finishing once a read that may have been its own has failed.
//
// Pebble forgets the error if that was the read of a compaction's last value, from a value block, and writes
// the value as empty. No table gets such blocks any more, but those that an earlier release copied have them.
type failedReads struct {
	mu      sync.Mutex
	spoiled map[int]bool // has every compaction that is under way, by its job
}

// errSpoiled ends a compaction, which Pebble then starts again.
var errSpoiled = fmt.Errorf("a read of a table has failed: %w", pebble.ErrCancelledCompaction)

func (f *failedReads) begin(c pebble.CompactionInfo) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.spoiled[c.JobID] = false
}

func (f *failedReads) end(c pebble.CompactionInfo) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.spoiled, c.JobID)
}

// note must come before the read returns.
func (f *failedReads) note() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for job := range f.spoiled {
		f.spoiled[job] = true
	}
}

// verdict is for a table that a compaction has written. Nothing says which one did.
func (f *failedReads) verdict() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, spoiled := range f.spoiled {
		if spoiled {
			return errSpoiled
		}
	}
	return nil
}

// watchedFS lets no failed read of a table pass unnoticed, and keeps the tables' lists of keys.
type watchedFS struct {
	vfs.FS
	engine *Engine
}

func (fs watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return f, err
	}
	if slices.Contains(opts, vfs.SequentialReadsOption) { // as a compaction asks
		f = &readAhead{File: f}
	}
	return tableInput{f, fs.engine}, nil
}

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return f, err
	}
	return tableOutput{File: f, engine: fs.engine, path: name, flushed: category == "pebble-memtable-flush"}, nil
}

// Link is how Pebble takes a table that it is to ingest.
func (fs watchedFS) Link(oldName, newName string) error {
	if err := fs.FS.Link(oldName, newName); err != nil || !strings.HasSuffix(newName, tableSuffix) {
		return err
	}
	fs.engine.check(fs.engine.writeKeyList(newName))
	return nil
}

func (fs watchedFS) Remove(name string) error {
	if strings.HasSuffix(name, tableSuffix) {
		if err := errors.Join(disk.Remove(fs.FS, listPath(name)), disk.Remove(fs.FS, fs.engine.secondListPath(name))); err != nil {
			return err
		}
	}
	return fs.FS.Remove(name)
}

type tableInput struct {
	vfs.File
	engine *Engine
}

// ReadAt takes a short read for damage, since Pebble asks only for what the table once had. It does not return from any other error.
func (f tableInput) ReadAt(p []byte, offset int64) (int, error) {
	began := f.engine.opts.Waits.Begin()
	n, err := f.File.ReadAt(p, offset)
	f.engine.opts.Waits.End(began)
	if n == len(p) {
		return n, nil
	} else if !errors.Is(err, io.EOF) {
		f.engine.check(err)
	}
	return n, fmt.Errorf("%w: the file ends before offset %d", pebble.ErrCorruption, offset+int64(len(p)))
}

type tableOutput struct {
	vfs.File
	engine  *Engine
	path    string
	flushed bool // from memory, so no table has been read for it
}

func (f tableOutput) Close() error {
	err := f.File.Close()
	if err == nil && !f.flushed {
		err = f.engine.failedReads.verdict()
	}
	if err != nil {
		return err
	}
	return f.engine.writeKeyList(f.path)
}
