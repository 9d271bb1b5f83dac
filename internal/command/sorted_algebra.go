package command

import (
	"bytes"
	"errors"
	"iter"
	"math"
	"slices"
)

// The result of ZUNION and its kin is in the order of its scores, so unlike that of set algebra it is whole in memory.

var errWeight = errors.New("ERR weight value is not a float")

// sortedOperation is one kind of algebra on sorted sets.
type sortedOperation uint8

const (
	sortedUnion sortedOperation = iota
	sortedIntersection
	sortedDifference
)

// input is a sorted set or a set, which may be missing.
type input struct {
	collection
	size   int
	weight float64
}

func (x *execution) inputs(keys [][]byte) []input {
	inputs := make([]input, len(keys))
	for i, key := range keys {
		t := typeSorted
		if x.kind(key).keyType == typeSet {
			t = typeSet
		}
		members := collection{x, key, t}
		inputs[i] = input{members, members.count(), 1}
	}
	return inputs
}

// membersOf is set algebra on the inputs' names.
func membersOf(x *execution, op operation, inputs []input) iter.Seq[string] {
	sets := make([]collection, len(inputs))
	for i, in := range inputs {
		sets[i] = in.collection
	}
	return op.membersOf(x, sets)
}

// combination is a parsed command.
type combination struct {
	inputs     []input
	aggregate  func(a, b float64) float64
	withScores bool
}

// As in Redis, a NaN from infinities counts as 0 in a sum, and is passed over by the others.
func sumOfScores(a, b float64) float64 { return orZero(a + b) }

func leastScore(a, b float64) float64 {
	if b < a {
		return b
	}
	return a
}

func greatestScore(a, b float64) float64 { return -leastScore(-a, -b) }

func orZero(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}

func (op sortedOperation) parse(x *execution, keys, options [][]byte, stores bool) combination {
	c := combination{inputs: x.inputs(keys), aggregate: sumOfScores}
	for weighs := op != sortedDifference; len(options) > 0 && x.err == nil; options = options[1:] {
		switch option := options[0]; {
		case Is(option, "weights") && weighs && len(options) > len(keys):
			for i := range c.inputs {
				c.inputs[i].weight = x.score(options[1+i], errWeight)
			}
			options = options[len(keys):]
		case Is(option, "aggregate") && weighs && len(options) > 1:
			switch options = options[1:]; {
			case Is(options[0], "sum"):
				c.aggregate = sumOfScores
			case Is(options[0], "min"):
				c.aggregate = leastScore
			case Is(options[0], "max"):
				c.aggregate = greatestScore
			default:
				x.fail(errSyntax)
			}
		case Is(option, "withscores") && !stores:
			c.withScores = true
		default:
			x.fail(errSyntax)
		}
	}
	return c
}

// entries returns the result, in order.
func (op sortedOperation) entries(x *execution, c combination) (entries [][]byte) {
	if op != sortedDifference { // Redis adds in this order, and a sum of floats depends on it.
		slices.SortStableFunc(c.inputs, func(a, b input) int { return a.size - b.size })
	}
	switch op {
	case sortedUnion:
		entries = c.unite(x)
	case sortedIntersection:
		entries = c.weigh(x, intersection, c.inputs)
	case sortedDifference:
		entries = c.weigh(x, difference, c.inputs[:1])
	}
	if x.err != nil {
		return nil
	}
	slices.SortFunc(entries, bytes.Compare)
	return entries
}

func (c combination) unite(x *execution) (entries [][]byte) {
	var size gathered
	scores := map[string]float64{}
	for _, in := range c.inputs {
		in.each(0, memberPlaces, func(name, value []byte) {
			score := orZero(in.weight * in.scoreIn(value))
			if earlier, found := scores[string(name)]; found {
				score = c.aggregate(earlier, score)
			} else {
				size.add(x, name)
			}
			scores[string(name)] = score
		})
	}
	for name, score := range scores {
		entries = append(entries, newEntry(score, []byte(name)))
	}
	return entries
}

// weigh gives each member that the operation leaves a score from the scored inputs, all of which have it.
func (c combination) weigh(x *execution, op operation, scored []input) (entries [][]byte) {
	var size gathered
	for member := range membersOf(x, op, c.inputs) {
		name, total := []byte(member), 0.0
		size.add(x, name)
		x.visit(len(scored))
		for i, in := range scored {
			score, _ := in.score(name)
			if score = float64(score * in.weight); i == 0 { // The conversion keeps any machine from fusing this with the sum.
				total = orZero(score)
			} else {
				total = c.aggregate(total, score)
			}
		}
		entries = append(entries, newEntry(total, name))
	}
	return entries
}

// reply is ZUNION, ZINTER or ZDIFF.
func (op sortedOperation) reply(x *execution, c call, p Protocol, out []byte) []byte {
	parsed := op.parse(x, c.keys, c.args[1+len(c.keys):], false)
	entries := op.entries(x, parsed)
	out = appendMembersHeader(out, p, len(entries), parsed.withScores)
	for _, entry := range entries {
		out = x.spill(appendEntry(out, p, entry, parsed.withScores))
	}
	return out
}

// store is ZUNIONSTORE, ZINTERSTORE or ZDIFFSTORE.
func (op sortedOperation) store(x *execution, c call) result {
	return x.storeSorted(c.key(), op.entries(x, op.parse(x, c.keys[1:], c.args[1+len(c.keys):], true)))
}

func zintercard(x *execution, c call) result {
	inputs := x.inputs(c.keys)
	limit := x.parseCardLimit(c)
	return countUpTo(limit, membersOf(x, intersection, inputs))
}
