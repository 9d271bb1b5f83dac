package command

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/command/script"
)

// A script is a command like any other, so it may stand alone, be queued in a MULTI, or be a step of a TXN or a TRANSFER.
// Only the head runs one that writes, and replicas get its effects. So it need not be deterministic.

//lint:file-ignore ST1005 The texts are Redis's.
var (
	// ErrNoScript answers an EVALSHA whose source is unknown: see WithSources.
	ErrNoScript = errors.New("NOSCRIPT No matching script. Please use EVAL.")

	errNestedTxn        = errors.New("ERR a TXN cannot be a step of another")
	errNegativeKeyCount = errors.New("ERR Number of keys can't be negative")
	errTooManyKeysNamed = errors.New("ERR Number of keys can't be greater than number of args")
)

// scriptSpecs are apart from specs, since a script looks its commands up there.
var scriptSpecs = []spec{
	{name: "eval", write: true},
	{name: "eval_ro"},
	{name: "evalsha", names: bySHA, write: true},
	{name: "evalsha_ro", names: bySHA},
	{name: "fcall", names: byFunction, write: true},
	{name: "fcall_ro", names: byFunction},
	{name: string(boundName), names: byBoundFunction, write: true},
	{name: string(boundReadOnlyName), names: byBoundFunction},
}

// readOnlyEval is an EVAL of a script that has the flag no-writes.
var readOnlyEval spec

func init() {
	for i := range scriptSpecs {
		s := &scriptSpecs[i]
		s.args, s.more, s.script, s.list = "vv", "v", true, eval
		specByName.add(s)
	}
	readOnlyEval = *lookup([]byte("eval"))
	readOnlyEval.write = false
}

// parseScript parses what follows the name in: EVAL source count key... arg...
func (r *Request) parseScript(s *spec, args [][]byte) (call, error) {
	_, sent := call{spec: s, args: args}.asSent()
	count, ok := parseInt(args[1])
	switch {
	case !ok:
		return call{}, errNotInteger
	case count < 0:
		return call{}, errNegativeKeyCount
	case count > int64(len(sent)-2):
		return call{}, errTooManyKeysNamed
	case s.names == byFunction && s.write && Is(args[0], "txn"): // Anywhere else it has been taken for a TXN.
		return call{}, errNestedTxn
	case s.names == byFunction:
		r.unbound = true
	case s.names == bySource:
		flags, err := script.ReadFlags(args[0])
		if err != nil {
			return call{}, err
		} else if flags.NoWrites && s.write {
			s = &readOnlyEval
		}
		r.sources = append(r.sources, args[0])
	}
	first := len(r.keys)
	for _, name := range args[2:][:count] {
		if err := r.addKey(name); err != nil {
			return call{}, err
		}
	}
	r.hasScript = true
	return call{spec: s, args: args, keys: r.keys[first:]}, nil
}

// Sources returns those of the request's scripts.
func (r *Request) Sources() [][]byte { return r.sources }

// HasScript reports whether the request runs a script or a function.
func (r *Request) HasScript() bool { return r.hasScript }

var evalName, evalReadOnlyName = []byte("EVAL"), []byte("EVAL_RO")

// LacksSource reports whether the request is an EVALSHA, or a TXN or TRANSFER with one. As it is, it cannot run, but a repeat can get its reply.
func (r *Request) LacksSource() bool {
	return r.plain.spec != nil && r.plain.names == bySHA || r.isTxn() && r.txn.lacksSource || r.IsTransfer() && r.asTransfer().lacksScript()
}

// WithSources turns each EVALSHA of a request into an EVAL, in place. It is for one that LacksSource.
// The node that a client has reached does that, so no other has to know the script, and a TXN is the same request in either form.
func WithSources(words [][]byte, find func(sha []byte) ([]byte, bool)) error {
	size := 0
	replace := func(command [][]byte) error {
		s := lookup(command[0])
		if s == nil || s.names != bySHA || len(command) < 2 {
			return nil
		}
		source, found := find(command[1])
		if size += len(source); !found {
			return ErrNoScript
		} else if size > MaxRequest {
			return errRequestTooLarge
		}
		command[0], command[1] = evalReadOnlyName, source
		if s.write {
			command[0] = evalName
		}
		return nil
	}
	for steps := stepWords(words); len(steps) > 0; {
		step, rest, err := cutStep(steps)
		if err != nil { // Parse will say so.
			break
		} else if err := replace(step); err != nil {
			return err
		}
		steps = rest
	}
	return replace(words)
}

// stepWords returns the end of a TXN or a TRANSFER that holds its steps, and nothing of any other request.
func stepWords(words [][]byte) [][]byte {
	switch {
	case Is(words[0], "transfer") && Is(words[3], "nowait"):
		return words[4:]
	case Is(words[0], "txn"), Is(words[0], "transfer"):
		return words[3:]
	case isFcallTxn(lookup(words[0]), words):
		return words[5:]
	}
	return nil
}

