package importer

import (
	"context"
	"errors"
	"strconv"
	"sync"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
)

// A client may write to a collection between the follower's read and its TXN. So a TXN requires that each
// member which it overwrites or removes is as it was read.

// requireMembers takes names that the contents have, or that they lack.
func (c *contents) requireMembers(txn *client.Txn, names []string) {
	require := func(op, operand string, read ...string) { txn.Do("REQUIRE", op, append([]string{operand}, read...)...) }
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

// requireHeld is requireMembers, with the deadlines of fields.
func (d *difference) requireHeld(txn *client.Txn, names []string) {
	if d.held.kind == collectionKinds["hash"] {
		d.dropRetimedFields(txn, names)
	}
	d.held.requireMembers(txn, names)
}

// dropRetimed takes pairs of a field and a deadline.
const dropRetimed = `for i = 1, #ARGV, 2 do
  if redis.call('HPEXPIRETIME', KEYS[1], 'FIELDS', '1', ARGV[i])[1] ~= tonumber(ARGV[i + 1]) then redis.call('HDEL', KEYS[1], ARGV[i]) end
end`

// dropRetimedFields makes up for REQUIRE, which cannot read a field's deadline. Its steps delete each field whose deadline
// has changed. The check of the field's value then refuses the TXN, and that undoes the deletion.
func (d *difference) dropRetimedFields(txn *client.Txn, names []string) {
	var lasting, pairs []string
	for _, name := range names {
		if m, found := d.held.members[name]; found && m.deadline == noDeadline {
			lasting = append(lasting, name)
		} else if found {
			pairs = append(pairs, name, strconv.FormatInt(m.deadline, 10))
		}
	}
	if len(lasting) > 0 {
		txn.Do("HPEXPIREAT", d.key, append([]string{"1", "XX", "FIELDS", strconv.Itoa(len(lasting))}, lasting...)...)
	}
	if len(pairs) > 0 {
		txn.Eval(dropRetimed, []string{d.key}, pairs...)
	}
}

// scriptSupport asks Picket once, before the follower's first write. A tenant can be asked only about a key of its own.
type scriptSupport struct {
	mu    sync.Mutex
	known bool
}

func (s *scriptSupport) check(ctx context.Context, target *client.Client, key string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known {
		return nil
	}
	err := commit(ctx, target, client.NewTxn().Eval(dropRetimed, []string{key}))
	if errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid) {
		return refuse("--follow guards clients' writes with a script, so Picket's user must be allowed EVAL on keys such as %.100q: %w", key, err)
	}
	s.known = err == nil
	return err
}

// requireAll comes between the check of a key's count of members and its deletion.
func (d *difference) requireAll(txn *client.Txn) {
	names := d.held.names()
	if !d.held.isStream() {
		d.requireHeld(txn, names)
	} else if id, exists := idAfter(names); exists {
		txn.Do("XADD", d.key, id.String(), "", "") // It fails if a client has added a line.
	}
}

// removeMembers trims a stream by ID, since a length could take a client's lines too.
func (d *difference) removeMembers(txn *client.Txn, names []string) {
	d.requireHeld(txn, names)
	if d.held.isStream() {
		id, _ := idAfter(names)
		names = []string{"MINID", id.String()}
	}
	txn.Do(d.held.kind.remove, d.key, names...)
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
