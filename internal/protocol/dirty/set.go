// Package dirty tells a read whether its key may have a write in flight: rule R1 of docs/design/protocol.md.
package dirty

import (
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Set has one chain's dirty keys, by their hashes. It has one writer, and its readers need no lock.
//
// Each place holds the sequence number of the newest passed entry that touches a key, above a tag made of tagBits of that
// key's hash. Nothing needs clearing, since a key is clean once that entry is applied. A clean key may be taken for a dirty
// one, but never the other way round.
//
// A chain seldom has more than a few dirty keys, and those lie here, in the Set itself. Any more go to a hash table.
type Set struct {
	// spilled is the newest entry that has a key in the table, and all the newest that touches every key.
	spilled, all atomic.Uint64
	near         [8]atomic.Uint64
	table        atomic.Pointer[[512]atomic.Uint64]
}

const (
	tagBits = 16
	tagMask = 1<<tagBits - 1
	// anyTag matches every key. A key gets it if all the places of its bucket are dirty.
	anyTag = 0
	// With one place to a bucket, the writes that are on their way between regions would send over 1% of clean reads to the replica.
	bucketSize = 4
)

func tagOf(hash uint64) uint64 { return max(hash>>(64-tagBits), anyTag+1) }

func (s *Set) bucket(hash uint64) []atomic.Uint64 {
	table := s.table.Load()
	return table[hash*bucketSize%uint64(len(table)):][:bucketSize]
}

// Newest returns the last entry that touches the key. If that is applied, it may return an earlier one.
func (s *Set) Newest(hash uint64, applied view.Seq) view.Seq {
	newest := max(s.all.Load(), newestIn(s.near[:], tagOf(hash)))
	if s.spilled.Load() > uint64(applied) {
		newest = max(newest, newestIn(s.bucket(hash), tagOf(hash)))
	}
	return view.Seq(newest)
}

func newestIn(places []atomic.Uint64, tag uint64) (newest uint64) {
	for i := range places {
		if p := places[i].Load(); p&tagMask == tag || p&tagMask == anyTag {
			newest = max(newest, p>>tagBits)
		}
	}
	return newest
}

// Add says that an entry, which is no earlier than any so far, touches a key.
func (s *Set) Add(hash uint64, seq, applied view.Seq) {
	if put(s.near[:], tagOf(hash), seq, applied) {
		return
	}
	if s.table.Load() == nil {
		s.table.Store(new([512]atomic.Uint64))
	}
	if bucket := s.bucket(hash); !put(bucket, tagOf(hash), seq, applied) {
		bucket[0].Store(uint64(seq)<<tagBits | anyTag)
	}
	s.spilled.Store(uint64(seq))
}

// put reports whether one of the places was clean, or had the same tag.
func put(places []atomic.Uint64, tag uint64, seq, applied view.Seq) bool {
	for i := range places {
		if p := places[i].Load(); p&tagMask == tag || p>>tagBits <= uint64(applied) {
			places[i].Store(uint64(seq)<<tagBits | tag)
			return true
		}
	}
	return false
}

// AddAll says that an entry touches every key.
func (s *Set) AddAll(seq view.Seq) { s.all.Store(uint64(seq)) }

// LowerTo forgets the entries after keep. An earlier entry may have touched one of their keys too, and no place shows
// that. So those keys stay dirty until keep is applied.
func (s *Set) LowerTo(keep view.Seq) {
	lower := func(places []atomic.Uint64) {
		for i := range places {
			if p := places[i].Load(); p>>tagBits > uint64(keep) {
				places[i].Store(uint64(keep)<<tagBits | p&tagMask)
			}
		}
	}
	lower(s.near[:])
	if table := s.table.Load(); table != nil {
		lower(table[:])
	}
	s.spilled.Store(min(s.spilled.Load(), uint64(keep)))
	s.all.Store(min(s.all.Load(), uint64(keep)))
}
