package command

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Beside its home and its away half, a transfer may have payees: further slots that only receive, from the home (T9).
// It then has several parts. The take posts each as a parcel of its own, with its own serial, label and goods, so that
// inboxes, moves and restores treat it as any other transfer. Part 0 has the away half, and its outcome is the verdict
// for the rest, which wait for it. The last part to be settled stores the verdict under the request ID.

const maxPayees = 8

var (
	errTooManyPayees = errors.New("ERR a TRANSFER can pay at most 8 slots beside its other half's")
	errPayeeKey      = errors.New("ERR the keys of a TRANSFER's further payee need a {hash tag}, and at most 768 bytes")
	errNoVerdict     = errors.New("ERR this part of a transfer has to wait for the outcome of its first")
)

// part says which of a transfer's parcels this is.
type part struct {
	index int
	// decidingSlot is that of part 0.
	decidingSlot view.Slot
	verdict      result // null in part 0, and in the others until that has been settled
}

func (p part) awaitsVerdict() bool { return p.index > 0 && p.verdict.kind == resultNull }

// partMark starts the word just after the request ID in a payee's parcel. No signature or step starts so.
const partMark = '#'

func (p part) insertIn(args [][]byte) [][]byte {
	if p.index == 0 {
		return args
	}
	return slices.Concat(args[:2], [][]byte{p.verdict.pack([]byte{partMark, byte(p.index)})}, args[2:])
}

func cutPart(args [][]byte) (part, [][]byte) {
	if len(args) < 3 || len(args[2]) < 2 || args[2][0] != partMark {
		return part{}, args
	}
	verdict, _ := unpackOutcome(args[2][2:]) // Anything else is no verdict yet.
	return part{index: int(args[2][1]), verdict: verdict}, slices.Concat(args[:2], args[3:])
}

// elsewhere returns the half for a key that lacks the home's tag.
func (t *transfer) elsewhere(name []byte) *half {
	slot := view.SlotOf(name)
	if len(t.away.keys) == 0 || t.away.slot == slot {
		return &t.away
	}
	i := slices.IndexFunc(t.payees, func(h *half) bool { return h.slot == slot })
	if i < 0 {
		i, t.payees = len(t.payees), append(t.payees, new(half))
	}
	return t.payees[i]
}

func (h *half) onlyReceives() bool {
	return !slices.ContainsFunc(h.legs, func(l leg) bool { return l.leaving || l.goods == nil && l.step.name != "xadd" })
}

// assignParts follows the last step. The away half is the one that does more than receive, or else the first.
func (t *transfer) assignParts() error {
	if len(t.payees) > maxPayees {
		return errTooManyPayees
	}
	for i, h := range t.payees {
		if !h.onlyReceives() {
			t.away, *h = *h, t.away
		}
		if !h.onlyReceives() {
			return errThirdSlot
		}
		for _, key := range h.keys { // A key beside it must be possible, and in the same slot.
			if name := key[keyPrefixLen:]; view.TagOf(name) == nil || len(name) > maxHomeKey {
				return errPayeeKey
			}
		}
		for j := range t.home.legs {
			if own := &t.home.legs[j]; slices.ContainsFunc(h.legs, func(l leg) bool { return l.number == own.number }) {
				own.part = i + 1
			}
		}
	}
	return nil
}

// notePart gives the feed its word for a stage that only a transfer with payees has, so that no word comes twice under one ID.
func (x *execution) notePart(t *transfer, stage string) {
	x.noteHome(t.args[0])
	x.draft.add(kv.Op{Kind: kv.Delete, Key: partNoteKey, Field: packWords(nil, [][]byte{t.args[1], fmt.Appendf(nil, "%s %d", stage, t.index)})})
}

// only returns one part of a whole transfer.
func (t *transfer) only(p part) *transfer {
	if len(t.payees) == 0 {
		return t
	}
	one := *t
	one.part = p
	one.decidingSlot = t.away.slot
	one.home.legs = slices.DeleteFunc(slices.Clone(t.home.legs), func(l leg) bool { return l.part != p.index })
	if p.index > 0 {
		one.away = *t.payees[p.index-1]
	}
	return &one
}

// ownSteps returns the words of the steps that are this part's, as a client could send them.
func (t *transfer) ownSteps() (own [][]byte) {
	legs := slices.Concat(t.home.legs, t.away.legs)
	for number, words := 1, t.args[2:]; len(words) > 0; number++ {
		step, rest, _ := cutStep(words)
		if slices.ContainsFunc(legs, func(l leg) bool { return l.number == number }) {
			own = append(own, withoutLibrary(words[:1+len(step)])...)
		}
		words = rest
	}
	return own
}

