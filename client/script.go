package client

import (
	"context"
	"slices"
	"strconv"
)

// Eval adds a Lua script, which gets the keys as KEYS and the args as ARGV. Its reply is what it returns.
// An error from it refuses the whole Txn. Like any step it runs at most once, so a repeat gets the same random draws.
func (t *Txn) Eval(source string, keys []string, args ...string) *Txn {
	return t.step(scriptCall("EVAL", source, keys, args))
}

// EvalRO runs a script that only reads, on any replica, and returns what it returns. It sees its keys as of one instant.
func (c *Client) EvalRO(ctx context.Context, source string, keys []string, args ...string) (Reply, error) {
	return c.readScript(ctx, "EVAL_RO", source, keys, args)
}

func (c *Client) readScript(ctx context.Context, command, script string, keys, args []string) (Reply, error) {
	routing, words := scriptCall(command, script, keys, args)
	reply, err := c.do(ctx, read, routing, words...)
	return Reply{reply}, err
}

func scriptCall(command, script string, keys, args []string) (routing string, words []string) {
	if len(keys) > 0 {
		routing = keys[0]
	}
	return routing, slices.Concat([]string{command, script, strconv.Itoa(len(keys))}, keys, args)
}

// Items returns the items of a reply that is a list, such as a script's table, and nil for any other. For a hash, see [Reply.Fields].
func (r Reply) Items() []Reply {
	items, err := r.message.ToArray()
	if err != nil {
		return nil
	}
	return repliesOf(items)
}

// Fields returns those of a reply that is a hash, such as that of HGETALL, and nil for any other.
func (r Reply) Fields() map[string]Reply {
	values, err := r.message.ToMap()
	if err != nil {
		return nil
	}
	fields := make(map[string]Reply, len(values))
	for name, value := range values {
		fields[name] = Reply{value}
	}
	return fields
}
