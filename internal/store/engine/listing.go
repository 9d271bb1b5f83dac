package engine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// keyPacker makes the keys of a table's list.
type keyPacker struct{ packed, last []byte }

// add takes the table's rows in order.
func (p *keyPacker) add(row []byte) {
	key := row[:comparer.Split(row)]
	if bytes.Equal(key, p.last) {
		return
	}
	shared := 0
	for shared < min(len(key), len(p.last)) && key[shared] == p.last[shared] {
		shared++
	}
	p.packed = binary.AppendUvarint(binary.AppendUvarint(p.packed, uint64(shared)), uint64(len(key)-shared))
	p.packed, p.last = append(p.packed, key[shared:]...), append(p.last[:shared], key[shared:]...)
}

// Bounds on the keys that wait in memory for their tables' lists. Any other table is read for its list, which
// costs a fifth as much as to compact it: the largest, and those of a copy, whose lists are made when it is installed.
const (
	maxPackedBytes = 16 << 20
	maxFreshTables = 3
)

// lister is a marker that also packs its table's keys as they are written.
type lister struct {
	marker
	keyPacker
	fresh *freshKeys
}

func (l *lister) AddPointKey(key pebble.InternalKey, _ []byte) error {
	if len(l.packed) <= maxPackedBytes {
		if cap(l.packed)-len(l.packed) < 2*len(key.UserKey) { // By itself, append would grow it by only a quarter.
			l.packed = slices.Grow(l.packed, min(len(l.packed), maxPackedBytes-len(l.packed))+4<<10)
		}
		l.add(key.UserKey)
	}
	return nil
}

func (l *lister) FinishTable(out []byte) ([]byte, error) {
	marked, err := l.marker.FinishTable(out)
	if len(l.packed) <= maxPackedBytes {
		l.fresh.put(string(marked[len(out):]), l.packed)
	}
	return marked, err
}

// freshKeys has the keys of the tables that have just been finished.
type freshKeys struct {
	mu    sync.Mutex
	lists []keyList
}

func (f *freshKeys) put(mark string, keys []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.lists) == maxFreshTables {
		f.lists = slices.Delete(f.lists, 0, 1)
	}
	f.lists = append(f.lists, keyList{mark: mark, keys: keys})
}

func (f *freshKeys) take(mark string) (keys []byte, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, list := range f.lists {
		if list.mark == mark {
			f.lists = slices.Delete(f.lists, i, i+1)
			return list.keys, true
		}
	}
	return nil, false
}