// tryPayeesLines returns the error of a line that not even a new stream would take. Once the transfer is done, that is too late.
func (x *execution) tryPayeesLines(t *transfer) (err error) {
	for _, h := range t.payees {
		for i := 0; i < len(h.legs) && err == nil; i++ {
			if l := &h.legs[i]; l.isLine() {
				blank := beginWrite(kv.NewMemory(), x.turn)
				if err = blank.runLeg(l); err == nil {
					blank.rollBack(savepoint{})
					err = blank.runLeg(blank.lineOn(l, l.step.key()))
				}
				blank.finishWrite()
			}
		}
	}
	return err
}

// pay is the away half of a payee's part. It only repeats the verdict, since what does not fit a key goes beside it (T5).
func (x *execution) pay(t *transfer) error {
	if !t.verdict.is(outcomeDone) {
		return errors.New(string(t.verdict.text))
	}
	t.paidBeside = x.receive(t, t.away.legs, true) > 0
	return nil
}

// PaidBeside reports whether the last Execute of a delivery put a payee's goods or line beside their key.
func (r *Request) PaidBeside() bool { return r.asTransfer().paidBeside }

// cannotFail reports whether the request is a settlement, or the delivery to a payee.
func (r *Request) cannotFail() bool {
	t := r.asTransfer()
	return t != nil && (t.settles() || t.index > 0)
}

// family is what the fields of a transfer's parts start with. Under escrowKey, each pending part's field has its serial.
// A restore that gives the parts new serials makes the escrow anew, and these rows with it. No goods' field starts with a 0.
type family []byte

// familyOf takes the client's words.
func familyOf(args [][]byte) family {
	sum := sha256.Sum256(packWords(nil, args))
	return append([]byte{0}, sum[:digestLen]...)
}

func (f family) field(index int) []byte { return append(slices.Clip(f), byte(index)) }

// serial returns 0 for a part that has been settled.
func (f family) serial(state kv.Reader, index int) Serial {
	stored, _ := state.Get(escrowKey, f.field(index))
	return serialIn(stored)
}

// endPart returns the whole transfer's outcome, and whether no other part is pending.
func (x *execution) endPart(t *transfer) (verdict result, last bool) {
	if len(t.payees) == 0 {
		return t.outcome, true
	}
	parts := familyOf(t.args)
	x.draft.add(kv.Op{Kind: kv.Delete, Key: escrowKey, Field: parts.field(t.index)})
	if t.index > 0 {
		return t.verdict, !x.hasPendingParts(t)
	}
	for i, h := range t.payees {
		if number := parts.serial(x.state, i+1); number != 0 { // A restore may have settled it first.
			x.storeParcel(number, h.slot, part{index: i + 1, verdict: t.outcome}.insertIn(t.sender.insertIn(t.args)))
			if t.outcome.is(outcomeDone) {
				x.releaseShare(t, i+1, number)
			}
		}
	}
	return t.outcome, !x.hasPendingParts(t)
}

// releaseShare takes a payee's goods out of the escrow, once no refund can bring them back. A byte after the part's serial records that.
func (x *execution) releaseShare(t *transfer, index int, number Serial) {
	if whole, _, err := newWhole(t.args); err == nil {
		x.changeEscrow(whole.only(part{index: index}), -1)
		x.draft.add(kv.Op{Kind: kv.Put, Key: escrowKey, Field: familyOf(t.args).field(index), Value: append(number.field(), 1)})
	}
}

func (x *execution) isReleased(t *transfer) bool {
	if t.index == 0 {
		return false
	}
	stored, _ := x.state.Get(escrowKey, familyOf(t.args).field(t.index))
	return len(stored) > serialSize
}

func (x *execution) hasPendingParts(t *transfer) (found bool) {
	if len(t.payees) > 0 {
		parts := familyOf(t.args)
		for i := 0; i <= len(t.payees) && !found; i++ {
			found = parts.serial(x.state, i) != 0
		}
	}
	return found
}

// Awaits reports whether the parcel is a payee's that may not be delivered yet, and returns the part that must be settled first.
func (p Parcel) Awaits(state kv.Reader) (first Serial, waits bool) {
	if own, _ := cutPart(p.args); !own.awaitsVerdict() {
		return 0, false
	}
	return family(p.Family()).serial(state, 0), true
}
