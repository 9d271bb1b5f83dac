package engine

import (
	"bufio"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/pacer"
)

// bufferedFS writes Pebble's tables in large pieces, at the pacer's
// pace. Pebble's own pieces of 4 KB cost the kernel several times more.
type bufferedFS struct {
	vfs.FS
	engine *Engine
}

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

func (fs bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	fs.engine.beforeTable()
	buffer := writeBuffers.Get().(*bufio.Writer)
	buffer.Reset(pacedFile{f, fs.engine.opts.Pacer.Stream(func() float64 { return fs.engine.demand.fileRate(time.Now()) })})
	return &bufferedFile{f, buffer}, nil
}

func (fs bufferedFS) Unwrap() vfs.FS { return fs.FS }

type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }
func (f *bufferedFile) Sync() error                 { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error             { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error {
	err := f.buffer.Flush()
	writeBuffers.Put(f.buffer)
	f.buffer = nil
	return errors.Join(err, f.File.Close())
}

type pacedFile struct {
	file   vfs.File
	stream *pacer.Stream
}

func (f pacedFile) Write(p []byte) (int, error) {
	f.stream.Wait(context.Background(), len(p))
	return f.file.Write(p)
}
