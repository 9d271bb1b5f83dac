package feed

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A blob file that only the feed keeps may be mostly values that no entry needs, and the newest entries may link to it.
// Thinning replaces each link with a file that has just the pair's values, and has the pair's blocks refer to that.

// thinnedBit makes such a file's ID of the blob file's. The store's own IDs never get that high.
const thinnedBit blob.FileID = 1 << 31

// wastedShare of the limit may go to such values, so that a full feed does not write every value again.
const wastedShare = 8

// thin thins the most wasteful file, if the waste is what takes the feed over its limit. It reports whether it tried.
func (f *files) thin(limit int64) bool {
	var needed int64
	used := map[link]int64{} // an estimate
	for _, pair := range f.all {
		needed += pair.bytes + pair.valueBytes
		for _, l := range pair.links {
			if l.orphaned > 0 && !l.thinned && l.copyFor == 0 {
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
		if err := f.thinLink(pair, l.id); err != nil {
			f.opts.Logger.Warn("cannot free the room of values that the change feed no longer needs, so its entries may go early", "error", err)
		}
	}
	return true
}

// thinLink leaves every block readable if it is cut short at any step.
func (f *files) thinLink(pair file, id blob.FileID) error {
	if pair.number == f.next-1 {
		f.opts.Check(f.finish())
	}
	path := f.path(blocksFormat, pair.number)
	data, err := disk.ReadFile(f.opts.FS, path)
	if err != nil {
		return err
	}
	blocks, refs, err := f.refsIn(pair.number, data, id)
	if err != nil {
		return err
	}
	if len(refs) > 0 { // Otherwise an earlier process has got this far, and the new file is in use.
		pair.links[id|thinnedBit] = &link{}
		if err := f.moveValues(pair.number, refs, id); err != nil {
			return err
		}
		for _, block := range blocks {
			sum(block)
		}
		if err := f.replace(path, func(to io.Writer) error { _, err := to.Write(data); return err }); err != nil {
			return err
		}
	}
	f.unlinking.Lock()
	defer f.unlinking.Unlock()
	if err := disk.Remove(f.opts.FS, f.valuesPath(pair.number, id)); err != nil {
		return err
	}
	delete(pair.links, id)
	return nil
}

// moveValues writes the values end to end in a new file, and changes the references.
func (f *files) moveValues(number uint32, refs []blob.Ref, id blob.FileID) error {
	from, err := f.opts.FS.Open(f.valuesPath(number, id))
	if err != nil {
		return err
	}
	defer from.Close()
	return f.replace(f.valuesPath(number, id|thinnedBit), func(to io.Writer) error {
		var offset int64
		for _, ref := range refs {
			if err := ref.Move(to, id|thinnedBit, offset, from); err != nil {
				return err
			}
			offset += int64(ref.Size())
		}
		return nil
	})
}

// replace gives a file new contents in one durable step. A start removes what a crash leaves of that.
func (f *files) replace(path string, write func(io.Writer) error) error {
	to, err := f.opts.FS.Create(f.thinningPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer disk.Remove(f.opts.FS, f.thinningPath())
	if err := errors.Join(write(to), to.Sync(), to.Close()); err != nil {
		return err
	}
	if err := f.opts.FS.Rename(f.thinningPath(), path); err != nil {
		return err
	}
	return disk.SyncDir(f.opts.FS, f.opts.Dir)
}

func (f *files) thinningPath() string { return f.opts.FS.PathJoin(f.opts.Dir, "thinning") }

// refsIn returns a pair's sound blocks that have references, and those to one blob file. Both point into data, which has all its blocks.
func (f *files) refsIn(number uint32, data []byte, id blob.FileID) (blocks [][]byte, refs []blob.Ref, _ error) {
	labels, err := f.readIndex(number)
	if err != nil {
		return nil, nil, err
	}
	for ; len(labels) >= labelLen; labels = labels[labelLen:] {
		at := parseLabel(labels, number).place
		if !sound(labels[:labelLen]) || at.valueBytes == 0 || int(at.offset)+int(at.size) > len(data) {
			continue
		}
		block := data[at.offset:][:at.size]
		entries := parseBlock(block)
		if len(entries) > 0 {
			blocks = append(blocks, block)
		}
		for _, e := range entries {
			for op := range e.Effects.Ops() {
				if ref := blob.Ref(op.Value); blob.IsRef(ref) && ref.File() == id {
					refs = append(refs, ref)
				}
			}
		}
	}
	return blocks, refs, nil
}
