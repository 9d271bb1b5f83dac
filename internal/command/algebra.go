package command

import (
	"iter"
	"maps"
	"slices"
)

// All sets keep their members in one order, that of their places. So set algebra can work through
// one range of places at a time, and its memory does not grow with the sets.

// pageMembers is about how many members are in memory at a time.
const pageMembers = 1024

// operation is one kind of set algebra. Its result comes from the members of the first few sets.
type operation struct {
	// sources may reorder the sets, and returns how many those are.
	sources func(sets []collection) int
	// inOthers says whether a member must be in each of the other sets, or in none of them.
	inOthers bool
}

var (
	union        = operation{sources: func(sets []collection) int { return len(sets) }}
	difference   = operation{sources: func([]collection) int { return 1 }}
	intersection = operation{sources: smallestFirst, inOthers: true}
)

func smallestFirst(sets []collection) int {
	for i := range sets {
		if sets[i].count() < sets[0].count() {
			sets[0], sets[i] = sets[i], sets[0]
		}
	}
	return 1
}

// members yields the result for the sets that have the given kv keys. It may be run again, and its user may read the state.
func (op operation) members(x *execution, keys [][]byte) iter.Seq[string] {
	sets := make([]collection, len(keys))
	for i, key := range keys {
		sets[i] = collection{x, key, typeSet}
		sets[i].count() // Redis checks every key's type, even if the result must be empty.
	}
	sources, total := op.sources(sets), 0
	for _, set := range sets[:sources] {
		total += set.count()
	}
	pages := uint64(1 + total/pageMembers)
	return func(yield func(string) bool) {
		for i := uint64(0); i < pages && x.err == nil; i++ {
			page := gather(sets[:sources], i*memberPlaces/pages, (i+1)*memberPlaces/pages)
			for _, name := range page {
				if op.admits(sets[sources:], []byte(name)) && !yield(name) {
					return
				}
			}
		}
	}
}

// gather returns the members of any of the sets whose places are in [from, to).
func gather(sets []collection, from, to uint64) []string {
	var size gathered
	names := map[string]bool{}
	for _, set := range sets {
		set.each(from, to, func(name, _ []byte) {
			if !names[string(name)] {
				size.add(set.x, name)
				names[string(name)] = true
			}
		})
	}
	return slices.Sorted(maps.Keys(names))
}

func (op operation) admits(others []collection, name []byte) bool {
	for _, set := range others {
		set.x.visit(1)
		if _, found := set.probe(name); found != op.inOthers || set.x.err != nil {
			return false
		}
	}
	return true
}

// reply is SUNION, SINTER or SDIFF. It works the result out twice, since a reply starts with its length.
func (op operation) reply(x *execution, c call, p Protocol, out []byte) []byte {
	members, count := op.members(x, c.keys), 0
	for range members {
		count++
	}
	// The second time takes as long, and must not fail when a part of the reply has left.
	firstVisits := x.visits
	x.visits = 0
	out = AppendSet(out, p, count)
	for name := range members {
		out = x.spill(AppendBulk(out, name))
	}
	x.visits = firstVisits
	return out
}

// store is SUNIONSTORE, SINTERSTORE or SDIFFSTORE.
func (op operation) store(x *execution, c call) result {
	var names [][]byte // The key may be one of the sets, so nothing is written until all have been read.
	size := 0
	for name := range op.members(x, c.keys[1:]) {
		if size += len(c.key()) + memberPrefixLen + len(name); size > maxEffects {
			x.fail(errWritesTooMuch)
			break
		}
		names = append(names, []byte(name))
	}
	if old := x.header(c.key()); old.exists() {
		x.remove(c.key(), old)
	}
	set := x.set(c)
	for _, name := range names {
		set.put(name, nil)
	}
	set.resize(len(names))
	return integer(len(names))
}

func sintercard(x *execution, c call) result {
	limit := int64(0)
	for options := c.args[1+len(c.keys):]; len(options) > 0 && x.err == nil; options = options[min(2, len(options)):] {
		if len(options) < 2 || !Is(options[0], "limit") {
			x.fail(errSyntax)
		} else if limit = x.integer(options[1], errNegativeLimit); limit < 0 {
			x.fail(errNegativeLimit)
		}
	}
	count := int64(0)
	for range intersection.members(x, c.keys) {
		if count++; count == limit {
			break
		}
	}
	return integer(count)
}
