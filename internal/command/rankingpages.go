package command

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A ranking's pages are stored as below. This is part of the disk format.
//
// A branch has each child's number and its bound as an item. A value of its own has each child's count.
//
// A write logs a whole leaf, and neighbours mostly share the start of their scores and of their names. So an entry is:
//   - a byte whose halves say how many bytes of its score are the last entry's, and how many follow (the rest are zeros);
//   - those that follow;
//   - a byte that says how many bytes of its name are the last entry's;
//   - the rest of its name, as an item.

const maxSharedName = 255

// unpacker reads numbers and items from stored bytes, which a restore may have brought from anywhere.
type unpacker struct {
	rest   []byte
	broken bool
}

func (u *unpacker) number() uint64 {
	n, size := binary.Uvarint(u.rest)
	if size <= 0 {
		u.rest, u.broken = nil, true
		return 0
	}
	u.rest = u.rest[size:]
	return n
}

func (u *unpacker) take(size uint64) (taken []byte) {
	if size > uint64(len(u.rest)) {
		u.rest, u.broken = nil, true
		return nil
	}
	taken, u.rest = u.rest[:size:size], u.rest[size:]
	return taken
}

func (u *unpacker) byte() int {
	if b := u.take(1); b != nil {
		return int(b[0])
	}
	return 0
}

func (u *unpacker) item() []byte { return u.take(u.number()) }

func appendItem(out, item []byte) []byte {
	return append(binary.AppendUvarint(out, uint64(len(item))), item...)
}

func sharedStart(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func appendLeaf(out []byte, entries [][]byte) []byte {
	var lastScore, lastName []byte
	for _, entry := range entries {
		score, name := entry[:scoreLen], entry[scoreLen:]
		ofScore, ofName := sharedStart(score, lastScore), min(sharedStart(name, lastName), maxSharedName)
		own := bytes.TrimRight(score[ofScore:], "\x00")
		out = append(append(out, byte(ofScore<<4|len(own))), own...)
		out = appendItem(append(out, byte(ofName)), name[ofName:])
		lastScore, lastName = score, name
	}
	return out
}

// nextEntry turns one entry of a leaf into the next, in its place. The first follows one that is scoreLen zeros.
func (u *unpacker) nextEntry(entry []byte) []byte {
	lengths := u.byte()
	ofScore, own, ofName := lengths>>4, u.take(uint64(lengths&15)), u.byte()
	if ofScore+len(own) > scoreLen || scoreLen+ofName > len(entry) {
		u.rest, u.broken = nil, true
		return entry
	}
	clear(entry[ofScore:scoreLen])
	copy(entry[ofScore:], own)
	return append(entry[:scoreLen+ofName], u.item()...)
}

// eachInLeaf yields the entries of a stored leaf, each until the next. If they are not t.count, the execution fails.
func (r *ranking) eachInLeaf(t subtree, yield func(entry []byte)) {
	var u unpacker
	u.rest, _ = r.x.get(r.key, r.field(fieldPage, t.number))
	entry, left := append(r.x.value[:0], make([]byte, scoreLen)...), min(t.count, maxLeafEntries)
	for ; len(u.rest) > 0 && left > 0; left-- {
		entry = u.nextEntry(entry)
		yield(entry)
	}
	r.x.value = entry
	if u.broken || len(u.rest) > 0 || left > 0 || t.count <= 0 || t.count > maxLeafEntries {
		r.x.fail(errBrokenRanking)
	}
}

// readLeaf returns entries that the caller may keep. They are of no use if the execution has failed.
func (r *ranking) readLeaf(t subtree) [][]byte {
	entries, all := make([][]byte, 0, min(max(t.count, 0), maxLeafEntries)+1), make([]byte, 0, maxLeafBytes)
	r.eachInLeaf(t, func(entry []byte) {
		all = append(all, entry...)
		entries = append(entries, slices.Clip(all[len(all)-len(entry):]))
	})
	return entries
}

// eachInBranch yields the children of a stored branch with their bounds, until yield returns false.
// It yields none, and the execution fails, unless their counts add up to t.count.
func (r *ranking) eachInBranch(t subtree, yield func(child subtree, bound []byte) bool) {
	var items, counts unpacker
	items.rest, _ = r.x.get(r.key, r.field(fieldPage, t.number))
	counts.rest, _ = r.x.get(r.key, r.field(fieldCounts, t.number))
	if !addUpTo(counts, t.count) {
		r.x.fail(errBrokenRanking)
	}
	for len(counts.rest)+len(items.rest) > 0 && r.x.err == nil {
		child, bound := subtree{number: items.number(), count: int(counts.number())}, items.item()
		if items.broken || counts.broken {
			r.x.fail(errBrokenRanking)
		} else if !yield(child, bound) {
			return
		}
	}
}

func addUpTo(counts unpacker, total int) bool {
	for {
		count := int(counts.number())
		if count <= 0 || count > total {
			return false
		}
		total -= count
		if len(counts.rest) == 0 {
			return total == 0
		}
	}
}

func appendBounds(out []byte, branch *page) []byte {
	for i, child := range branch.children {
		out = appendItem(binary.AppendUvarint(out, child.number), branch.items[i])
	}
	return out
}

func appendCounts(out []byte, branch *page) []byte {
	for _, child := range branch.children {
		out = binary.AppendUvarint(out, uint64(child.count))
	}
	return out
}
