package importer

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/client"
)

// In this file, nil contents are a key that does not exist.

func isDue(deadline, now int64) bool { return deadline != noDeadline && deadline <= now }

// sum tells whether somebody else has written to a key. It leaves out the fields that have deadlines, since those go by themselves.
func (c *contents) sum() uint64 {
	if c == nil {
		return 0
	} else if c.kind == nil {
		return xxhash.Sum64String(c.value) + uint64(c.deadline)
	}
	return xxhash.Sum64String(c.kind.scan) + uint64(c.deadline) + c.sumOf(maps.Keys(c.members), false)
}

// sumOf counts either the members that have deadlines, or the others.
func (c *contents) sumOf(names iter.Seq[string], timed bool) (sum uint64) {
	var packed []byte
	for name := range names {
		if m, found := c.members[name]; found && timed == (m.deadline != noDeadline) {
			packed = pack(packed[:0], name, m.value, m.line)
			sum += xxhash.Sum64(packed) + uint64(m.deadline)
		}
	}
	return sum
}

func (c *contents) firstDeadline() int64 {
	if c == nil {
		return noDeadline
	}
	first := c.deadline
	for _, m := range c.members {
		if first == noDeadline || isDue(m.deadline, first) {
			first = m.deadline
		}
	}
	return first
}

// at returns what is left of the key at a time.
func (c *contents) at(now int64) *contents {
	if !isDue(c.firstDeadline(), now) {
		return c
	}
	left := *c
	left.members = maps.Clone(c.members)
	maps.DeleteFunc(left.members, func(_ string, m member) bool { return isDue(m.deadline, now) })
	if isDue(c.deadline, now) || len(left.members) == 0 {
		return nil
	}
	return &left
}

func (c *contents) equal(other *contents) bool {
	if c == nil || other == nil {
		return c == other
	}
	return c.kind == other.kind && c.deadline == other.deadline && c.value == other.value && maps.Equal(c.members, other.members)
}

// alignDeadline replaces a rough deadline with the one that Picket holds, if the two may be the same.
func (c *contents) alignDeadline(held *contents) {
	const roughness = 50 // ms
	if c != nil && held != nil && c.roughDeadline && max(c.deadline-held.deadline, held.deadline-c.deadline) <= roughness {
		c.deadline = held.deadline
	}
}

// difference is what turns the key that Picket holds into the one that is wanted.
type difference struct {
	key          string
	held, wanted *contents
	anew         bool // The held key is deleted first.
	put, surplus []string
}

func differenceOf(key string, held, wanted *contents) *difference {
	d := &difference{key: key, held: held, wanted: wanted}
	if held == nil || wanted == nil || wanted.kind == nil || held.kind != wanted.kind {
		return d.startAnew()
	}
	d.put = wanted.namesBut(func(name string) bool { return held.members[name] == wanted.members[name] })
	d.surplus = held.namesBut(func(name string) bool { _, found := wanted.members[name]; return found })
	if wanted.isStream() && !d.onlyAppendsAndTrims() {
		return d.startAnew()
	}
	return d
}

func (d *difference) startAnew() *difference {
	d.anew, d.put, d.surplus = true, nil, nil
	if d.wanted != nil {
		d.put = d.wanted.names()
	}
	return d
}

// onlyAppendsAndTrims reports whether Picket's stream can take the difference: it adds only at its end, and removes only at its start.
func (d *difference) onlyAppendsAndTrims() bool {
	held := d.held.names()
	return len(held) > len(d.surplus) && slices.Equal(held[:len(d.surplus)], d.surplus) && (len(d.put) == 0 || d.put[0] > held[len(held)-1])
}

// txns yields the TXNs that apply the difference, each with the key's sum after it. Each fails if what it
// would overwrite or remove has changed since it was read.
func (d *difference) txns() iter.Seq2[*client.Txn, uint64] {
	var parts []func(*client.Txn)
	var gains []uint64 // what each part adds to the sum
	alone := d.fitsOneTxn()
	for names := range partsBy(d.put, d.size) {
		isLater := !alone && len(parts) > 0
		parts = append(parts, func(txn *client.Txn) {
			if !d.anew {
				d.requireHeld(txn, names)
			} else if isLater {
				(&contents{key: d.key, kind: d.wanted.kind}).requireMembers(txn, names)
			}
			d.wanted.putMembers(txn, names, true)
		})
		gain := d.wanted.sumOf(slices.Values(names), false)
		if !d.anew {
			gain -= d.held.sumOf(slices.Values(names), false)
		}
		gains = append(gains, gain)
	}
	for names := range partsBy(d.surplus, d.size) {
		gains = append(gains, -d.held.sumOf(slices.Values(names), false))
		parts = append(parts, func(txn *client.Txn) { d.removeMembers(txn, names) })
	}
	return func(yield func(*client.Txn, uint64) bool) {
		txn, sum := d.opening(), d.wanted.sum()
		for _, gain := range gains {
			sum -= gain
		}
		for i, part := range parts {
			if i > 0 && !alone {
				if !yield(d.wanted.putDeadline(txn), sum) {
					return
				}
				txn = client.NewTxn().Require(client.Exists(d.key))
			}
			part(txn)
			sum += gains[i]
		}
		if d.wanted != nil {
			d.wanted.putDeadline(txn)
		}
		yield(txn, sum)
	}
}

// size is what a member adds to a TXN, with its guard.
func (d *difference) size(name string) int {
	bytes := d.wanted.size(name, d.wanted.members[name]) + len(d.key) + len(name)
	if !d.anew {
		bytes += len(d.held.members[name].value)
	}
	return bytes
}

func (d *difference) fitsOneTxn() bool {
	bytes := d.deletionBytes()
	for _, name := range slices.Concat(d.put, d.surplus) {
		bytes += d.size(name)
	}
	return bytes <= wholeBytes
}

// timedFields returns the held ones, and what each of the TXNs does to them.
func (d *difference) timedFields() timedFields {
	list, txn, alone := d.held.timedFields(), uint64(1), d.fitsOneTxn()
	if d.anew && d.held != nil {
		list = list.note(txn, d.held, maps.Keys(d.held.members), false)
	}
	for _, changed := range [][]string{d.put, d.surplus} {
		for names := range partsBy(changed, d.size) {
			if !d.anew {
				list = list.note(txn, d.held, slices.Values(names), false)
			}
			list = list.note(txn, d.wanted, slices.Values(names), true)
			if !alone {
				txn++
			}
		}
	}
	return list
}

func (d *difference) opening() *client.Txn {
	txn := client.NewTxn()
	switch {
	case d.held == nil:
		txn.Require(client.Missing(d.key))
	case d.held.kind == nil:
		txn.Require(client.Value(d.key).Is(d.held.value))
	default:
		txn.Require(d.held.kind.count(d.key).Is(fmt.Sprint(len(d.held.members))))
	}
	if d.held != nil {
		txn.Do("REQUIRE", "EQ", fmt.Sprint(d.held.deadline), "PEXPIRETIME", d.key)
	}
	if !d.anew {
		return txn.Do("PERSIST", d.key)
	} else if d.held != nil {
		d.requireAll(txn)
	}
	if d.held != nil && (d.wanted == nil || d.wanted.kind != nil) { // SET needs no DEL.
		txn.Del(d.key)
	}
	if d.wanted != nil {
		d.wanted.putBare(txn)
	}
	return txn
}
