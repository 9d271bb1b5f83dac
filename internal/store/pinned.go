package store

import "github.com/tallow-arcade/picket/internal/model/kv"

// An open Reading keeps the memtables and tables of its moment, and every blob file that has been retired since.
// Whoever holds one for long must watch Pinned, and close it when that says so.

// maxReadersRoom bounds the time that it takes to fill the spools.
const maxReadersRoom = 8 << 30

// Pinned measures what the open Readings keep.
func (s *Store) Pinned() kv.Pinned {
	s.engine.Measure()
	tables, muchMemory := s.engine.Pinned()
	p := kv.Pinned{MuchMemory: muchMemory, Files: tables + s.blobs.PinnedBytes(), Spooled: s.space.spools.bytes.Load()}
	space := s.lookAtSpace()
	// Readers get a quarter of what would be free beyond the reserve without them. Reads must go on when the disk is nearly
	// full, so then they get a little of the reserve, for as long as the log and the feed have not taken half of theirs.
	spare := space.Free - space.Reserve + p.Files + max(p.Spooled-space.forSpools, 0)
	p.Room = min(max(spare/4, min(spare/4, 0)+space.forSpools/2, 0), maxReadersRoom)
	p.Awaited, p.OutOfRoom = s.NearlyFull() || s.space.inPurge.Load(), s.OutOfRoom()
	return p
}

// roomToCompact reports whether the tables may be written anew. The reserve has room for one copy of them, which the
// last compaction has used up if readers still keep what it replaced.
func (s *Store) roomToCompact() bool {
	tables, _ := s.engine.Pinned()
	space := s.lookAtSpace()
	return tables == 0 || space.Free > space.Reserve-space.forSpools
}
