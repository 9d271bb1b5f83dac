package command

import "bytes"

// Set algebra and random picks cannot pass each member straight on to the reply.
// They go through here, which bounds the time that they take and the memory that they hold.

// briefVisits take under a millisecond.
const briefVisits = 2048

// visit counts members that are looked at.
func (x *execution) visit(members int) {
	if x.visits += members; x.visits > maxVisits {
		x.overworked = true
		x.fail(errVisitsTooMany)
	} else if x.visits > briefVisits {
		x.takeLong()
	}
}

// takeLong stops a read that is where it must not take long, so that it can be run elsewhere.
func (x *execution) takeLong() {
	if x.sink != nil && !x.sink.MayTakeLong() {
		x.fail(errSinkClosed)
	}
}

// compute counts work that takes about as long as looking at so many members.
func (x *execution) compute(members int) {
	x.visit(members)
	x.doWork(members)
}

// gathered is the memory that some members take.
type gathered int

// add counts one more.
func (g *gathered) add(x *execution, name []byte) {
	const overhead = 32
	if *g += gathered(overhead + len(name)); *g > maxGathered {
		x.fail(errGathersTooMuch)
	}
	x.holdResult(2 * int(*g)) // Scores, and lists that have grown, take as much again.
}

// memberPlaces is the end of the range of members' places.
const memberPlaces = 1 << memberHashBits

// each yields the members whose places are in [from, to). yield must copy what it keeps, and not use the state.
func (c collection) each(from, to uint64, yield func(name, value []byte)) {
	x := c.x
	if x.compute(1); x.err != nil {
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

// A pick from a large collection reads one bucket: a range of places that holds bucketSize members on
// average. Taking the member at a random place would be simpler, but it favours those that follow a gap,
// and a loot table must be fair. So a pick also draws one of bucketRoom positions, and starts again if the
// bucket has nobody there. Every member then has the same chance, unless its bucket has overflowed,
// which about one in 10^10 does.
const (
	bucketSize = 8
	bucketRoom = 32
)

// pick returns the names of n members that are drawn at random. If they must be distinct, it returns no more than there are.
func (c collection) pick(n int64, distinct bool) (names [][]byte) {
	count := c.count()
	if distinct || count == 0 {
		n = min(n, int64(count))
	}
	if n > maxGathered/32 {
		c.x.fail(errGathersTooMuch)
	}
	if n <= 0 || c.x.err != nil {
		return nil
	}
	if c.x.compute(int(n)); c.x.err != nil {
		return nil
	}
	var size gathered
	keep := func(name []byte) {
		size.add(c.x, name)
		names = append(names, bytes.Clone(name))
	}
	if count/bucketRoom > int(n) {
		c.pickFromBuckets(count, int(n), distinct, keep)
		return names
	}
	c.pickInOnePass(count, int(n), distinct, keep) // The buckets would be about as much to read.
	c.x.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func (c collection) pickInOnePass(count, n int, distinct bool, keep func(name []byte)) {
	times := map[int]int{} // by a member's position
	for last := count - n; last < count; last++ {
		if !distinct {
			times[c.x.random.IntN(count)]++
		} else if i := c.x.random.IntN(last + 1); times[i] == 0 { // Floyd's algorithm
			times[i] = 1
		} else {
			times[last] = 1
		}
	}
	position := 0
	c.each(0, memberPlaces, func(name, _ []byte) {
		for i := 0; i < times[position] && c.x.err == nil; i++ {
			keep(name)
		}
		position++
	})
}

func (c collection) pickFromBuckets(count, n int, distinct bool, keep func(name []byte)) {
	buckets, drawn := uint64(count/bucketSize), map[string]bool{}
	for n > 0 && c.x.err == nil {
		bucket, position := c.x.random.Uint64N(buckets), c.x.random.IntN(bucketRoom)
		c.each(bucket*memberPlaces/buckets, (bucket+1)*memberPlaces/buckets, func(name, _ []byte) {
			if position--; position == -1 && !drawn[string(name)] {
				drawn[string(name)] = distinct
				keep(name)
				n--
			}
		})
	}
}
