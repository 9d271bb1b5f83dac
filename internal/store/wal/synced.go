package wal

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// Nothing in the log says that its last frame was synced, so damage to that one would pass for a torn write.
// A file beside the log says so, before any replica is told: it has the empty frame that would come next, with the tips of all chains.
// That takes a second sync. Within the first, a crash could leave the note without its frame, and a torn write would pass for damage.
// Whatever it has was true once, and only the log's end needs it.

func (o Options) syncedPath() string { return o.Dir + ".synced" }

// syncedNote is that file.
type syncedNote struct {
	file   vfs.File
	frame  frame
	buffer []byte
	listed bool // its folder has been synced
	// current says that frame.tips needs only the changes of the last frame. Rotating and cutting back clear it.
	// Chain.Reset need not: it follows a checkpoint of a newer generation, which makes the chain's old tip void.
	current bool
}

// updateNote gives the note the tips of all chains. As a rule it looks only at those of the last frame.
func (w *writer) updateNote() {
	n, changed := &w.synced, w.tipped
	if !n.current {
		n.current = true
		n.frame.tips, changed = n.frame.tips[:0], w.log.allChains()
		for _, c := range changed {
			c.inNote = 0
		}
	}
	for _, c := range changed {
		if t := c.tip(); c.inNote > 0 {
			n.frame.tips[c.inNote-1] = t
		} else if t.Seq > 0 {
			n.frame.tips = append(n.frame.tips, t)
			c.inNote = len(n.frame.tips)
		}
	}
	n.frame.number = w.frame.number + 1
}

// noteSynced follows the commit of a frame that has records.
func (w *writer) noteSynced() (err error) {
	n, o := &w.synced, w.log.opts
	if n.file == nil {
		if n.file, err = o.FS.OpenReadWrite(o.syncedPath(), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		bypassPageCache(n.file)
	}
	w.updateNote()
	if size := roundToPage(n.frame.size()); len(n.buffer) != size {
		n.buffer = alignedBuffer(size)
	}
	n.frame.encode(n.buffer, segmentID{}, 0)
	if _, err = n.file.WriteAt(n.buffer, 0); err != nil {
		return err
	}
	if !n.listed {
		n.listed, err = true, disk.SyncDir(o.FS, o.FS.PathDir(o.Dir))
	}
	return errors.Join(err, n.file.SyncData())
}

func (n *syncedNote) close() error {
	if n.file == nil {
		return nil
	}
	return n.file.Close()
}

// heedSynced follows the last segment. It takes the log's end for damaged, if more was synced than is whole.
func (r *recovery) heedSynced(last segmentID) error {
	data, err := disk.ReadFile(r.opts.FS, r.opts.syncedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var next frame
	number, size, ok := parseFrameHeader(data, segmentID{}, 0)
	if !ok || size > len(data) || !next.parse(data[:size], place{}) || number <= r.lastFrame {
		return nil
	}
	// An earlier release leaves the file as it is, and numbers the frames afresh once its log is empty.
	// So it never shortens a log, and counts only if it tells of entries that the log lacks.
	isOld := func(t tip) bool {
		return t.generation < r.flushed[t.chain].Generation || t.Compare(r.Chain(t.chain).Tip()) <= 0
	}
	if !slices.ContainsFunc(next.tips, func(t tip) bool { return !isOld(t) }) {
		return nil
	}
	if number > r.lastFrame+1 { // Otherwise the last frame is whole, and damage has taken both an earlier entry and its tip.
		if err := r.settleWhatCameBefore(number, place{segment: last}); err != nil {
			return err
		}
		r.syncedFrame = number - 1
	}
	next.tips = slices.DeleteFunc(next.tips, isOld)
	r.frame = next
	return r.indexFrame(last)
}
