package command

import (
	"bytes"
	"math/rand/v2"
)

// Set algebra, random picks and copies cannot pass each member straight on to the reply.
// They go through here, which bounds the time that they take and the memory that they hold.

// visit counts members that are looked at.
func (x *execution) visit(members int) {
	if x.visits += members; x.visits > maxVisits {
		x.fail(errVisitsTooMany)
	}
}

// compute counts work that takes about as long as looking at so many members.
func (x *execution) compute(members int) {
	if x.visit(members); !x.turn.Budget.Take(members) {
		x.fail(errOverBudget)
	}
}

// gather counts a member that is held until the request ends.
func (x *execution) gather(size int) {
	const overhead = 32
	if x.gathered += overhead + size; x.gathered > maxGathered {
		x.fail(errGathersTooMuch)
	}
}

// memberPlaces is the end of the range of members' places.
const memberPlaces = 1 << memberHashBits

// each yields the members whose places are in [from, to). yield must copy what it keeps, and not use the state.
func (c collection) each(from, to uint64, yield func(name, value []byte)) {
	x := c.x
	if x.err != nil {
		return
	}
	x.state.Fields(c.key, appendMemberPlace(nil, c.keyType, from), func(field, value []byte) bool {
		if keyType(field[0]) != c.keyType || memberPlace(field) >= to {
			return false
		}
		x.countRead(len(field) + len(value))
		x.visit(1)
		yield(field[memberPrefixLen:], value)
		return x.err == nil
	})
}

// names returns the names of the members whose places are in [from, to).
func (c collection) names(from, to uint64) (names [][]byte) {
	c.each(from, to, func(name, _ []byte) { names = append(names, bytes.Clone(name)) })
	return names
}

// A pick from a large collection reads one bucket: a range of places that holds bucketSize members on
// average. Taking the member at a random place would be simpler, but it favours those that follow a gap,
// and a loot table must be fair. So a pick also draws one of bucketRoom positions, and starts again if the
// bucket has nobody there. Every member then has the same chance, unless its bucket has overflowed,
// which one in 10^10 does.
const (
	bucketSize = 8
	bucketRoom = 32
)

// pick yields the names of n members that are drawn at random. If they must be
// distinct, it yields no more than there are. yield may use the state, but not change it.
func (c collection) pick(n int64, distinct bool, yield func(name []byte)) {
	count := c.count()
	if distinct {
		n = min(n, int64(count))
	}
	if n == 0 || count == 0 {
		return
	}
	var draw func() (name []byte, ok bool)
	if int64(count/bucketRoom) <= n { // The picks would read about as much.
		draw = c.drawFromAll(distinct)
	} else {
		draw = c.drawFromBuckets(count, distinct)
	}
	for n > 0 && c.x.err == nil && c.count() > 0 { // A state that has given up on a read appears empty.
		c.x.visit(1)
		if name, ok := draw(); ok {
			c.x.gather(len(name))
			yield(name)
			n--
		}
	}
}

func (c collection) drawFromAll(distinct bool) func() ([]byte, bool) {
	var names [][]byte
	c.each(0, memberPlaces, func(name, _ []byte) {
		c.x.gather(len(name))
		names = append(names, bytes.Clone(name))
	})
	return func() ([]byte, bool) {
		if len(names) == 0 {
			return nil, false
		}
		i, last := rand.N(len(names)), len(names)-1
		name := names[i]
		if distinct {
			names[i], names = names[last], names[:last]
		}
		return name, true
	}
}

func (c collection) drawFromBuckets(count int, distinct bool) func() ([]byte, bool) {
	buckets, drawn := uint64(min(count/bucketSize, memberPlaces)), map[string]bool{}
	return func() ([]byte, bool) {
		bucket := rand.N(buckets)
		names := c.names(bucket*memberPlaces/buckets, (bucket+1)*memberPlaces/buckets)
		i := rand.N(max(bucketRoom, len(names)))
		if i >= len(names) || drawn[string(names[i])] {
			return nil, false
		}
		drawn[string(names[i])] = distinct
		return names[i], true
	}
}
