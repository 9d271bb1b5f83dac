package command

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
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

// Groups has those of all the keys that the transfer may read or change, and a few more.
func (p Parcel) Groups() (groups []kv.Group) {
	for _, word := range p.args {
		groups = append(groups, kv.GroupOf(appendKey(nil, view.SlotOf(word), word)))
	}
	return groups
}

// Unsettled is a pending transfer, with its outcome if it has been delivered.
type Unsettled struct {
	Parcel
	Outcome []byte
}

// FinishTransfers does what the couriers would, in one state that has the keys of both halves. Apply must change that state.
func FinishTransfers(state kv.Reader, apply func(kv.Batch), turn kv.Turn, unsettled []Unsettled) (err error) {
	step := func(run func(*execution)) {
		effects, failed := restoreStep(state, turn, run)
		apply(effects)
		err = cmp.Or(err, failed)
	}
	// The delivered ones go first, since the others may need the goods that they bring home.
	unsettled = slices.Clone(unsettled)
	slices.SortStableFunc(unsettled, func(a, b Unsettled) int {
		return cmp.Or(min(len(b.Outcome), 1)-min(len(a.Outcome), 1), cmp.Compare(a.number, b.number))
	})
	verdicts := map[string]result{} // by family
	for _, u := range unsettled {
		t, malformed := newTransfer(u.args)
		if malformed == nil && u.Outcome != nil {
			t.outcome, malformed = unpackOutcome(u.Outcome)
		}
		if malformed != nil {
			return malformed
		}
		t.number = u.number
		if t.awaitsVerdict() {
			t.verdict = verdicts[string(familyOf(t.args))]
		}
		if u.Outcome == nil && t.index > 0 {
			step(func(x *execution) { t.outcome = x.runHalf(func() error { return x.pay(t) }, outcomeDone) })
		} else if u.Outcome == nil {
			step(func(x *execution) { t.outcome = x.runHalf(func() error { return x.runLegs(t.away.legs) }, outcomeDone) })
		}
		if len(t.payees) > 0 && t.index == 0 {
			verdicts[string(familyOf(t.args))] = t.outcome
		}
		step(func(x *execution) {
			x.putParcel(t, t.number)
			x.changeEscrow(t, +1)
		})
		step(func(x *execution) { x.settle(t) })
	}
	return err
}

// ExportKey passes use the words of each command that TAGEXPORT would give for a kv key. They are valid until it returns.
func ExportKey(state kv.Reader, key []byte, use func(words [][]byte)) {
	var words [][]byte
	(&execution{state: state}).export([][]byte{key}, nil, func(encoded []byte) []byte {
		_, rest, _ := bytes.Cut(encoded, []byte("\r\n"))
		for words = words[:0]; len(rest) > 0; {
			header, body, _ := bytes.Cut(rest, []byte("\r\n"))
			size, _ := strconv.Atoi(string(header[1:]))
			words, rest = append(words, body[:size]), body[size+len("\r\n"):]
		}
		use(words)
		return encoded[:0]
	})
}
