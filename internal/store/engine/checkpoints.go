package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// The checkpoints are the one part of the tables that no other node can supply, and without them none of
// the rest is of use. So a file beside the tables notes between which two points each of them lies. If their table
// is damaged, recovery starts from the first and applies the log up to the second, as after half a write-back.
type checkpointNote struct {
	// Flushed is the last answer of Engine.Flushed, or nil while a chain is being replaced.
	Flushed map[view.ChainID]disk.Checkpoint
	// Written is how far each chain had been written back when the last table was started.
	Written map[view.ChainID]view.Seq
	// Newest is the highest number among the checkpoints' tables. A list of tables that
	// ends below it has lost its own end, and describes an earlier state than Flushed does.
	Newest uint64
	// NextBlob is the highest that Options.NextBlob has returned.
	NextBlob uint32
}

// NextBlob returns a number above that of every blob file to which the tables referred at Open. Each checkpoint
// has it, so it is as new as the tables are, whatever has become of the blob files and of their list.
func (e *Engine) NextBlob() uint32 { return e.nextBlob }

// UnusedBlobs returns a number from which on the tables referred to no blob file at Open, or 0 if only a walk through them can tell.
func (e *Engine) UnusedBlobs() uint32 { return e.unusedBlobs }

func (e *Engine) notePath() string { return e.opts.Dir + ".checkpoints" }

func newestCheckpointTable(db *pebble.DB) (newest uint64, err error) {
	levels, err := db.SSTables()
	for _, level := range levels {
		for _, t := range level {
			if t.Smallest.UserKey[0] == sectionCheckpoints {
				newest = max(newest, uint64(t.FileNum))
			}
		}
	}
	return newest, err
}

// Flushed returns the checkpoints that would outlast a crash.
func (e *Engine) Flushed() map[view.ChainID]disk.Checkpoint {
	e.noting.Lock()
	defer e.noting.Unlock()
	return e.noteFlushed()
}

func (e *Engine) noteFlushed() map[view.ChainID]disk.Checkpoint {
	read := func() (map[view.ChainID]disk.Checkpoint, error) {
		e.cutting.RLock()
		defer e.cutting.RUnlock()
		flushed, _, err := readCheckpoints(e.db)
		return flushed, err
	}
	flushed, err := read()
	for ; e.isDamage(err); flushed, err = read() {
		e.CutOutDamage()
	}
	newest, err := newestCheckpointTable(e.db)
	e.check(err)
	e.updateNote(func(note *checkpointNote) { note.Flushed, note.Newest = flushed, newest })
	return flushed
}

// voidNote comes before a chain is replaced, since no replay leads from its old checkpoint to its new state.
func (e *Engine) voidNote() { e.updateNote(func(note *checkpointNote) { note.Flushed = nil }) }

// beforeTable is called before Pebble starts a table.
func (e *Engine) beforeTable() {
	e.opts.BeforeTable()
	e.check(e.ids.sync())
	e.updateNote(func(*checkpointNote) {})
}

// updateNote brings Written up to date too, and writes the note if it has changed.
func (e *Engine) updateNote(change func(*checkpointNote)) {
	e.noteMu.Lock()
	defer e.noteMu.Unlock()
	note := e.note
	note.Written, note.NextBlob = map[view.ChainID]view.Seq{}, max(e.nextBlob, e.opts.NextBlob())
	for chain, at := range e.latestCheckpoints() {
		note.Written[chain] = max(at.Seq, at.Committed)
	}
	if change(&note); !reflect.DeepEqual(note, e.note) {
		e.check(disk.WriteTwice(e.opts.FS, e.notePath(), note))
		e.note = note
	}
}

// checkpoints returns what the note says in place of the tables.
func (note checkpointNote) checkpoints() map[view.ChainID]disk.Checkpoint {
	all := maps.Clone(note.Flushed)
	for chain, written := range note.Written {
		if at := all[chain]; written > at.Seq {
			at.Committed = written
			all[chain] = at
		}
	}
	return all
}

// readCheckpoints also returns each one's number for NextBlob, which is 0 if an earlier release wrote it.
func readCheckpoints(db *pebble.DB) (flushed map[view.ChainID]disk.Checkpoint, nextBlobs []uint32, err error) {
	it, err := db.NewIter(&pebble.IterOptions{UpperBound: []byte{sectionCheckpoints + 1}, OnlyReadGuaranteedDurable: true})
	if err != nil {
		return nil, nil, err
	}
	flushed = map[view.ChainID]disk.Checkpoint{}
	for it.First(); it.Valid(); it.Next() {
		flushed[view.ChainID(binary.BigEndian.Uint16(it.Key()[1:]))] = parseCheckpoint(it.Value())
		var next uint32
		if rest := it.Value()[checkpointBytes:]; len(rest) > 0 {
			next = binary.BigEndian.Uint32(rest)
		}
		nextBlobs = append(nextBlobs, next)
	}
	return flushed, nextBlobs, cmp.Or(it.Error(), it.Close())
}

// findCheckpoints returns those of the tables or, if they are damaged, those of the note.
// It also reports whether the list of tables is known to be complete.
func (e *Engine) findCheckpoints(db *pebble.DB) (flushed map[view.ChainID]disk.Checkpoint, listComplete bool, err error) {
	if err := disk.ReadEither(e.opts.FS, e.notePath(), &e.note); err != nil && !errors.Is(err, disk.ErrDamaged) {
		return nil, false, err
	}
	newest, err := newestCheckpointTable(db)
	if err != nil {
		return nil, false, err
	}
	listComplete = e.note.Flushed != nil && newest >= e.note.Newest
	flushed, nextBlobs, err := readCheckpoints(db)
	if err == nil && listComplete && len(nextBlobs) > 0 && slices.Min(nextBlobs) > 0 {
		e.unusedBlobs = slices.Max(nextBlobs)
	}
	if e.nextBlob = slices.Max(append(nextBlobs, e.note.NextBlob)); pebble.IsCorruptionError(err) && listComplete {
		return e.note.checkpoints(), true, nil
	}
	return flushed, listComplete, err
}

// latestCheckpoints returns the last that were written, flushed or not.
func (e *Engine) latestCheckpoints() map[view.ChainID]disk.Checkpoint {
	e.mu.Lock()
	defer e.mu.Unlock()
	return maps.Clone(e.latest)
}

func (e *Engine) setLatest(chain view.ChainID, at disk.Checkpoint) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.latest[chain] = at
}

// checkpointBytes is the size of a checkpoint, without the number for NextBlob that follows it.
const checkpointBytes = disk.PositionBytes + 16

func (e *Engine) encodeCheckpoint(at disk.Checkpoint) []byte {
	b := binary.BigEndian.AppendUint64(disk.AppendPosition(nil, at.Position), uint64(at.Committed))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, at.Generation), max(e.nextBlob, e.opts.NextBlob()))
}

func parseCheckpoint(b []byte) disk.Checkpoint {
	rest := b[disk.PositionBytes:]
	return disk.Checkpoint{Position: disk.ParsePosition(b),
		Committed: view.Seq(binary.BigEndian.Uint64(rest)), Generation: binary.BigEndian.Uint64(rest[8:])}
}
