package command

import "strconv"

func hdel(x *execution, c call) result { return x.hash(c).remove(c.args[1:]) }

func hscan(x *execution, c call, _ Protocol, out []byte) []byte {
	return x.hash(c).scan(out, c.args[1], c.args[2:], namesAndValues, "novalues")
}

func hset(x *execution, c call) result {
	hash, old, added := x.hash(c), x.expect(c.key(), typeHash), 0
	for pairs := c.args[1:]; len(pairs) > 0; pairs = pairs[2:] {
		if hash.contains(pairs[0]) {
			hash.dropDeadline(old, pairs[0])
		} else {
			added++
		}
		hash.put(pairs[0], pairs[1])
	}
	hash.resizeFrom(old, added)
	return integer(added)
}

func hmset(x *execution, c call) result {
	hset(x, c)
	return okay
}

func hsetnx(x *execution, c call) result {
	hash := x.hash(c)
	found := hash.contains(c.args[1])
	if !found {
		hash.put(c.args[1], c.args[2])
		hash.resize(1)
	}
	return boolean(!found)
}

func hincrby(x *execution, c call) result {
	hash, n := x.hash(c), x.integer(c.args[2], errNotInteger)
	if old, found := hash.probe(c.args[1]); found {
		n = x.sum(x.integer(old, errHashNotInteger), n)
	} else {
		hash.resize(1)
	}
	x.value = strconv.AppendInt(x.value[:0], n, 10)
	hash.put(c.args[1], x.value)
	return integer(n)
}
