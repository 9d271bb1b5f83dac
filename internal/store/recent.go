package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
)

// recent lists changes in the order in which they were applied.
//
// Most changes are never looked up before their write-back, so adding one only copies it to the end of a list.
// To find its place in a map, among those of hundreds of chains, it would wait for memory several times.
// The index is made by the lookups that need it.
type recent struct {
	notes []byte // end to end
	count int

	buckets []int32 // Each has the number of its newest link, counting from 1.
	links   []link  // for the first so many notes
	indexed int     // the bytes of those notes
}

// link is a note's place in the index.
type link struct {
	offset int
	hash   uint32
	older  int32 // the number of the next link in its bucket
}

const (
	leastBuckets = 1024
	// linksPerBucket is the most that the index has on average.
	linksPerBucket = 4
	// maxUnindexed notes take a lookup about 0.1 ms to index, under the chain's lock.
	maxUnindexed = 8192
)

var recentSeed = maphash.MakeSeed()

// note is one change: its state, the lengths of its key and its delta (4 bytes each), the key, and the delta.
// Only its state is ever altered, so a reader may keep the rest.
type note []byte

const noteHeaderBytes = 1 + 4 + 4

// The states of a note.
const (
	noteBlind    = iota // see change.blind
	noteUnread          // Apply did not have the key's record.
	noteFinished        // It has been folded or forgotten.
)

func (n note) keyEnd() int          { return noteHeaderBytes + int(binary.LittleEndian.Uint32(n[1:])) }
func (n note) key() []byte          { return n[noteHeaderBytes:n.keyEnd():n.keyEnd()] }
func (n note) delta() record.Record { return record.Record(n[n.keyEnd():]) }
func (n note) isBlind() bool        { return n[0] == noteBlind }
func (n note) isFinished() bool     { return n[0] == noteFinished }
func (n note) finish()              { n[0] = noteFinished }

func (r *recent) add(state byte, key []byte, delta record.Record) {
	notes := binary.LittleEndian.AppendUint64(append(r.notes, state), uint64(len(delta))<<32|uint64(len(key)))
	r.notes = append(append(notes, key...), delta...)
	if r.count++; r.count-len(r.links) >= maxUnindexed {
		r.updateIndex()
	}
}

func (r *recent) at(offset int) note {
	n := note(r.notes[offset:])
	end := n.keyEnd() + int(binary.LittleEndian.Uint32(n[5:]))
	return n[:end:end]
}

// all yields the notes that are not finished, oldest first, with their offsets. It leaves the index alone.
func (r *recent) all() iter.Seq2[int, note] {
	return func(yield func(int, note) bool) {
		for offset := 0; offset < len(r.notes); {
			n := r.at(offset)
			if !n.isFinished() && !yield(offset, n) {
				return
			}
			offset += len(n)
		}
	}
}

// of yields a key's notes that are not finished, newest first. Those that are finished are the oldest.
func (r *recent) of(key []byte) iter.Seq[note] {
	return func(yield func(note) bool) {
		if r.count == 0 {
			return
		}
		r.updateIndex()
		hash := uint32(maphash.Bytes(recentSeed, key))
		for number := *r.bucket(hash); number != 0; number = r.links[number-1].older {
			if l := r.links[number-1]; l.hash == hash {
				n := r.at(l.offset)
				if string(n.key()) == string(key) && (n.isFinished() || !yield(n)) {
					return
				}
			}
		}
	}
}

func (r *recent) bucket(hash uint32) *int32 { return &r.buckets[int(hash)&(len(r.buckets)-1)] }

func (r *recent) updateIndex() {
	linked := len(r.links)
	r.links = slices.Grow(r.links, r.count-linked)
	for r.indexed < len(r.notes) {
		n := r.at(r.indexed)
		r.links = append(r.links, link{offset: r.indexed, hash: uint32(maphash.Bytes(recentSeed, n.key()))})
		r.indexed += len(n)
	}
	if r.count > linksPerBucket*len(r.buckets) {
		r.buckets, linked = make([]int32, max(leastBuckets, 1<<bits.Len(uint(r.count)))), 0
	}
	for i := linked; i < len(r.links); i++ {
		bucket := r.bucket(r.links[i].hash)
		r.links[i].older, *bucket = *bucket, int32(i+1)
	}
}

// sortedNote stands for a note while they are sorted.
type sortedNote struct {
	start  uint64 // of its key, which settles most comparisons
	offset int
}

// sorted returns the notes that are not finished, by key and then by age. It leaves the index alone.
func (r *recent) sorted() []sortedNote {
	// Users' keys and request IDs differ in other digits, so each kind takes fewer passes by itself.
	places, spare := make([]sortedNote, r.count), make([]sortedNote, r.count)
	others, ids := places[:0], spare[:0]
	for offset, n := range r.all() {
		if place := (sortedNote{firstEight(n.key()), offset}); n.key()[0] >= kv.SpaceTimed {
			ids = append(ids, place)
		} else {
			others = append(others, place)
		}
	}
	places = append(others, ids...)
	sortByStart(places[:len(others)], spare)
	sortByStart(places[len(others):], spare)
	for rest := places; len(rest) > 1; {
		n := 1
		for n < len(rest) && rest[n].start == rest[0].start {
			n++
		}
		if n > 1 { // They are nearly always of one key, and so in order already.
			slices.SortFunc(rest[:n], func(a, b sortedNote) int {
				return cmp.Or(bytes.Compare(r.at(a.offset).key(), r.at(b.offset).key()), a.offset-b.offset)
			})
		}
		rest = rest[n:]
	}
	return places
}

// firstEight returns the first eight bytes of a key, padded with zeros, as a number.
func firstEight(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var start [8]byte
	copy(start[:], key)
	return binary.BigEndian.Uint64(start[:])
}

// sortByStart is a stable radix sort. Keys start with hashes, so a sort by comparisons would guess half of its branches wrong.
func sortByStart(notes, spare []sortedNote) {
	var differing uint64
	for _, n := range notes {
		differing |= n.start ^ notes[0].start
	}
	from, to := notes, spare[:len(notes)]
	for differing != 0 {
		shift := uint(bits.TrailingZeros64(differing)) % 64
		differing &^= 0xff << shift
		var next [256]int32
		for _, n := range from {
			next[byte(n.start>>shift)]++
		}
		sum := int32(0)
		for digit, count := range &next {
			next[digit], sum = sum, sum+count
		}
		for _, n := range from {
			place := &next[byte(n.start>>shift)]
			to[*place] = n
			*place++
		}
		from, to = to, from
	}
	copy(notes, from)
}
