package engine

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Pebble's iterators cost a miss ten times what the read of its block does. So a node that has misses keeps a directory
// of its tables of records, which leads from a group straight to its blocks (direct.go reads those).
//
// A directory is the tables as they were at one moment, and knows nothing of the memtables. So it serves only
// the groups that have not been written since that state. Each write stamps its group with the present round,
// and a directory covers the rounds whose writes had all been flushed when it was made.
// Whatever it cannot serve, damage too, is left to Pebble. journal/cold-players.md has the figures.
const (
	// missesForDirectory spare a node whose keys all fit its cache the cost of one.
	missesForDirectory = 256
	// A directory that has been unused for directoryIdle is not kept up.
	directoryIdle = 10 * time.Minute
	directoryRest = 100 * time.Millisecond
	// maxDirectoryBytes cover about 15 GB of records. Pebble then needs no room for those tables' indexes.
	maxDirectoryBytes = 64 << 20
	// stampCount is several times the groups that the peak writes to a node between three flushes.
	stampCount = 2 << 20
)

// place orders the groups of all chains as the tables do. It is the chain and the group, as a number.
type place uint64

const placeBytes = prefixLen - 1 + len(kv.Group{})

func placeOf(chain view.ChainID, g kv.Group) place {
	return place(chain)<<40 | place(g[0])<<32 | place(binary.BigEndian.Uint32(g[1:]))
}

// placeOfRow takes any of Pebble's keys, and never falls as they rise.
func placeOfRow(row []byte) place {
	switch {
	case len(row) == 0 || row[0] < sectionRecords:
		return 0
	case row[0] > sectionRecords:
		return 1 << (8 * placeBytes)
	}
	var number [8]byte
	copy(number[8-placeBytes:], row[1:])
	return place(binary.BigEndian.Uint64(number[:]))
}

func (p place) hash() uint64 {
	const golden = 0x9e3779b97f4a7c15
	hash := uint64(p) * golden
	hash = (hash ^ hash>>32) * golden
	return hash ^ hash>>29
}

// wholeChain stands for all of a chain's groups among the stamps. No key of a space with groups has its place.
func wholeChain(chain view.ChainID) place { return placeOf(chain, kv.Group{}) }

// directory is never altered.
type directory struct {
	tables  []listedTable // a key's newer rows first
	stamps  []atomic.Uint32
	covered uint32 // the last round whose writes it has
	round   uint32 // at whose end it was made
}

type listedTable struct {
	first, last  place
	*directTable // nil if only Pebble can read it
}

// directories keeps the directory up to date.
type directories struct {
	present atomic.Pointer[directory]
	misses  atomic.Uint64
	due     wait.Signal

	// These change only while cutting is held, so a Batch or an ingest lies within one round.
	stamps []atomic.Uint32 // by the hash of a place; nil until there is a directory
	round  uint32

	replacedIn atomic.Uint32 // the last round in which a chain was replaced
	written    atomic.Uint64 // the highest of Pebble's sequence numbers at which a Batch began
	flushed    atomic.Uint64 // the highest that has been flushed

	mu        sync.Mutex // is held while one is made
	ended     []roundEnd // the rounds that are not covered yet
	covered   uint32
	coversAny bool
	open      map[string]*directTable // by path
}

type roundEnd struct {
	round   uint32
	written uint64
}

func raise(to *atomic.Uint64, value uint64) {
	for old := to.Load(); old < value && !to.CompareAndSwap(old, value); {
		old = to.Load()
	}
}

func (d *directories) listener() pebble.EventListener {
	return pebble.EventListener{
		FlushEnd: func(info pebble.FlushInfo) {
			for _, table := range info.Output {
				if info.Err == nil {
					raise(&d.flushed, uint64(table.LargestSeqNum))
				}
			}
			d.due.Wake()
		},
		CompactionEnd: func(pebble.CompactionInfo) { d.due.Wake() },
		TableIngested: func(pebble.TableIngestInfo) { d.due.Wake() },
		TableDeleted:  func(pebble.TableDeleteInfo) { d.due.Wake() },
	}
}

// stamp comes before the places are written. The caller holds cutting, to read.
func (d *directories) stamp(places []place) {
	if d.stamps == nil {
		return
	}
	for _, p := range places {
		d.stamps[p.hash()%stampCount].Store(d.round)
	}
}

