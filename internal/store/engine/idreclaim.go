package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Nothing counts the references to a file of IDs. The bundles of an epoch lie together in each chain, so the rows are asked.
// As a rule every chain has forgotten the oldest epoch within minutes of the first, and its files go unread.

// sparseShare is the part of an epoch's files below which their live bundles are worth moving.
const sparseShare = 4

type retiredFiles struct {
	files   map[idFile]int64
	readers *atomic.Int64 // that may still follow a reference to them
}

// epochs returns the bytes of each one's files.
func (f *idFiles) epochs() map[epoch]int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	sizes := map[epoch]int64{}
	for file, size := range f.sizes {
		sizes[file.epoch] += size
	}
	return sizes
}

// liveBytes counts an epoch's bundles in files, and reports whether they are known to take at most so many bytes.
func (e *Engine) liveBytes(ctx context.Context, of epoch, most int64) (live int64, within bool) {
	within = e.walkRefs(ctx, of.ids(), func(refs []rowRef) bool {
		for _, r := range refs {
			live += int64(r.ref.size)
		}
		return live <= most
	})
	return live, within
}

// ReclaimIDs removes the files of the epochs whose IDs have been forgotten. A few chains that stay behind must not keep
// the files of all. So while the oldest epoch is sparse, and the next one too, its bundles go back into their rows.
func (e *Engine) ReclaimIDs(ctx context.Context) {
	e.ids.reclaiming.Lock()
	defer e.ids.reclaiming.Unlock()
	sizes, emptied := e.ids.epochs(), map[idFile]int64{}
	epochs := slices.Sorted(maps.Keys(sizes))
	for ; len(epochs) > 0; epochs = epochs[1:] {
		live, sparse := e.liveBytes(ctx, epochs[0], sizes[epochs[0]]/sparseShare)
		if sparse && live > 0 {
			if sparse = len(epochs) > 1 && e.hasRoomFor(live); sparse {
				_, sparse = e.liveBytes(ctx, epochs[1], sizes[epochs[1]]/sparseShare)
			}
		}
		if !sparse {
			break
		}
		maps.Copy(emptied, e.emptyEpoch(ctx, epochs[0], false))
	}
	for _, later := range epochs { // A chain that stands still may fill the oldest, for as long as it is down.
		if uint64(later) >= e.ids.horizon.Load() {
			break
		}
		if _, forgotten := e.liveBytes(ctx, later, 0); forgotten {
			maps.Copy(emptied, e.emptyEpoch(ctx, later, false))
		}
	}
	e.retire(ctx, emptied)
	e.removeRetired(ctx)
}

// ErrIDsNotPurged says that some file of request IDs still has what has been deleted or overwritten.
var ErrIDsNotPurged = errors.New("it could not rewrite its files of request IDs, for lack of room or because of damage")

// PurgeIDs rewrites the files of each epoch that has any garbage, and waits until the old ones are gone.
func (e *Engine) PurgeIDs(ctx context.Context) error {
	e.ids.reclaiming.Lock()
	defer e.ids.reclaiming.Unlock()
	e.ids.seal(func(epoch) bool { return true })
	emptied, waiting := map[idFile]int64{}, int64(0)
	removeEmptied := func() bool {
		retired := e.retire(ctx, emptied)
		for e.removeRetired(ctx); len(e.ids.retired) > 0 && wait.Sleep(ctx, 10*time.Millisecond); {
			e.removeRetired(ctx)
		}
		emptied, waiting = map[idFile]int64{}, 0
		return retired
	}
	for old := range e.ids.epochs() {
		live, garbage := e.garbageOf(ctx, old)
		if !garbage {
			continue
		}
		if waiting+live > compactStepBytes || !e.hasRoomFor(live) {
			if !removeEmptied() || !e.hasRoomFor(live) {
				return cmp.Or(ctx.Err(), ErrIDsNotPurged)
			}
		}
		files := e.emptyEpoch(ctx, old, true)
		if files == nil {
			return cmp.Or(ctx.Err(), ErrIDsNotPurged)
		}
		maps.Copy(emptied, files)
		waiting += live
	}
	if !removeEmptied() {
		return cmp.Or(ctx.Err(), ErrIDsNotPurged)
	}
	return ctx.Err()
}

