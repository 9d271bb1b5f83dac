package importer

import (
	"fmt"
	"iter"
	"slices"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
)

// contents is all that one side has of one key. Nothing is written until it is complete.
type contents struct {
	key      string
	kind     *collectionKind // nil for a string
	deadline int64
	value    string            // of a string
	members  map[string]member // of a collection, by name
	bytes    int               // the sum of their sizes
	// roughDeadline says that it was worked out from the time left, and so differs a little on each read.
	roughDeadline bool
	// These are a stream's.
	lastID    streamID
	hasGroups bool
}

type member struct {
	value    string // a field's value, or the score in a sorted set
	line     string // the packed words of a stream's line
	deadline int64
}

func (m member) checkDeadline() error {
	if m.deadline >= 1<<46 {
		return unfit("has a field whose deadline is after the year 4199")
	}
	return nil
}

func (c *contents) isStream() bool { return c.kind == collectionKinds["stream"] }

// memberOverhead keeps a TXN to about a thousand members.
const memberOverhead = 256

// size is what a member adds to a TXN. The store repeats the key for each.
func (c *contents) size(name string, m member) int {
	return len(c.key) + len(name) + len(m.value) + len(m.line) + memberOverhead
}

// weight is about what the contents take in memory, if there are any.
func (c *contents) weight() int {
	if c == nil {
		return 0
	}
	return len(c.value) + c.bytes
}

func (c *contents) add(name string, m member) {
	c.members[name] = m
	c.bytes += c.size(name, m)
}

// rename gives the key its name in the target.
func (c *contents) rename(name string) error {
	c.bytes += len(c.members) * (len(name) - len(c.key))
	c.key = name
	if len(name) > command.MaxKey {
		return errLongName
	}
	return nil
}

// names returns the members', in an order in which they can be written.
func (c *contents) names() []string { return c.namesBut(func(string) bool { return false }) }

func (c *contents) namesBut(skip func(name string) bool) (names []string) {
	for name := range c.members {
		if !skip(name) {
			names = append(names, name)
		}
	}
	if c.isStream() {
		slices.Sort(names)
	}
	return names
}

// parts splits names into those of each TXN.
func (c *contents) parts(names []string) iter.Seq[[]string] {
	return partsBy(names, func(name string) int { return c.size(name, c.members[name]) })
}

func partsBy(names []string, size func(name string) int) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		start, bytes := 0, 0
		for i, name := range names {
			if bytes += size(name); bytes >= partBytes || i == len(names)-1 {
				if !yield(names[start : i+1]) {
					return
				}
				start, bytes = i+1, 0
			}
		}
	}
}

// putBare adds the step that makes a key with no members, if this is one.
func (c *contents) putBare(txn *client.Txn) {
	if c.kind == nil {
		txn.Set(c.key, c.value)
	} else if len(c.members) == 0 {
		putEmptyStream(txn, c.key, c.lastID)
	}
}

func (c *contents) putMembers(txn *client.Txn, names []string, replace bool) {
	for _, name := range names {
		m := c.members[name]
		c.kind.put(txn, c.key, name, m, replace)
		if m.deadline != noDeadline {
			txn.Do("HPEXPIREAT", c.key, fmt.Sprint(m.deadline), "FIELDS", "1", name)
		}
	}
}

func (c *contents) putDeadline(txn *client.Txn) *client.Txn {
	if c.deadline != noDeadline {
		txn.Do("PEXPIREAT", c.key, fmt.Sprint(c.deadline))
	}
	return txn
}
