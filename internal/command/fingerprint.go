package command

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/command/script"
)

// The receipt of a TXN with a script notes two more facts, so that a repeat can get its reply:
//
//   - A fingerprint of the steps, which has each script's SHA-1 where the digest has its source. A repeat by EVALSHA is
//     known by that, though no node may have the source any more.
//   - Whether the scripts used only the keys that the steps name. Whoever may send the steps may then see the reply.
//
// The note is two marks after those of the owners: the fingerprint, and then the same again, inverted if a script used
// another key. No owner is listed twice, so that tells the note apart. A release that knows no note takes it for an owner
// that nobody has, so it needs no format level.

const scriptNoteSize = 2 * markSize

func appendScriptNote(out []byte, fingerprint mark, usedUndeclared bool) []byte {
	out = binary.BigEndian.AppendUint64(out, uint64(fingerprint))
	if usedUndeclared {
		fingerprint = ^fingerprint
	}
	return binary.BigEndian.AppendUint64(out, uint64(fingerprint))
}

// cutScriptNote splits a receipt's marks. The note is nil if there is none.
func cutScriptNote(marks []byte) (owners, note []byte) {
	at := len(marks) - scriptNoteSize
	if at < markSize || markAt(marks[at:]).owner() != markAt(marks[at+markSize:]).owner() {
		return marks, nil
	}
	return marks[:at], marks[at:]
}

func markAt(packed []byte) mark { return mark(binary.BigEndian.Uint64(packed)) }

func (r receipt) scriptNote() []byte {
	_, marks, _ := r.storedParts()
	_, note := cutScriptNote(marks)
	return note
}

func (r receipt) hasFingerprint(fingerprint mark) bool {
	note := r.scriptNote()
	return note != nil && markAt(note) == fingerprint
}

// keptToItsKeys reports whether the TXN's scripts are known to have used only the keys that its steps name.
func (r receipt) keptToItsKeys() bool {
	note := r.scriptNote()
	return note != nil && markAt(note) == markAt(note[markSize:])
}

// fingerprintSteps follows the digest, which serves for functions, since they go by their names in both.
func (r *Request) fingerprintSteps() {
	t := &r.txn
	t.lacksSource = r.txn.hasScript() && slices.ContainsFunc(t.steps, func(s step) bool { return s.names == bySHA })
	sum := t.digest
	if t.lacksSource || len(r.sources) > 0 {
		sum = r.digestSteps(call.withSHA)
	}
	t.fingerprint = markAt(sum[:])
}

// withSHA is asSent, but is the same for an EVAL and its EVALSHA. What it returns is part of the disk format.
func (c call) withSHA() (name string, args [][]byte) {
	switch {
	case c.names == bySHA:
		return strings.Replace(c.name, "sha", "", 1), append([][]byte{bytes.ToLower(c.args[0])}, c.args[1:]...)
	case c.script && c.names == bySource:
		return c.name, append([][]byte{[]byte(script.SHA(c.args[0]))}, c.args[1:]...)
	}
	return c.asSent()
}