// garbageOf returns an epoch's live bytes, and whether its files may have any others.
func (e *Engine) garbageOf(ctx context.Context, of epoch) (live int64, garbage bool) {
	unused := e.ids.seal(func(other epoch) bool { return other == of })
	walked := e.walkRefs(ctx, of.ids(), func(refs []rowRef) bool {
		for _, r := range refs {
			if _, sealed := unused[r.ref.file]; sealed {
				unused[r.ref.file] -= int64(r.ref.size)
			}
			live += int64(r.ref.size)
		}
		return true
	})
	return live, !walked || slices.ContainsFunc(slices.Collect(maps.Values(unused)), func(size int64) bool { return size != 0 })
}

// hasRoomFor reports whether what is in memory can be flushed, and so many bytes more be written.
func (e *Engine) hasRoomFor(bytes int64) bool {
	_, unflushed := e.Usage()
	return unflushed+bytes <= max(e.opts.Spare(), 0)
}

// emptyEpoch moves an epoch's bundles out of the files that it has now, to new files or else into their rows.
// It returns the old files, or nil if it could not.
func (e *Engine) emptyEpoch(ctx context.Context, old epoch, toFiles bool) map[idFile]int64 {
	if !e.lockCutting(ctx) { // Every Batch that has put a bundle in them has then been committed.
		return nil
	}
	files := e.ids.seal(func(other epoch) bool { return other == old })
	e.cutting.Unlock()
	var reader bundleReader
	defer reader.close()
	pace := e.opts.Pacer.Stream(func() float64 { return e.demand.fileRate(time.Now()) })
	moved := e.walkRefs(ctx, old.ids(), func(refs []rowRef) bool {
		refs = slices.DeleteFunc(refs, func(r rowRef) bool { _, isOld := files[r.ref.file]; return !isOld })
		bundles, size := make([]loose, len(refs)), 0
		for i, r := range refs {
			ids, err := reader.read(e, r.row, r.ref.encode())
			if err != nil {
				return false
			}
			bundles[i], size = loose{r.row, bytes.Clone(ids)}, size+len(ids)
		}
		return len(refs) == 0 || pace.Wait(ctx, size) == nil && e.moveBundles(ctx, refs, bundles, toFiles)
	})
	if !moved {
		return nil
	}
	return files
}

// moveBundles changes the rows that still have these references. A Batch that has read one may yet change it, and then rightly wins.
func (e *Engine) moveBundles(ctx context.Context, refs []rowRef, bundles []loose, toFiles bool) bool {
	if !e.lockCutting(ctx) {
		return false
	}
	defer func() { e.check(e.ids.syncIfDue()) }()
	defer e.cutting.Unlock()
	var unchanged []loose
	for i, r := range refs {
		value, closer, err := e.db.Get(r.row)
		if errors.Is(err, pebble.ErrNotFound) {
			continue
		} else if e.isDamage(err) {
			return false
		}
		if bytes.Equal(value, r.ref.encode()) {
			unchanged = append(unchanged, bundles[i])
		}
		e.check(closer.Close())
	}
	batch := e.db.NewBatch()
	e.setBundles(batch, unchanged, toFiles)
	e.usage.unflushed.Add(int64(batch.Len()))
	e.check(errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
	return true
}

// retire is for files to which no row refers any more. It reports whether that could be made to outlast a crash.
func (e *Engine) retire(ctx context.Context, files map[idFile]int64) bool {
	if len(files) == 0 {
		return true
	} else if !e.hasRoomFor(0) || !e.FlushAtPace(ctx) {
		return false
	}
	f := &e.ids
	e.check(f.sync()) // which closes them
	f.retired = append(f.retired, retiredFiles{files, f.readers.Swap(new(atomic.Int64))})
	f.mu.Lock()
	defer f.mu.Unlock()
	for file := range files {
		delete(f.sizes, file)
	}
	return true
}

// removalRest follows each large file, since removing gigabytes at once would hold up the log's syncs.
const removalRest = 250 * time.Millisecond

func (e *Engine) removeRetired(ctx context.Context) {
	for f := &e.ids; len(f.retired) > 0 && f.retired[0].readers.Load() == 0; f.retired = f.retired[1:] {
		for file, size := range f.retired[0].files {
			e.check(disk.Remove(f.files, f.path(file)))
			f.bytes.Add(-size)
			wait.Sleep(ctx, removalRest*time.Duration(size)/maxIDFileBytes)
		}
		if err := disk.SyncDir(f.files, f.dir); !errors.Is(err, fs.ErrNotExist) {
			e.check(err)
		}
		e.forgetSizes()
	}
}