// noteMiss has a directory made, if there is none and misses are many.
func (d *directories) noteMiss() {
	if d.misses.Add(1) >= missesForDirectory && d.present.Load() == nil {
		d.due.Wake()
	}
}

// isCurrent reports whether the group has been as the directory has it from before that was made until now.
func (d *directories) isCurrent(dir *directory, chain view.ChainID, at place) bool {
	return dir.stamps[at.hash()%stampCount].Load() <= dir.covered &&
		dir.stamps[wholeChain(chain).hash()%stampCount].Load() <= dir.covered && d.replacedIn.Load() <= dir.round
}

// keepDirectory runs until ctx ends.
func (e *Engine) keepDirectory(ctx context.Context) {
	d := &e.directories
	defer d.drop()
	var misses uint64
	for usedAt := time.Now(); ; wait.Sleep(ctx, directoryRest) {
		select {
		case <-d.due:
		case <-ctx.Done():
			return
		}
		if now := d.misses.Load(); now != misses {
			misses, usedAt = now, time.Now()
		}
		if time.Since(usedAt) > directoryIdle {
			d.drop()
		} else if misses >= missesForDirectory || d.present.Load() != nil {
			e.RenewDirectory(ctx)
		}
	}
}

func (d *directories) drop() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.publish(nil, nil)
}

// publish closes the tables that the new directory lacks. A Reader that still has the old one then asks Pebble.
func (d *directories) publish(dir *directory, open map[string]*directTable) {
	d.present.Store(dir)
	for path, table := range d.open {
		if table != nil && open[path] != table {
			table.close()
		}
	}
	d.open = open
}

// lockCutting does not queue for the lock, which would hold up all who want it only to read. It fails if ctx ends first.
func (e *Engine) lockCutting(ctx context.Context) bool {
	for !e.cutting.TryLock() {
		if !wait.Sleep(ctx, time.Millisecond) {
			return false
		}
	}
	return true
}

// RenewDirectory makes a directory of the tables as they are now. The Engine does that by itself once it has had misses.
func (e *Engine) RenewDirectory(ctx context.Context) {
	d := &e.directories
	d.mu.Lock()
	defer d.mu.Unlock()
	if !e.lockCutting(ctx) {
		return
	}
	first := d.stamps == nil
	if first {
		d.stamps = make([]atomic.Uint32, stampCount)
	}
	dir := &directory{stamps: d.stamps, round: d.round}
	if written := d.written.Load(); len(d.ended) > 0 && d.ended[len(d.ended)-1].written == written {
		d.ended[len(d.ended)-1].round = d.round
	} else {
		d.ended = append(d.ended, roundEnd{d.round, written})
	}
	d.round++
	flushed := d.flushed.Load() // first, so that the list has those tables
	levels, err := e.db.SSTables()
	e.cutting.Unlock()
	e.check(err)

	for ; len(d.ended) > 0 && d.ended[0].written <= flushed; d.ended = d.ended[1:] {
		d.covered, d.coversAny = d.ended[0].round, true
	}
	if !d.coversAny { // The writes before the first round have no stamps.
		if first && e.hasRoomFor(0) {
			_, err := e.db.AsyncFlush()
			e.check(err)
		}
		return
	}
	dir.covered = d.covered
	d.publish(dir, e.listTables(ctx, dir, levels))
}

// listTables fills the directory, and returns its open tables by their paths. The newest come first, should it run out of room.
func (e *Engine) listTables(ctx context.Context, dir *directory, levels [][]pebble.SSTableInfo) map[string]*directTable {
	open, room, files := map[string]*directTable{}, maxDirectoryBytes, footprint.OpenFiles().Directory
	tables := inReadOrder(levels)
	lastLevel := len(tables) - len(levels[len(levels)-1])
	for i, t := range tables {
		if t.Largest.UserKey[0] < sectionRecords || t.Smallest.UserKey[0] > sectionRecords {
			continue
		}
		listed := listedTable{first: placeOfRow(t.Smallest.UserKey), last: placeOfRow(t.Largest.UserKey)}
		if path := e.tablePath(t); !t.Virtual && room > 0 && len(open) < files && ctx.Err() == nil {
			var known bool
			if listed.directTable, known = e.directories.open[path]; !known {
				listed.directTable = e.openDirect(path, i < lastLevel)
			}
			open[path] = listed.directTable
			room -= listed.bytes()
		}
		dir.tables = append(dir.tables, listed)
	}
	return open
}
