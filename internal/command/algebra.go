package command

import (
	"maps"
	"slices"
)

// members is the result of set algebra.
type members map[string]struct{}

// operation combines the sets that have the given kv keys. It visits no more members than they have together.
type operation func(x *execution, keys [][]byte) members

func (m members) addAll(set collection) members {
	set.each(0, memberPlaces, func(name, _ []byte) {
		if _, found := m[string(name)]; !found {
			set.x.gather(len(name))
			m[string(name)] = struct{}{}
		}
	})
	return m
}

// keepIf keeps those that are in the set, or those that are not.
func (m members) keepIf(set collection, inSet bool) {
	for name := range m {
		set.x.visit(1)
		if _, found := set.probe([]byte(name)); found != inSet {
			delete(m, name)
		}
	}
}

// sets checks the type of every key before any work is done, as Redis does.
func (x *execution) sets(keys [][]byte) []collection {
	sets := make([]collection, len(keys))
	for i, key := range keys {
		sets[i] = collection{x, key, typeSet}
		sets[i].count()
	}
	return sets
}

func union(x *execution, keys [][]byte) members {
	all := members{}
	for _, set := range x.sets(keys) {
		all.addAll(set)
	}
	return all
}

func intersection(x *execution, keys [][]byte) members {
	sets := x.sets(keys)
	smallest := slices.MinFunc(sets, func(a, b collection) int { return a.count() - b.count() })
	common := members{}.addAll(smallest)
	for _, set := range sets {
		if set.count() == 0 {
			return nil
		} else if !slices.Equal(set.key, smallest.key) {
			common.keepIf(set, true)
		}
	}
	return common
}

func difference(x *execution, keys [][]byte) members {
	sets := x.sets(keys)
	left := members{}.addAll(sets[0])
	for _, set := range sets[1:] {
		if set.count() < len(left) {
			set.each(0, memberPlaces, func(name, _ []byte) { delete(left, string(name)) })
		} else if len(left) > 0 {
			left.keepIf(set, false)
		}
	}
	return left
}

// reply is SUNION, SINTER or SDIFF.
func (combine operation) reply(x *execution, c call, p Protocol, out []byte) []byte {
	names := slices.Sorted(maps.Keys(combine(x, c.keys)))
	out = AppendSet(out, p, len(names))
	for _, name := range names {
		out = x.spill(AppendBulk(out, name))
	}
	return out
}

// store is SUNIONSTORE, SINTERSTORE or SDIFFSTORE.
func (combine operation) store(x *execution, c call) result {
	names := slices.Sorted(maps.Keys(combine(x, c.keys[1:])))
	if old := x.kind(c.key()); old.exists() {
		x.remove(c.key(), old)
	}
	set := x.set(c)
	for _, name := range names {
		set.put([]byte(name), nil)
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
	count := int64(len(intersection(x, c.keys)))
	if limit > 0 {
		count = min(count, limit)
	}
	return integer(count)
}
