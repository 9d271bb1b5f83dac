package client

import (
	"slices"
	"strconv"
)

// Eval adds a Lua script, which gets the keys as KEYS and the args as ARGV. Its reply is what it returns.
// An error from it refuses the whole Txn. Like any step it runs at most once, so a repeat gets the same random draws.
func (t *Txn) Eval(source string, keys []string, args ...string) *Txn {
	var routing string
	if len(keys) > 0 {
		routing = keys[0]
	}
	return t.step(routing, slices.Concat([]string{"EVAL", source, strconv.Itoa(len(keys))}, keys, args))
}

// Items returns the items of a reply that is a list, such as a script's table, and nil for any other.
func (r Reply) Items() []Reply {
	items, err := r.message.ToArray()
	if err != nil {
		return nil
	}
	return repliesOf(items)
}
