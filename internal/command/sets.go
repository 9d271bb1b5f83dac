package command

import "bytes"

func srem(x *execution, c call) result { return x.set(c).remove(c.args[1:]) }

func sscan(x *execution, c call, _ Protocol, out []byte) []byte {
	return x.set(c).scan(out, c.args[1], c.args[2:], onlyNames, "")
}

func sadd(x *execution, c call) result {
	set, added := x.set(c), 0
	for _, name := range c.args[1:] {
		if _, found := set.probe(name); !found {
			set.put(name, nil)
			added++
		}
	}
	set.resize(added)
	return integer(added)
}

func smove(x *execution, c call) result {
	from, to, name := x.set(c), collection{x, c.keys[1], typeSet}, c.args[2]
	if from.count() == 0 { // Redis does not look at the other key's type then.
		return integer(0)
	}
	arrived, found := to.has(name), from.has(name)
	if found && !bytes.Equal(from.key, to.key) {
		from.remove(c.args[2:])
		if !arrived {
			to.put(name, nil)
			to.resize(1)
		}
	}
	return boolean(found)
}
