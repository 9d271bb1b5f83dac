package command

import "math"

func spop(x *execution, c call) result {
	reply, n := result{kind: resultSet}, int64(1)
	if len(c.args) > 2 {
		x.fail(errSyntax)
	} else if len(c.args) == 2 {
		if n = x.integer(c.args[1], errNotPositive); n < 0 {
			x.fail(errNotPositive)
		}
	}
	var names [][]byte
	x.set(c).pick(n, true, func(name []byte) { names = append(names, name) })
	x.set(c).remove(names)
	for _, name := range names {
		if len(c.args) == 1 {
			return bulk(name)
		}
		reply.add(bulk(name))
	}
	if len(c.args) == 1 {
		return null
	}
	return reply
}

func srandmember(x *execution, c call, p Protocol, out []byte) []byte {
	if len(c.args) == 1 {
		return x.set(c).pickOne().encode(out, p)
	} else if len(c.args) > 2 {
		x.fail(errSyntax)
	}
	set := x.set(c)
	n, distinct := set.parsePicks(c.args[1])
	out = AppendArray(out, set.countPicks(n, distinct))
	set.pick(n, distinct, func(name []byte) { out = AppendBulk(out, name) })
	return out
}

func hrandfield(x *execution, c call, p Protocol, out []byte) []byte {
	hash := x.hash(c)
	if len(c.args) == 1 {
		return hash.pickOne().encode(out, p)
	}
	n, distinct := hash.parsePicks(c.args[1])
	withValues := len(c.args) > 2
	if len(c.args) > 3 || withValues && !Is(c.args[2], "withvalues") {
		x.fail(errSyntax)
	} else if withValues && n > math.MaxInt64/2 {
		x.fail(errOutOfRange)
	}
	items := hash.countPicks(n, distinct)
	if withValues && p == RESP2 {
		items *= 2
	}
	out = AppendArray(out, items)
	hash.pick(n, distinct, func(name []byte) {
		if withValues && p == RESP3 {
			out = AppendArray(out, 2)
		}
		if out = AppendBulk(out, name); withValues {
			value, _ := hash.probe(name)
			x.gather(len(value))
			out = AppendBulk(out, value)
		}
	})
	return out
}

func (c collection) pickOne() result {
	reply := null
	c.pick(1, true, func(name []byte) { reply = bulk(name) })
	return reply
}

// parsePicks parses a count, which is negative if a member may be picked again.
func (c collection) parsePicks(word []byte) (n int64, distinct bool) {
	if n = c.x.integer(word, errNotInteger); n == math.MinInt64 {
		c.x.fail(errCountRange)
	}
	return max(n, -n), n >= 0
}

// countPicks returns how many names pick will yield.
func (c collection) countPicks(n int64, distinct bool) int {
	if count := c.count(); distinct || count == 0 {
		return min(int(n), count)
	}
	return int(n)
}
