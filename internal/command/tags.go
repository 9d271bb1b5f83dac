package command

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// TAGSCAN, TAGEXPORT and TAGERASE take all the keys that share a {hash tag}, which is
// usually one player. Those keys lie side by side (see layout.go), so one seek finds them.

var (
	errNoTag       = errors.New("ERR the key has no {hash tag}")
	errTooManyKeys = errors.New("ERR the names of this tag's keys take more than 4 MiB; use TAGSCAN")
)

// tag is a hash tag, without its braces.
type tag struct {
	slot view.Slot
	name []byte
}

// tagOf returns the tag of a user's kv key. Its name is nil if there is none.
func tagOf(key []byte) tag {
	return tag{view.Slot(keyPlace(key) >> keyHashBits), view.TagOf(key[keyPrefixLen:])}
}

// tagKeys yields the tag's kv keys from a place on. The caller must not use the state meanwhile.
func (x *execution) tagKeys(t tag, from uint64, yield func(key []byte) bool) {
	if t.name == nil {
		x.fail(errNoTag)
		return
	}
	// Only the disk has the keys in order, and a head must not wait for that inside its replica.
	if !x.turn.Budget.Take(math.MaxInt32 >> 10) {
		x.fail(errOverBudget)
	}
	if x.err != nil {
		return
	}
	first, last := tagPlaces(t.slot, t.name)
	x.state.Keys(appendKeyPlace(nil, max(first, min(from, last+1))), func(key []byte) bool {
		if keyPlace(key) > last {
			return false
		}
		return !bytes.Equal(tagOf(key).name, t.name) || yield(key) // A few other keys may share these places.
	})
}

func (x *execution) mayRead(key []byte) bool {
	return x.user.Keys().Allow(key[keyPrefixLen:], acl.Read)
}

// tagScan is SCAN for one tag: TAGSCAN key cursor [MATCH pattern] [COUNT n]
func tagScan(x *execution, c call, _ Protocol, out []byte) []byte {
	from, err := strconv.ParseUint(string(c.args[1]), 10, 64)
	if err != nil {
		x.fail(errCursor)
	}
	s, err := parseScanOptions(c.args[2:], "")
	if err != nil {
		x.fail(err)
	}
	var names [][]byte
	pager := pager{left: s.count}
	x.tagKeys(tagOf(c.key()), from, func(key []byte) bool {
		if !x.mayRead(key) {
			return pager.passOver(keyPlace(key))
		} else if !pager.admit(keyPlace(key)) {
			return false
		}
		matched, work := s.match(key[keyPrefixLen:], &pager)
		if x.compute(work); matched {
			names = append(names, bytes.Clone(key[keyPrefixLen:]))
		}
		return x.err == nil
	})
	for _, name := range names {
		x.refuseOverdue(appendKey(nil, view.SlotOf(name), name))
	}
	return AppendScan(out, pager.next, names)
}

// tagExport replies with the commands that would build the tag's keys anew, as they are at one instant.
func tagExport(x *execution, c call, _ Protocol, out []byte) []byte {
	var keys [][]byte
	size, passed := 0, 0 // of the user's names, and of all
	x.tagKeys(tagOf(c.key()), 0, func(key []byte) bool {
		if x.mayRead(key) {
			keys = append(keys, bytes.Clone(key))
			size += len(key)
		}
		passed += len(key)
		if size > maxPageSize {
			x.fail(errTooManyKeys)
		} else if passed > pieceSize {
			x.takeLong()
		}
		return x.err == nil
	})
	for _, key := range keys {
		x.refuseOverdue(key)
	}
	if x.err != nil {
		return out
	}
	const overhead = 48
	x.holdResult(size + overhead*len(keys) + recordsKept(len(keys)))
	slices.SortFunc(keys, func(a, b []byte) int { return bytes.Compare(a[keyPrefixLen:], b[keyPrefixLen:]) })

	// The reply starts with the number of its commands, and may be too large to hold. So they are made twice.
	size = 0
	count := x.export(keys, nil, func(commands []byte) []byte {
		if size += len(commands); size > pieceSize {
			x.takeLong()
		}
		return commands[:0]
	}).count
	return x.export(keys, AppendArray(out, count), x.spill).out
}

// export appends the commands that would build the keys, and passes the result through after each.
func (x *execution) export(keys [][]byte, out []byte, afterEach func(out []byte) []byte) changeList {
	changes := changeList{out: out, wholeKeys: true, afterEach: afterEach}
	for _, key := range keys {
		if x.err != nil {
			break
		}
		each := func(from byte, use func(op kv.Op) (more bool)) {
			x.state.Fields(key, []byte{from}, func(field, value []byte) bool {
				return x.err == nil && use(kv.Op{Kind: kv.Put, Key: key, Field: field, Value: value})
			})
		}
		h := parseHeader(x.state.Get(key, nil))
		changes.addHeader(key[keyPrefixLen:], h)
		each(max(byte(h.keyType), fieldDeadline+1), func(member kv.Op) bool { changes.add(member); return true })
		each(fieldDeadline, func(op kv.Op) bool {
			if op.Field[0] == fieldDeadline {
				changes.addDeadline(op)
			}
			return op.Field[0] == fieldDeadline
		})
	}
	changes.endCommand()
	return changes
}
