package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// Every range of a sorted set, whether of ranks, scores or names, is first made a span of ranks.
// So counting a range, or skipping part of it with LIMIT, visits none of its members.

var (
	errScoreRange  = errors.New("ERR min or max is not a float")
	errNameRange   = errors.New("ERR min or max not valid string range item")
	errLimitByRank = errors.New("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	errScoresByLex = errors.New("ERR syntax error, WITHSCORES not supported in combination with BYLEX")
)

// rangeKind is what the ends of a range name.
type rangeKind uint8

const (
	byRank rangeKind = iota
	byScore
	byName
)

// open parses a range's ends, and only then looks at the key, as Redis does.
func (kind rangeKind) open(x *execution, key, low, high []byte) (*sortedSet, span) {
	switch kind {
	case byScore:
		first, end := x.scoreLimit(low, false), x.scoreLimit(high, true)
		z := x.sortedSet(key)
		return z, span{z.countBelow(first), z.countBelow(end)}
	case byName:
		if !isNameLimit(low) || !isNameLimit(high) {
			x.fail(errNameRange)
		}
		z := x.sortedSet(key)
		return z, span{z.rankAtName(low, false), z.rankAtName(high, true)}
	default:
		first, last := x.integer(low, errNotInteger), x.integer(high, errNotInteger)
		z := x.sortedSet(key)
		count := int64(z.count())
		if first < 0 {
			first += count
		}
		if last < 0 {
			last += count
		}
		return z, span{int(min(max(first, 0), count)), int(max(min(last, count-1), -1) + 1)}
	}
}

// scoreLimit returns what the entries that come before one end of a range are less than.
func (x *execution) scoreLimit(word []byte, isHigh bool) []byte {
	word, excluded := bytes.CutPrefix(word, []byte("("))
	score, _, ok := x.strtod(bytes.TrimLeft(word, " \t\n\v\f\r"))
	if !ok && len(word) > 0 { // Redis takes no digits for 0.
		x.fail(errScoreRange)
	}
	limit := sortable(score)
	if excluded != isHigh {
		limit++
	}
	return binary.BigEndian.AppendUint64(nil, limit)
}

func isNameLimit(word []byte) bool {
	return Is(word, "-") || Is(word, "+") || len(word) > 0 && (word[0] == '(' || word[0] == '[')
}

// rankAtName counts the members that come before one end of a range. As in Redis, they should all have one score.
func (z *sortedSet) rankAtName(word []byte, isHigh bool) int {
	if Is(word, "+") {
		return z.count()
	} else if Is(word, "-") || z.count() == 0 {
		return 0
	}
	var limit []byte
	z.each(span{0, 1}, false, func(first []byte) { limit = slices.Concat(first[:scoreLen], word[1:]) })
	if z.x.err == nil && (word[0] == '(') != isHigh {
		limit = append(limit, 0)
	}
	return z.countBelow(limit)
}

// limit is LIMIT: it skips offset ranks from the low end, or else the high one, and keeps count of the rest, or all if that is negative.
func (s span) limit(offset, count int64, reversed bool) span {
	size := int64(s.size())
	if offset < 0 || offset >= size {
		return span{}
	}
	if count < 0 || count > size-offset {
		count = size - offset
	}
	if reversed {
		offset = size - offset - count
	}
	return span{s.first + int(offset), s.first + int(offset+count)}
}

// count is ZCOUNT or ZLEXCOUNT.
func (kind rangeKind) count(x *execution, c call) result {
	_, ranks := kind.open(x, c.key(), c.args[1], c.args[2])
	return integer(ranks.size())
}

// remove is one of the ZREMRANGEBY commands.
func (kind rangeKind) remove(x *execution, c call) result {
	z, ranks := kind.open(x, c.key(), c.args[1], c.args[2])
	if z.count() > 0 && ranks.size() == z.count() { // That takes one Op, however many they are.
		x.remove(z.key, z.header)
	} else {
		z.removeRanks(ranks, false)
	}
	return integer(ranks.size())
}

// rangeQuery is ZRANGE, or one of the older commands whose names stand for some of its options.
type rangeQuery struct {
	kind                 rangeKind
	reversed, withScores bool
	open                 bool // options may set the kind and the direction
	stores               bool
}

// find takes the two ends and the options.
func (q *rangeQuery) find(x *execution, key []byte, words [][]byte) (*sortedSet, span) {
	offset, count := int64(0), int64(-1)
	for options := words[2:]; len(options) > 0; options = options[1:] {
		switch option := options[0]; {
		case Is(option, "withscores") && !q.stores:
			q.withScores = true
		case Is(option, "limit") && len(options) > 2:
			offset, count = x.integer(options[1], errNotInteger), x.integer(options[2], errNotInteger)
			options = options[2:]
		case Is(option, "rev") && q.open && !q.reversed:
			q.reversed = true
		case Is(option, "bylex") && q.open && q.kind == byRank:
			q.kind = byName
		case Is(option, "byscore") && q.open && q.kind == byRank:
			q.kind = byScore
		default:
			x.fail(errSyntax)
		}
	}
	if count != -1 && q.kind == byRank {
		x.fail(errLimitByRank)
	} else if q.withScores && q.kind == byName {
		x.fail(errScoresByLex)
	}
	low, high := words[0], words[1]
	if q.reversed && q.kind != byRank {
		low, high = high, low
	}
	z, ranks := q.kind.open(x, key, low, high)
	if q.kind == byRank {
		offset, count, ranks = int64(ranks.first), int64(ranks.size()), span{0, z.count()}
	}
	return z, ranks.limit(offset, count, q.reversed)
}

func (q rangeQuery) reply(x *execution, c call, p Protocol, out []byte) []byte {
	z, ranks := q.find(x, c.key(), c.args[1:])
	out = appendMembersHeader(out, p, ranks.size(), q.withScores)
	z.each(ranks, q.reversed, func(entry []byte) { out = x.spill(appendEntry(out, p, entry, q.withScores)) })
	return out
}

func zrangestore(x *execution, c call) result {
	q := rangeQuery{open: true, stores: true}
	z, ranks := q.find(x, c.keys[1], c.args[2:])
	return x.storeSorted(c.key(), z.entriesToWrite(ranks, false))
}
