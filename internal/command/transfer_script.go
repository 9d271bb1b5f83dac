package command

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/format"
)

// A transfer's away half is never undone, so it may run scripts. The parcel has their code and their user's rules as
// they were at the take. So nothing that is flushed, replaced or revoked later can strand a transfer, or change it (T1).

// maxScriptError bounds a script's error, which becomes an outcome: a settlement must be able to store that (T5).
const maxScriptError = 512

var (
	errScriptKeys    = errors.New("ERR a TRANSFER's script needs a key, and none with the TRANSFER's own hash tag: it runs away, since a refund could not undo it")
	errCodeTooLarge  = errors.New("ERR a TRANSFER has at most 64 KiB, with its scripts and the libraries of its functions; move the function to a smaller library")
	errNeedsEleven   = errors.New("ERR a TRANSFER with a script, or with no give, needs format 11; run `picket upgrade`")
	errHiddenRefusal = errors.New("REFUSED before; its script may have used keys that this user may not read, so the reason is not shown")
)

func (c call) isScript() bool { return c.spec != nil && c.script }

// areAway takes a script's kv keys.
func (t *transfer) areAway(keys [][]byte) bool {
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key []byte) bool { return t.isHome(key[keyPrefixLen:]) })
}

// packScript appends a script's step to what its transfer's digest is of. It has no code, so that a repeat is the same
// request by EVAL and by EVALSHA, and after its function has been replaced.
func packScript(out []byte, c call) []byte {
	name, args := c.withSHA()
	return packWords(packWords(out, [][]byte{strconv.AppendInt(nil, int64(1+len(args)), 10), []byte(name)}), args)
}

// withoutLibrary takes a step with its word count, and undoes what Bind has done to it.
func withoutLibrary(step [][]byte) [][]byte {
	if s := lookup(step[1]); s == nil || s.names != byBoundFunction {
		return step
	}
	return slices.Concat([][]byte{strconv.AppendInt(nil, int64(len(step)-2), 10), []byte("FCALL")}, step[2:len(step)-1])
}

func (t *transfer) lacksScript() bool {
	return t.away.hasScript && slices.ContainsFunc(t.away.legs, func(l leg) bool { return l.step.isScript() && l.step.names == bySHA })
}

// cannotBegin returns why a transfer with a new ID may not be posted. It spends no ID, since the same steps may do later.
func (t *transfer) cannotBegin(level format.Level) error {
	switch {
	case t.gives && !t.away.hasScript:
		return nil
	case level < format.Eleven: // An earlier release could not parse the parcel.
		return errNeedsEleven
	case t.lacksScript():
		return ErrNoScript
	}
	for i := range t.away.legs {
		if l := &t.away.legs[i]; l.step.isScript() && l.step.unrunnable() != nil {
			return fmt.Errorf("%w (step %d)", l.step.unrunnable(), l.number)
		}
	}
	if packedSize(t.args) > maxTransferSize {
		return errCodeTooLarge
	}
	return nil
}

func (t *transfer) senderFor(user *acl.User) sender {
	s := sender{signature: scopedSignature(user)}
	if t.away.hasScript && user.HasRules() {
		s.rules = user.String()
	}
	return s
}

// user returns nil if there are no rules to check. If they cannot be read, the user may do nothing, so the transfer still ends.
func (s sender) user() *acl.User {
	if s.rules == "" {
		return nil
	}
	user, err := acl.Parse(s.rules)
	if err != nil {
		user, _ = acl.Limited(s.signature.user(), "nocommands")
	}
	return user
}

// runAwayScript drops what the script returns.
func (x *execution) runAwayScript(l *leg) error {
	x.runScript(l.step.call, "transfer")
	if x.checkDraft(0); x.err == nil {
		return nil
	}
	text := x.err.Error()
	if end := maxScriptError; len(text) > end { // No byte may go from the middle, since the text has been disarmed as it stands.
		for end > maxScriptError-utf8.UTFMax && !utf8.RuneStart(text[end]) {
			end--
		}
		text = text[:end] + "..."
	}
	if _, found := cutEvidence([]byte(text)); found { // Only a take's refusal has evidence.
		text = "ERR script: " + text
	}
	return inStep(l.number, errors.New(text))
}
