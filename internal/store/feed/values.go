package feed

import (
	"fmt"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
)

// Saved games are most of what is written, and the store has just put each in a blob file. Writing them
// again would add a third to the disk's load. So a block has the store's references in their places, and
// its pair of files has a hard link to each blob file that it needs. The store sweeps those as ever, and the
// file system keeps them until the feed lets go too.

const valuesFormat = "%010d.%d.values"

// link is a pair's hold on a blob file.
type link struct {
	id blob.FileID
	// orphaned is the file's size once the store has removed it. Only then does it take room on the feed's account.
	orphaned int64
	// thinned says that thin has tried it, and failed.
	thinned bool
	// copyFor is one more than the number of the only pair that has the file, if thin has made that.
	copyFor uint32
}

func (f *files) valuesPath(number uint32, id blob.FileID) string {
	return f.opts.FS.PathJoin(f.opts.Dir, fmt.Sprintf(valuesFormat, number, id))
}

// link reports whether the last pair has a link to the file of each reference.
func (f *files) link(refs []reference) bool {
	last := &f.all[len(f.all)-1]
	for _, ref := range refs {
		if id := ref.File(); last.links[id] == nil {
			if f.opts.FS.Link(f.opts.Blobs.Path(id), f.valuesPath(last.number, id)) != nil {
				return false // The values go in the block instead.
			}
			last.links[id], f.linked = &link{}, true
		}
	}
	return true
}

// reference is where the store has put a value of an entry.
type reference struct {
	seq view.Seq
	blob.Ref
}

// withRefs returns an entry's effects with the references in place of the values that are blob.Wanted, and the references that are left.
func withRefs(buffer, effects kv.Batch, refs []reference) (kv.Batch, []reference) {
	for op := range effects.Ops() {
		if blob.Wanted(op) {
			op.Value, refs = refs[0].Ref, refs[1:]
		}
		buffer.Add(op)
	}
	buffer.Sign(effects.Signature())
	return buffer, refs
}

// withValues undoes withRefs, for an entry in the given pair.
func (f *files) withValues(number uint32, stored kv.Batch) (effects kv.Batch, err error) {
	for op := range stored.Ops() {
		if ref := blob.Ref(op.Value); blob.IsRef(ref) {
			file, err := f.opts.FS.Open(f.valuesPath(number, ref.File()))
			if err != nil {
				return nil, err
			}
			op.Value = make([]byte, ref.Size())
			err = ref.Read(op.Value, file)
			if file.Close(); err != nil {
				return nil, err
			}
		}
		effects.Add(op)
	}
	effects.Sign(stored.Signature())
	return effects, nil
}

// measure returns what the files count for against the limit. The large values count for their own size, so
// that the feed holds as much as a copy of it would. They count for more if the files that only the feed keeps are larger.
func (f *files) measure() int64 {
	var own, values, orphaned int64
	counted := map[link]bool{}
	for _, pair := range f.all {
		own, values = own+pair.bytes, values+pair.valueBytes
		for id, l := range pair.links {
			if l.orphaned == 0 && !f.opts.Blobs.Has(id) {
				if info, err := f.opts.FS.Stat(f.valuesPath(pair.number, id)); err == nil {
					*l = link{id: id, orphaned: info.Size()}
					if id&thinnedBit != 0 {
						l.copyFor = pair.number + 1
					}
				}
			}
			if !counted[*l] {
				orphaned, counted[*l] = orphaned+l.orphaned, true
			}
		}
	}
	size := own + max(values, orphaned)
	f.bytes.Store(size)
	return size
}
