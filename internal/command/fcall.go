package command

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

// The node that a client has reached binds each FCALL: it adds the library's source as a last word, and changes the
// command's name. So no other node has to know the function. In place of a source, that word may be "-" and the error
// that the call gets. Such a call still goes to its chain, where a repeated TXN must find its first reply.

// ErrUnbound answers a request with an FCALL that its node could not bind. It comes from the run, as any refusal
// does, so that the writes behind it in its pipeline are refused too.
var ErrUnbound = errors.New("UNAVAILABLE the functions cannot be read from the chain of slot 0, which stores them")

var boundName, boundReadOnlyName = []byte("picket.fcall"), []byte("picket.fcall_ro")

// naming is how a script's command says what to run.
type naming uint8

const (
	bySource naming = iota
	bySHA
	byFunction
	byBoundFunction
)

// isFcallTxn reports whether a command is TXN's other form.
func isFcallTxn(s *spec, words [][]byte) bool {
	return s != nil && s.names == byFunction && s.write && len(words) > 1 && Is(words[1], "txn")
}

// Unbound reports whether the request has an FCALL, and so must go through Bind and be parsed again.
func (r *Request) Unbound() bool { return r.unbound }

// Functions finds the library that a call runs, or else the error that it gets.
type Functions interface {
	Find(name []byte) (source []byte, writes bool, err error)
}

//lint:ignore ST1005 The text is Redis's.
var errWritingFunction = errors.New("ERR Can not execute a script with write flag using *_ro command.")

// Bind returns the words of a request that Parse has accepted, with each FCALL bound.
// It refuses one that grows too large, since the words share each library only until they are copied.
func Bind(words [][]byte, functions Functions) ([][]byte, error) {
	bound, size := appendBound(make([][]byte, 0, len(words)+1), words, functions), 0
	for _, word := range bound {
		size += len(word)
	}
	switch {
	case size <= MaxRequest:
		return bound, nil
	case onlyRepeatsWithoutCode(words): // A TXN may have been applied while its libraries were smaller.
		return appendBound(bound[:0], words, oversized{}), nil
	}
	return nil, errRequestTooLarge
}

// onlyRepeatsWithoutCode reports whether a request is made of TXNs that each call a function. With no library it can change
// nothing, even at a head of an earlier release, which would run an EXEC's other commands.
func onlyRepeatsWithoutCode(words [][]byte) bool {
	if !Is(words[0], ExecName) {
		return stepWords(words) != nil && len(appendBound(nil, words, oversized{})) > len(words)
	}
	for rest := queuedWords(words); len(rest) > 0; {
		var command [][]byte
		if command, rest, _ = cutStep(rest); !onlyRepeatsWithoutCode(command) {
			return false
		}
	}
	return true
}

func queuedWords(exec [][]byte) [][]byte {
	watched, _ := parseInt(exec[1])
	return exec[2+2*watched:]
}

// oversized stands in for libraries that do not fit in their request.
type oversized struct{}

func (oversized) Find([]byte) ([]byte, bool, error) { return nil, false, errRequestTooLarge }

func appendBound(bound, words [][]byte, functions Functions) [][]byte {
	if s := lookup(words[0]); s != nil && s.names == byFunction && !isFcallTxn(s, words) {
		name := boundReadOnlyName
		source, writes, err := functions.Find(words[1])
		if writes && !s.write {
			err = errWritingFunction
		}
		if err != nil {
			source = []byte("-" + err.Error())
		} else if writes {
			name = boundName
		}
		return append(append(append(bound, name), words[1:]...), source)
	}
	inner := stepWords(words)
	if Is(words[0], ExecName) {
		inner = queuedWords(words)
	}
	bound = append(bound, words[:len(words)-len(inner)]...)
	for len(inner) > 0 {
		count := len(bound)
		command, rest, _ := cutStep(inner)
		bound = appendBound(append(bound, inner[0]), command, functions)
		if grown := len(bound) - count - 1; grown != len(command) {
			bound[count] = strconv.AppendInt(nil, int64(grown), 10)
		}
		inner = rest
	}
	return bound
}

// asSent returns a command's name and arguments without what Bind has done. A TXN's digest takes those, so that a
// repeat is the same request after its function has been replaced.
func (c call) asSent() (name string, args [][]byte) {
	if c.names == byBoundFunction {
		return "fcall", c.args[:len(c.args)-1]
	}
	return c.name, c.args
}

// unrunnable returns the error of a call that has no code: an EVALSHA's, or what Bind has put in place of a function's library.
func (c call) unrunnable() error {
	if c.names == bySHA {
		return ErrNoScript
	} else if c.names != byBoundFunction {
		return nil
	}
	switch text, failed := bytes.CutPrefix(c.args[len(c.args)-1], []byte("-")); {
	case !failed:
		return nil
	case string(text) == errRequestTooLarge.Error():
		return errRequestTooLarge
	default:
		return disarmed(errors.New(string(text)))
	}
}

// unrunnable is checked before any step runs, so that missing code spends no request ID.
// It does not use inStep, whose words clients take for those of a stored outcome.
func (t *txn) unrunnable() error {
	if t.lacksSource {
		return ErrNoScript
	} else if !t.hasScript() {
		return nil
	}
	if i := slices.IndexFunc(t.steps, func(s step) bool { return s.unrunnable() != nil }); i >= 0 {
		return fmt.Errorf("%w (step %d)", t.steps[i].unrunnable(), i+1)
	}
	return nil
}