func eval(x *execution, c call, p Protocol, out []byte) []byte {
	return x.emit(x.runScript(c, ""), p, out)
}

// runScript returns a reply that is valid until the next script runs. The carrier is "txn" or "transfer" if the script is a step.
func (x *execution) runScript(c call, carrier string) result {
	if x.fail(c.unrunnable()); x.err != nil {
		return null
	}
	if x.scripts == nil {
		x.scripts = &scriptHost{x: x}
	}
	h := x.scripts
	h.script, h.carrier, h.stopped, h.declared, h.tags = c, carrier, nil, nil, nil
	_, sent := c.asSent()
	in := script.Invocation{Source: sent[0], Keys: sent[2:][:len(c.keys)], Args: sent[2+len(c.keys):], Seed: x.random.Uint64()}
	in.OwnWordsOnly = carrier == "transfer" // Its error is kept under the home's tag, and outlasts any erasure.
	if c.names == byBoundFunction {
		in.Function, in.Source = nonNil(sent[0]), c.args[len(sent)]
	} else if x.fail(x.sources.add(in.Source)); x.err != nil {
		return null
	}
	x.inScript = true
	encoded, err := in.Run(h, &x.scriptSteps, h.result[:0])
	x.inScript = false
	h.script, h.result = call{}, encoded
	if cap(h.result)+cap(h.reply) > maxKeptArena {
		x.scripts = nil
	}
	if err != nil && err != h.stopped {
		err = disarmed(err)
	}
	if x.fail(err); x.err != nil {
		return null
	}
	reply, _ := parseReply(encoded)
	return reply
}

// protocolWords start the errors on which nodes and clients act: they send the request again, or elsewhere, or learn from it what became of an ID.
var protocolWords = strings.Fields("UNAVAILABLE TRYAGAIN INDOUBT MOVED ASK BEHIND WOULDWAIT CLUSTERDOWN MASTERDOWN LOADING READONLY " +
	"NOSCRIPT NOSPACE NOAUTH NOPERM WRONGPASS FELLOFF BADCURSOR HELD IDREUSED IDEXPIRED IDERASED NOREPLICAS")

// disarmed keeps a script's own error from passing for one of those. Some clients look only at the first letters,
// some drop an ERR before they look, and ioredis runs a script again if NOSCRIPT is anywhere in its error.
func disarmed(err error) error {
	text := strings.TrimPrefix(strings.Join(strings.Fields(err.Error()), " "), "ERR ") // A line break is sent as a space.
	safe := strings.ReplaceAll(err.Error(), "NOSCRIPT", `\x4eOSCRIPT`)
	if text == "" || strings.HasPrefix(text, "max number of clients") ||
		slices.ContainsFunc(protocolWords, func(word string) bool { return strings.HasPrefix(text, word) }) {
		safe = "ERR script: " + safe
	}
	if safe == err.Error() {
		return err
	} else if isOverflow(err) { // A script chooses the words of no other limit.
		return script.Overflow(safe)
	}
	return errors.New(safe)
}

// parseReply turns the first of some encoded replies back into a result.
func parseReply(encoded []byte) (r result, rest []byte) {
	end := bytes.IndexByte(encoded, '\r')
	marker, line, rest := encoded[0], encoded[1:end], encoded[end+2:]
	n, _ := parseInt(line)
	switch {
	case marker == ':':
		return integer(n), rest
	case marker == '_' || marker == '$' && n < 0:
		return null, rest
	case marker == '*' && n < 0:
		return result{kind: resultNullArray}, rest
	}
	switch r.kind = kindByMarker[marker]; r.kind {
	case resultBulk, resultVerbatim:
		r.text, rest = rest[:n], rest[n+2:]
	case resultArray, resultSet, resultMap:
		if r.kind == resultMap {
			n *= 2
		}
		for ; n > 0 && len(rest) > 0; n-- { // A damaged reading may have found fewer members than it has announced (D1).
			var item result
			item, rest = parseReply(rest)
			r.add(item)
		}
	default:
		r.text = line
	}
	return r, rest
}

var kindByMarker = [256]resultKind{
	'$': resultBulk, '+': resultStatus, '-': resultError, '*': resultArray, '~': resultSet,
	'%': resultMap, ',': resultDouble, '#': resultBool, '(': resultBigNumber, '=': resultVerbatim,
}

// emit is encode for a result that may be long, and so has to be spilled.
func (x *execution) emit(r result, p Protocol, out []byte) []byte {
	if !r.hasItems() {
		return x.spill(r.encode(out, p))
	}
	x.holdResult(cap(r.text))
	out = r.encodeHeader(out, p)
	for rest := r.text; len(rest) > 0 && x.err == nil; {
		var item result
		item, rest = unpack(rest)
		out = x.emit(item, p, out)
	}
	return out
}
