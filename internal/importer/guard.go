package importer

import (
	"strconv"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
)

// A client may write to a collection between the follower's read and its TXN. So a TXN requires that each
// member which it overwrites or removes is as it was read.

// requireMembers takes names that the contents have, or that they lack.
func (c *contents) requireMembers(txn *client.Txn, names []string) {
	require := func(op, operand string, read ...string) { txn.Do("REQUIRE", op, append([]string{operand}, read...)...) }
	if c.kind == collectionKinds["hash"] {
		c.dropRetimedFields(txn, names)
	}
	for _, name := range names {
		switch m, found := c.members[name]; {
		case c.kind == collectionKinds["hash"] && found:
			require("EQ", m.value, "HGET", c.key, name)
		case c.kind == collectionKinds["hash"]:
			require("EQ", "0", "HEXISTS", c.key, name)
		case c.kind == collectionKinds["set"] && found:
			require("EQ", "1", "SISMEMBER", c.key, name)
		case c.kind == collectionKinds["zset"] && found:
			score, _ := strconv.ParseFloat(m.value, 64)
			require("EQ", command.ScoreText(score), "ZSCORE", c.key, name)
		case c.kind == collectionKinds["zset"]: // Only nil counts as 0 without being equal to it.
			require("LE", "0", "ZSCORE", c.key, name)
			require("GE", "0", "ZSCORE", c.key, name)
			require("NE", "0", "ZSCORE", c.key, name)
		}
	}
}

// dropRetimed takes pairs of a field and a deadline.
const dropRetimed = `for i = 1, #ARGV, 2 do
  if redis.call('HPEXPIRETIME', KEYS[1], 'FIELDS', '1', ARGV[i])[1] ~= tonumber(ARGV[i + 1]) then redis.call('HDEL', KEYS[1], ARGV[i]) end
end`

// dropRetimedFields makes up for REQUIRE, which cannot read a field's deadline. Its steps delete each field whose deadline
// has changed. The check of the field's value then refuses the TXN, and that undoes the deletion.
func (c *contents) dropRetimedFields(txn *client.Txn, names []string) {
	var lasting, timed []string
	for _, name := range names {
		if m, found := c.members[name]; found && m.deadline == noDeadline {
			lasting = append(lasting, name)
		} else if found {
			timed = append(timed, name, strconv.FormatInt(m.deadline, 10))
		}
	}
	if len(lasting) > 0 { // These need no script, and so no right to run one.
		txn.Do("HPEXPIREAT", c.key, append([]string{"1", "XX", "FIELDS", strconv.Itoa(len(lasting))}, lasting...)...)
	}
	if len(timed) > 0 {
		txn.Eval(dropRetimed, []string{c.key}, timed...)
	}
}

// requireAll comes between the check of a key's count of members and its deletion.
func (c *contents) requireAll(txn *client.Txn) {
	names := c.names()
	if !c.isStream() {
		c.requireMembers(txn, names)
	} else if id, exists := idAfter(names); exists {
		txn.Do("XADD", c.key, id.String(), "", "") // It fails if a client has added a line.
	}
}

// removeMembers trims a stream by ID, since a length could take a client's lines too.
func (c *contents) removeMembers(txn *client.Txn, names []string) {
	c.requireMembers(txn, names)
	if c.isStream() {
		id, _ := idAfter(names)
		names = []string{"MINID", id.String()}
	}
	txn.Do(c.kind.remove, c.key, names...)
}

func idAfter(lines []string) (_ streamID, exists bool) {
	if len(lines) == 0 {
		return streamID{}, false
	}
	last, _ := parseStreamID(lines[len(lines)-1])
	return last.next()
}

// deletionBytes is what requireAll adds to the first TXN.
func (d *difference) deletionBytes() int {
	if !d.anew || d.held == nil || d.held.isStream() {
		return 0
	}
	return d.held.bytes
}

// remnant returns what to cut the held key down to first, if it is too large for one TXN to check and delete.
func (d *difference) remnant() *contents {
	if d.deletionBytes() <= wholeBytes {
		return nil
	}
	left := &contents{key: d.key, kind: d.held.kind, deadline: d.held.deadline, members: map[string]member{}}
	name := d.held.names()[0]
	left.add(name, d.held.members[name])
	return left
}
