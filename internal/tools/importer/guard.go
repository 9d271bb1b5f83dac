package importer

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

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
	var lasting, timed, pairs []string
	for _, name := range names {
		if m, found := d.held.members[name]; found && m.deadline == noDeadline {
			lasting = append(lasting, name)
		} else if found {
			timed, pairs = append(timed, name), append(pairs, name, strconv.FormatInt(m.deadline, 10))
		}
	}
	dropIf := func(condition string, fields []string) {
		if len(fields) > 0 {
			txn.Do("HPEXPIREAT", d.key, append([]string{"1", condition, "FIELDS", strconv.Itoa(len(fields))}, fields...)...)
		}
	}
	dropIf("XX", lasting)
	if d.scriptless { // This notices a deadline that has been removed, but not one that has been moved.
		dropIf("NX", timed)
	} else if len(timed) > 0 {
		txn.Eval(dropRetimed, []string{d.key}, pairs...)
	}
}

// changesTimedField reports whether its guards need a script.
func (d *difference) changesTimedField() bool {
	if d.held == nil || d.held.kind != collectionKinds["hash"] {
		return false
	} else if d.anew {
		return len(d.held.timedFields()) > 0
	}
	return slices.ContainsFunc(slices.Concat(d.put, d.surplus), func(name string) bool {
		m, found := d.held.members[name]
		return found && m.deadline != noDeadline
	})
}

// errRunningOut puts a key off until Picket has dropped the fields that are due. The key then needs no script.
var errRunningOut = errors.New("a field is running out")

// scriptSupport asks Picket once, at the first key that needs a script.
type scriptSupport struct {
	mu      sync.Mutex
	known   bool
	refusal error
}

// areRefused fails if they are, unless the user has asked to overwrite what clients write.
func (s *scriptSupport) areRefused(ctx context.Context, o *Options, d *difference) (bool, error) {
	if !d.changesTimedField() {
		return false, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.known {
		err := commit(ctx, o.Target, client.NewTxn().Eval(dropRetimed, []string{d.key}))
		if err != nil && !errors.Is(err, client.ErrDenied) && !errors.Is(err, client.ErrInvalid) {
			return false, err
		}
		s.known, s.refusal = true, err
	}
	if s.refusal != nil && !o.Replace {
		if soon := time.Now().Add(clockLeeway).UnixMilli(); !differenceOf(d.key, d.held.at(soon), d.wanted.at(soon)).changesTimedField() {
			return true, errRunningOut
		}
		return true, refuse("a field of %.100q that has a deadline must change, and only a script can make sure that no client has moved that deadline; "+
			"Picket runs none for this import (%v). Let its user run EVAL, after `picket upgrade` if need be, or give --replace", d.key, s.refusal)
	}
	return s.refusal != nil, nil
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
