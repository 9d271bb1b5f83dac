package feed

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A blob file that only the feed keeps may be mostly values that no entry needs, and the newest entries may link to it.
// Thinning replaces each link with a sparse file that has just the pair's values, at the same offsets.

// wastedShare of the limit may go to such values, so that a full feed does not write every value again.
const wastedShare = 8

// thin thins the most wasteful file, if the waste is what takes the feed over its limit. It reports whether it tried.
func (f *files) thin(limit int64) bool {
	var needed int64
	used := map[link]int64{} // an estimate
	for _, pair := range f.all {
		needed += pair.bytes + pair.valueBytes
		for _, l := range pair.links {
			if l.orphaned > 0 && !l.thinned {
				used[*l] += pair.valueBytes / int64(len(pair.links))
			}
		}
	}
	if needed > limit-limit/wastedShare || len(used) == 0 {
		return false
	}
	worst := slices.MaxFunc(slices.Collect(maps.Keys(used)), func(a, b link) int { return cmp.Compare(a.orphaned-used[a], b.orphaned-used[b]) })
	for _, pair := range f.all {
		l := pair.links[worst.id]
		if l == nil || *l != worst {
			continue
		}
		l.thinned = true
		if room, err := f.thinLink(pair.number, l.id); err != nil {
			f.opts.Logger.Warn("cannot free the room of values that the change feed no longer needs, so its entries may go early", "error", err)
		} else {
			l.orphaned, l.copyFor = room, pair.number+1
		}
	}
	return true
}

// thinLink returns the room that the new file takes.
func (f *files) thinLink(number uint32, id blob.FileID) (room int64, _ error) {
	refs, err := f.refsIn(number, id)
	if err != nil {
		return 0, err
	}
	path := f.valuesPath(number, id)
	from, err := f.opts.FS.Open(path)
	if err != nil {
		return 0, err
	}
	defer from.Close()
	to, err := f.opts.FS.Create(f.thinningPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer disk.Remove(f.opts.FS, f.thinningPath())
	for i := 0; i < len(refs) && err == nil; i++ {
		err = refs[i].Copy(to, from)
		room += int64(refs[i].Size())
	}
	if err := errors.Join(err, to.Sync(), to.Close()); err != nil {
		return 0, err
	}
	if info, err := f.opts.FS.Stat(f.thinningPath()); err == nil {
		room = cmp.Or(allocated(info), room)
	}
	return max(room, 1), f.opts.FS.Rename(f.thinningPath(), path)
}

func (f *files) thinningPath() string { return f.opts.FS.PathJoin(f.opts.Dir, "thinning") }

// refsIn returns the references of a pair's sound blocks to a blob file.
func (f *files) refsIn(number uint32, id blob.FileID) (refs []blob.Ref, _ error) {
	labels, err := f.readIndex(number)
	if err != nil {
		return nil, err
	}
	for ; len(labels) >= labelLen; labels = labels[labelLen:] {
		at := parseLabel(labels, number).place
		if !sound(labels[:labelLen]) || at.valueBytes == 0 {
			continue
		}
		data, err := f.readAt(at)
		if err != nil {
			return nil, err
		}
		for _, e := range parseBlock(data) {
			for op := range e.Effects.Ops() {
				if ref := blob.Ref(op.Value); blob.IsRef(ref) && ref.File() == id {
					refs = append(refs, slices.Clone(ref))
				}
			}
		}
	}
	return refs, nil
}

// allocated returns the room that a file takes without its holes, or 0 if the file system does not say.
func allocated(info fs.FileInfo) int64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return min(stat.Blocks*512, info.Size())
	}
	return 0
}
