package command

import "math"

func spop(x *execution, c call) result {
	n := int64(1)
	if len(c.args) > 2 {
		x.fail(errSyntax)
	} else if len(c.args) == 2 {
		if n = x.integer(c.args[1], errNotPositive); n < 0 {
			x.fail(errNotPositive)
		}
	}
	names := x.set(c).pick(n, true)
	x.set(c).remove(names)
	if len(c.args) == 1 && len(names) == 0 {
		return null
	} else if len(c.args) == 1 {
		return bulk(names[0])
	}
	reply := result{kind: resultSet}
	for _, name := range names {
		reply.add(bulk(name))
	}
	return reply
}

func srandmember(x *execution, c call, p Protocol, out []byte) []byte {
	if len(c.args) == 1 {
		return x.set(c).pickOne().encode(out, p)
	} else if len(c.args) > 2 {
		x.fail(errSyntax)
	}
	names := x.set(c).pick(x.parsePicks(c.args[1]))
	out = AppendArray(out, len(names))
	for _, name := range names {
		out = x.spill(AppendBulk(out, name))
	}
	return out
}

func hrandfield(x *execution, c call, p Protocol, out []byte) []byte {
	hash := x.hash(c)
	if len(c.args) == 1 {
		return hash.pickOne().encode(out, p)
	}
	names, withValues := hash.pickWith(c, "withvalues")
	out = appendMembersHeader(out, p, len(names), withValues)
	for _, name := range names {
		if withValues && p == RESP3 {
			out = AppendArray(out, 2)
		}
		if out = AppendBulk(out, name); withValues {
			value, _ := hash.probe(name)
			out = AppendBulk(out, value)
		}
		out = x.spill(out)
	}
	return out
}

// pickWith picks as many names as the call's count says, and reports whether the option follows that.
func (c collection) pickWith(asked call, option string) (names [][]byte, with bool) {
	n, distinct := c.x.parsePicks(asked.args[1])
	with = len(asked.args) > 2
	if len(asked.args) > 3 || with && !Is(asked.args[2], option) {
		c.x.fail(errSyntax)
	} else if with && n > math.MaxInt64/2 {
		c.x.fail(errOutOfRange)
	}
	return c.pick(n, distinct), with
}

func (c collection) pickOne() result {
	if names := c.pick(1, true); len(names) > 0 {
		return bulk(names[0])
	}
	return null
}

// parsePicks parses a count, which is negative if a member may be picked again.
func (x *execution) parsePicks(word []byte) (n int64, distinct bool) {
	if n = x.integer(word, errNotInteger); n == math.MinInt64 {
		x.fail(errCountRange)
	}
	return max(n, -n), n >= 0
}
