package command

import (
	"errors"
	"math"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Redis's errors about sorted sets.
var (
	errScoreIsNaN       = errors.New("ERR resulting score is not a number (NaN)")
	errBothXXAndNX      = errors.New("ERR XX and NX options at the same time are not compatible")
	errTwoConditions    = errors.New("ERR GT, LT, and/or NX options at the same time are not compatible")
	errIncrOfSeveral    = errors.New("ERR INCR option supports a single increment-element pair")
	errCountNotPositive = errors.New("ERR count should be greater than 0")
)

// sortedSet is a collection whose values are scores, and a ranking of the same members.
// It lasts for one command, which must save it after any change.
type sortedSet struct {
	members collection
	ranking
	header header // as the command found it
}

func (x *execution) sortedSet(key []byte) *sortedSet {
	h := x.expect(key, typeSorted)
	return &sortedSet{collection{x, key, typeSorted}, x.openRanking(key, h), h}
}

func (z *sortedSet) count() int { return z.root.count }

// score is probe for a sorted set's members, or a set's, each of which has the score 1.
func (c collection) score(name []byte) (score float64, found bool) {
	value, found := c.probe(name)
	if !found {
		return 0, false
	}
	return c.scoreIn(value), true
}

func (c collection) scoreIn(value []byte) float64 {
	if c.keyType == typeSet {
		return 1
	}
	return scoreIn(value)
}

// add gives a score to a member that the ranking lacks. It keeps the entry.
func (z *sortedSet) add(entry []byte) {
	z.members.put(entry[scoreLen:], entry[:scoreLen])
	z.insert(entry)
}

func (z *sortedSet) remove(entry []byte) {
	z.x.change(kv.Delete, z.key, z.members.field(entry[scoreLen:]), nil)
	z.delete(entry)
}

// removeRanks returns the entries that it has removed.
func (z *sortedSet) removeRanks(ranks span, reversed bool) [][]byte {
	entries := z.entriesToWrite(ranks, reversed)
	for _, entry := range entries {
		z.remove(entry)
	}
	z.save()
	return entries
}

// entriesToWrite fails as soon as the entries are more than one request could change.
func (z *sortedSet) entriesToWrite(ranks span, reversed bool) (entries [][]byte) {
	size := 0
	z.each(ranks, reversed, func(entry []byte) {
		if size += keyPrefixLen + len(entry); size > maxEffects {
			z.x.fail(errWritesTooMuch)
		}
		entries = append(entries, entry)
	})
	return entries
}

func (z *sortedSet) save() {
	z.flush()
	switch body := z.headerBody(); {
	case z.count() == 0:
		z.members.resizeFrom(z.header, -z.header.count())
	case string(body) != string(z.header.body):
		z.x.putHeader(z.key, z.header, header{keyType: typeSorted, body: body})
	}
}

// storeSorted replaces a key, of whatever type, with a sorted set of the entries.
func (x *execution) storeSorted(key []byte, entries [][]byte) result {
	if old := x.kind(key); old.exists() {
		x.remove(key, old)
	}
	z := x.sortedSet(key)
	for _, entry := range entries {
		z.add(entry)
	}
	z.save()
	return integer(len(entries))
}

func storedScoreOrNull(value []byte, found bool) result {
	if !found {
		return null
	}
	return double(scoreIn(value))
}

func zscan(x *execution, c call, _ Protocol, out []byte) []byte {
	return collection{x, c.key(), typeSorted}.scan(out, c.args[1], c.args[2:], namesAndScores, "noscores")
}

func zrank(x *execution, c call) result    { return x.rank(c, false) }
func zrevrank(x *execution, c call) result { return x.rank(c, true) }

func (x *execution) rank(c call, reversed bool) result {
	withScore := len(c.args) > 2
	if len(c.args) > 3 {
		x.fail(WrongArity(c.name))
	} else if withScore && !Is(c.args[2], "withscore") {
		x.fail(errSyntax)
	}
	z := x.sortedSet(c.key())
	score, found := z.members.score(c.args[1])
	if !found && withScore {
		return nullArray
	} else if !found {
		return null
	}
	rank := z.countBelow(newEntry(score, c.args[1]))
	if reversed {
		rank = z.count() - 1 - rank
	}
	if withScore {
		return arrayOf(integer(rank), double(score))
	}
	return integer(rank)
}

// addOptions are ZADD's.
type addOptions struct{ nx, xx, gt, lt, ch, incr bool }

// parse returns the words that follow the options.
func (o *addOptions) parse(words [][]byte) [][]byte {
	for ; len(words) > 0; words = words[1:] {
		switch word := words[0]; {
		case Is(word, "nx"):
			o.nx = true
		case Is(word, "xx"):
			o.xx = true
		case Is(word, "gt"):
			o.gt = true
		case Is(word, "lt"):
			o.lt = true
		case Is(word, "ch"):
			o.ch = true
		case Is(word, "incr"):
			o.incr = true
		default:
			return words
		}
	}
	return nil
}

func zadd(x *execution, c call) result    { return x.addScores(c, addOptions{}) }
func zincrby(x *execution, c call) result { return x.addScores(c, addOptions{incr: true}) }

func (x *execution) addScores(c call, o addOptions) result {
	pairs := o.parse(c.args[1:])
	switch {
	case len(pairs) == 0 || len(pairs)%2 != 0:
		x.fail(errSyntax)
	case o.nx && o.xx:
		x.fail(errBothXXAndNX)
	case o.nx && (o.gt || o.lt) || o.gt && o.lt:
		x.fail(errTwoConditions)
	case o.incr && len(pairs) > 2:
		x.fail(errIncrOfSeveral)
	}
	scores := make([]float64, len(pairs)/2)
	for i := range scores {
		if scores[i] = x.score(pairs[2*i], errNotFloat); len(pairs[2*i+1]) > MaxKey {
			x.fail(errFieldTooLong)
		}
	}
	z, counted, latest := x.sortedSet(c.key()), 0, null
	for i := 0; i < len(scores) && x.err == nil; i++ {
		score, name := scores[i], pairs[2*i+1]
		old, found := z.members.score(name)
		if found && o.nx || !found && o.xx {
			continue
		}
		if o.incr {
			score += old
		}
		switch {
		case math.IsNaN(score):
			x.fail(errScoreIsNaN)
		case !found:
			z.add(newEntry(score, name))
			counted++
		case o.gt && score <= old, o.lt && score >= old:
			continue
		case score != old:
			z.delete(newEntry(old, name))
			z.add(newEntry(score, name))
			counted += int(boolean(o.ch).number)
		}
		if o.incr {
			latest = double(score)
		}
	}
	if z.save(); o.incr {
		return latest
	}
	return integer(counted)
}

func zrem(x *execution, c call) result {
	z := x.sortedSet(c.key())
	for _, name := range c.args[1:] {
		if score, found := z.members.score(name); found {
			z.remove(newEntry(score, name))
		}
	}
	z.save()
	return integer(z.header.count() - z.count())
}

func zpopmin(x *execution, c call) result { return x.popOne(c, false) }
func zpopmax(x *execution, c call) result { return x.popOne(c, true) }

// popOne pops from one key.
func (x *execution) popOne(c call, highest bool) result {
	n := int64(1)
	if len(c.args) > 2 {
		x.fail(errSyntax)
	} else if len(c.args) == 2 {
		if n = x.integer(c.args[1], errNotPositive); n < 0 {
			x.fail(errNotPositive)
		}
	}
	reply := result{kind: resultPairs}
	if len(c.args) == 1 {
		reply.kind = resultArray
	}
	for _, entry := range x.sortedSet(c.key()).pop(n, highest) {
		reply.add(bulk(entry[scoreLen:]))
		reply.add(double(scoreIn(entry)))
	}
	return reply
}

func (z *sortedSet) pop(n int64, highest bool) [][]byte {
	return z.removeRanks(span{0, z.count()}.limit(0, max(n, 0), highest), highest)
}

func zmpop(x *execution, c call) result {
	n, words := int64(1), c.args[1+len(c.keys):]
	if len(words) == 0 || !Is(words[0], "min") && !Is(words[0], "max") {
		x.fail(errSyntax)
		return null
	}
	highest, options := Is(words[0], "max"), words[1:]
	if len(options) >= 2 && Is(options[0], "count") {
		if n, options = x.integer(options[1], errCountNotPositive), options[2:]; n <= 0 {
			x.fail(errCountNotPositive)
		}
	}
	if len(options) > 0 {
		x.fail(errSyntax)
	}
	for _, key := range c.keys {
		if z := x.sortedSet(key); z.count() > 0 {
			pairs := arrayOf()
			for _, entry := range z.pop(n, highest) {
				pairs.add(arrayOf(bulk(entry[scoreLen:]), double(scoreIn(entry))))
			}
			return arrayOf(bulk(key[keyPrefixLen:]), pairs)
		}
	}
	return nullArray
}

func zrandmember(x *execution, c call, p Protocol, out []byte) []byte {
	members := collection{x, c.key(), typeSorted}
	if len(c.args) == 1 {
		return members.pickOne().encode(out, p)
	}
	names, withScores := members.pickWith(c, "withscores")
	out = appendMembersHeader(out, p, len(names), withScores)
	for _, name := range names {
		score, _ := members.score(name)
		out = x.spill(appendEntry(out, p, newEntry(score, name), withScores))
	}
	return out
}
