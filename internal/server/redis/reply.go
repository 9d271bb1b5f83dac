package redis

import (
	"fmt"

	"github.com/tallow-arcade/picket/internal/command"
)

// A command returns its reply as a value: nil, a string, an int, an int64, an array
// of replies as a []any, an error, or one of these types.
type (
	status   string // such as OK
	verbatim string // text that is meant to be shown as it is
	pairs    []any  // a map, as names and values in turn
	set      []any
	encoded  []byte // a reply that is in the connection's protocol already
)

const ok status = "OK"

// encode appends a reply to out.
func encode(out []byte, p command.Protocol, reply any) []byte {
	var items []any
	switch reply := reply.(type) {
	case nil:
		return command.AppendNull(out, p)
	case string:
		return command.AppendBulk(out, reply)
	case int:
		return command.AppendInt(out, int64(reply))
	case int64:
		return command.AppendInt(out, reply)
	case error:
		return command.AppendError(out, reply.Error())
	case status:
		return command.AppendSimple(out, string(reply))
	case verbatim:
		return command.AppendVerbatim(out, p, string(reply))
	case encoded:
		return append(out, reply...)
	case []any:
		out, items = command.AppendArray(out, len(reply)), reply
	case pairs:
		out, items = command.AppendMap(out, p, len(reply)/2), reply
	case set:
		out, items = command.AppendSet(out, p, len(reply)), reply
	default:
		panic(fmt.Sprintf("redis: a %T is no reply", reply))
	}
	for _, item := range items {
		out = encode(out, p, item)
	}
	return out
}

// arrayOf returns an array with a reply for each item.
func arrayOf[T any](items []T, reply func(T) any) []any {
	array := make([]any, len(items))
	for i, item := range items {
		array[i] = reply(item)
	}
	return array
}
