package command

import (
	"bytes"
	"strconv"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// This is what the export of a backup needs to know of the layout.

// UserKeyOf returns the user's key that a row belongs to, as a kv key and by its name. Its alarm is one of its rows.
func UserKeyOf(op kv.Op) (key, name []byte, found bool) {
	switch {
	case op.Key[0] == kv.SpaceData:
		key = op.Key
	case op.Key[0] == kv.SpaceExpiry && len(op.Field) > 0:
		key = Alarm(op.Field).key()
	default:
		return nil, nil, false
	}
	return key, key[keyPrefixLen:], true
}

// Unsettled is a pending transfer, with its outcome if it has been delivered.
type Unsettled struct {
	Parcel
	Outcome []byte
}

// InFlight passes use a line for the transfer, with its steps, and then one for each of the goods that are in no key.
// Such a line names the home's key that gets them: as a payout if the other half has been DELIVERED, and as a refund if
// that was REFUSED. If they have only been TAKEN, nobody knows yet whether they come back to it.
func (u Unsettled) InFlight(use func(key []byte, line [][]byte)) error {
	t, err := newTransfer(u.args)
	if err != nil {
		return err
	}
	stage := "TAKEN"
	if u.Outcome != nil {
		if t.outcome, err = unpackOutcome(u.Outcome); err != nil {
			return err
		}
		stage = "REFUSED"
	}
	done := t.outcome.is(outcomeDone)
	if done {
		stage = "DELIVERED"
	}
	line := func(key []byte, what ...[]byte) {
		use(key, append([][]byte{[]byte("PENDING"), key, t.args[1], []byte(stage)}, what...))
	}
	line(t.args[0], []byte("TRANSFER"), []byte(t.typedSteps()))
	for _, l := range t.home.legs {
		if l.goods != nil && l.leaving != done {
			line(l.name, l.goods.credit()...)
		}
	}
	return nil
}

// credit returns the words of a command that adds the goods to a key, less that key.
func (g *goods) credit() [][]byte {
	amount := strconv.AppendInt(nil, g.amount, 10)
	switch {
	case g.hasValue:
		return [][]byte{[]byte("HSET"), g.item, g.value}
	case g.inHash:
		return [][]byte{[]byte("HINCRBY"), g.item, amount}
	case g.hasItem:
		return [][]byte{[]byte("SADD"), g.item}
	}
	return [][]byte{[]byte("INCRBY"), amount}
}

// ExportKey passes use the words of each command that TAGEXPORT would give for a kv key. They are valid until it returns.
func ExportKey(state kv.Reader, key []byte, use func(words [][]byte)) {
	(&execution{state: state}).export([][]byte{key}, nil, inWords(use))
}

// inWords returns a changeList's afterEach, which passes use each command's words.
func inWords(use func(words [][]byte)) func(encoded []byte) []byte {
	var words [][]byte
	return func(encoded []byte) []byte {
		_, rest, _ := bytes.Cut(encoded, []byte("\r\n"))
		for words = words[:0]; len(rest) > 0; {
			header, body, _ := bytes.Cut(rest, []byte("\r\n"))
			size, _ := strconv.Atoi(string(header[1:]))
			words, rest = append(words, body[:size]), body[size+len("\r\n"):]
		}
		use(words)
		return encoded[:0]
	}
}
