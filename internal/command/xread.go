package command

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Nothing in this package waits, so XREAD runs as if it had no BLOCK. That is all it does in a MULTI, a TXN or a script.
// For one that stands alone, the connection makes a series of looks, each of which is an ordinary read:
//
//	PICKET.XREAD COUNT <n> STREAMS <key>... <id>...
//
// A look replies as XREAD does if there are entries. Otherwise it replies with a status that lists the IDs to wait after,
// with numbers in place of $ and +. So the connection holds all of a wait's state, and any replica can serve the next look.
const lookName = "picket.xread"

// MaxAwaited is how many streams one XREAD may wait for.
const MaxAwaited = 64

var (
	xreadSpec = spec{name: "xread", args: "vvv", more: "v", streams: true, list: xread}
	lookSpec  = spec{name: "xread", args: "vvv", more: "v", streams: true, list: look}
)

var (
	errTimeoutNotInteger = errors.New("ERR timeout is not an integer or out of range")
	errTimeoutNegative   = errors.New("ERR timeout is negative")
	//lint:ignore ST1005 These are Valkey's words.
	errUnbalancedStreams = errors.New("ERR Unbalanced 'xread' list of streams: for each stream key an ID or '$' must be specified.")
	errAwaitsTooMany     = fmt.Errorf("ERR XREAD with BLOCK takes at most %d streams", MaxAwaited)
)

// xreadArgs is what follows XREAD's name.
type xreadArgs struct {
	count      int64 // 0 for all
	block      int64 // in milliseconds: 0 for ever, and -1 if it was not given
	names, ids [][]byte
}

func parseXreadArgs(words [][]byte) (xreadArgs, error) {
	args := xreadArgs{block: -1}
	for ; len(words) > 1; words = words[2:] {
		number, isNumber := parseInt(words[1])
		switch option, rest := words[0], words[1:]; {
		case Is(option, "streams") && len(rest)%2 != 0:
			return args, errUnbalancedStreams
		case Is(option, "streams"):
			args.names, args.ids = rest[:len(rest)/2], rest[len(rest)/2:]
			return args, nil
		case Is(option, "count") && !isNumber:
			return args, errNotInteger
		case Is(option, "count"):
			args.count = max(number, 0)
		case !Is(option, "block"):
			return args, errSyntax
		case !isNumber:
			return args, errTimeoutNotInteger
		case number < 0:
			return args, errTimeoutNegative
		default:
			args.block = number
		}
	}
	return args, errSyntax
}

// XreadKeys returns the keys among XREAD's arguments, or none if those are malformed.
func XreadKeys(words [][]byte) [][]byte {
	args, _ := parseXreadArgs(words)
	return args.names
}

// parseXread leaves an error in the options for the run, as Redis does.
func (r *Request) parseXread(s *spec, words [][]byte) (call, error) {
	first := len(r.keys)
	for _, name := range XreadKeys(words) {
		if err := r.addKey(name); err != nil {
			return call{}, err
		}
	}
	return call{spec: s, args: words, keys: r.keys[first:]}, nil
}

// unread is the entries of a stream that come after an ID.
type unread struct {
	*stream
	after    streamID
	from, to int
}

// findUnread returns an unread for each of the streams, and how many of those are not empty.
func (x *execution) findUnread(c call) (all []unread, filled int) {
	args, err := parseXreadArgs(c.args)
	if err != nil {
		x.fail(err)
	}
	for i, key := range c.keys {
		u := unread{stream: x.streamOf(key, x.expect(key, typeStream))}
		switch id := string(args.ids[i]); {
		case id == "$":
			u.after = u.last
		case id != "+":
			u.after = x.streamID(id, 0)
		case u.count > 0:
			u.after = u.last.previous()
		}
		if u.after.compare(u.last) < 0 {
			u.from, u.to = u.before(u.after.next()), u.count
		}
		if args.count > 0 && int64(u.to-u.from) > args.count {
			u.to = u.from + int(args.count)
		}
		if u.from < u.to {
			filled++
		}
		all = append(all, u)
	}
	return all, filled
}

func (x *execution) appendUnread(out []byte, p Protocol, all []unread, filled int) []byte {
	if p == RESP3 {
		out = AppendMap(out, p, filled)
	} else {
		out = AppendArray(out, filled)
	}
	for _, u := range all {
		if u.from == u.to {
			continue
		} else if p != RESP3 {
			out = AppendArray(out, 2)
		}
		out = u.appendEntries(AppendBulk(out, u.key[keyPrefixLen:]), p, u.from, 1, u.to-u.from)
	}
	return out
}

func xread(x *execution, c call, p Protocol, out []byte) []byte {
	all, filled := x.findUnread(c)
	if filled == 0 {
		return AppendNullArray(out, p)
	}
	return x.appendUnread(out, p, all, filled)
}

func look(x *execution, c call, p Protocol, out []byte) []byte {
	all, filled := x.findUnread(c)
	if filled > 0 {
		return x.appendUnread(out, p, all, filled)
	}
	ids := make([][]byte, len(all))
	for i, u := range all {
		ids[i] = u.after.text()
	}
	return appendLine(out, '+', bytes.Join(ids, []byte(" ")))
}

// Blocks reports whether the request is an XREAD with BLOCK, by itself.
func (r *Request) Blocks() bool {
	if s := r.plain.spec; s == nil || !s.streams {
		return false
	}
	args, err := parseXreadArgs(r.plain.args)
	return err == nil && args.block >= 0
}

// Wait is what an XREAD with BLOCK waits for. It shares no memory with its request.
type Wait struct {
	Timeout time.Duration // over a century, for BLOCK 0
	// Look is the read to make next.
	Look    [][]byte
	Streams int
}

// Wait is for a request that Blocks.
func (r *Request) Wait() (Wait, error) {
	const forever = math.MaxInt64 / 2 / int64(time.Millisecond)
	args, _ := parseXreadArgs(r.plain.args)
	if len(args.names) > MaxAwaited {
		return Wait{}, errAwaitsTooMany
	}
	if args.block == 0 || args.block > forever {
		args.block = forever
	}
	words := [][]byte{[]byte(lookName), []byte("count"), strconv.AppendInt(nil, args.count, 10), []byte("streams")}
	for _, word := range slices.Concat(args.names, args.ids) {
		words = append(words, bytes.Clone(word))
	}
	return Wait{time.Duration(args.block) * time.Millisecond, words, len(args.names)}, nil
}

// FoundNothing reports whether the reply to a look says to wait on. If so, the later looks start where that one has ended.
func (w *Wait) FoundNothing(reply []byte) bool {
	if reply[0] != '+' {
		return false
	}
	copy(w.Look[len(w.Look)-w.Streams:], bytes.Fields(bytes.Clone(reply[1:])))
	return true
}

// IsRelative reports whether an ID is still $ or +, which would mean another entry if the request were sent again.
func (w *Wait) IsRelative() bool {
	return slices.ContainsFunc(w.Look[len(w.Look)-w.Streams:], func(id []byte) bool { return string(id) == "$" || string(id) == "+" })
}

// AddsToStream reports whether an effect gives the stream at its key an entry.
func AddsToStream(op kv.Op) bool { return addsToStream(op) }
