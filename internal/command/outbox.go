package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Serial numbers a chain's transfers in the order of its log. Its high bits are the chain's
// time where that allows, so a chain that is restored from a backup does not count from an old number.
type Serial uint64

const (
	serialSize        = 8
	serialCounterBits = 16
)

// Taken returns about when the transfer began.
func (s Serial) Taken() kv.Timestamp { return kv.Timestamp(s >> serialCounterBits) }

func (s Serial) field() []byte { return binary.BigEndian.AppendUint64(nil, uint64(s)) }

// serialIn reads the Serial that starts a field or value, and 0 from an empty one.
func serialIn(b []byte) Serial {
	if len(b) == 0 {
		return 0
	}
	return Serial(binary.BigEndian.Uint64(b))
}

// post puts each part of a transfer in the outbox.
func (x *execution) post(t *transfer) {
	number := max(LastSerial(x.state)+1, Serial(max(x.now(), 0))<<serialCounterBits)
	t.sender = t.senderFor(x.user)
	for i := range 1 + len(t.payees) {
		one := t.only(part{index: i})
		x.putParcel(one, number+Serial(i))
		x.giveLabel(number+Serial(i), one)
	}
}

func (x *execution) putParcel(t *transfer, number Serial) {
	x.draft.add(kv.Op{Kind: kv.Put, Key: outboxKey, Value: number.field()})
	x.storeParcel(number, t.away.slot, t.part.insertIn(t.sender.insertIn(t.args)))
	if len(t.payees) > 0 {
		x.draft.add(kv.Op{Kind: kv.Put, Key: escrowKey, Field: familyOf(t.args).field(t.index), Value: number.field()})
	}
}

func (x *execution) storeParcel(number Serial, away view.Slot, words [][]byte) {
	parcel := packWords(binary.BigEndian.AppendUint16(nil, uint16(away)), words)
	x.draft.add(kv.Op{Kind: kv.Put, Key: outboxKey, Field: number.field(), Value: parcel})
}

// LastSerial returns the number of the chain's newest transfer, settled or not.
func LastSerial(state kv.Reader) Serial {
	stored, _ := state.Get(outboxKey, nil)
	return serialIn(stored)
}

// ScanOutbox yields the unsettled transfers after a number, in order, each with the slot of its other half.
func ScanOutbox(state kv.Reader, after Serial, yield func(Serial, view.Slot) bool) {
	state.Fields(outboxKey, (after + 1).field(), func(field, value []byte) bool {
		return yield(serialIn(field), view.Slot(binary.BigEndian.Uint16(value)))
	})
}

// hasTransfersFrom reports whether the outbox has one whose home is the tag. It is nearly always short.
func (x *execution) hasTransfersFrom(tag []byte) (found bool) {
	x.state.Fields(outboxKey, Serial(1).field(), func(_, stored []byte) bool {
		x.spendOnField(len(stored))
		found = bytes.Equal(view.TagOf(parcelArgs(stored)[0]), tag)
		return !found && x.err == nil
	})
	return found
}

// forgottenField, under refundKey, marks an entry whose transfers leave the outbox unsettled.
var forgottenField = []byte{'f'}

// ForgetTransfersFrom returns the effects that take some slots' oldest transfers out of the outbox and the escrow, with no outcome
// and no refund, and whether more are left. It is for a chain that gives up its history of those slots, and with it the takes (C9).
func ForgetTransfersFrom(state kv.Reader, slots view.Range) (_ kv.Batch, more bool) {
	const maxBytes = 256 << 10 // of parcels; the effects are at most a few times as large
	var numbers []Serial
	size := 0
	state.Fields(outboxKey, Serial(1).field(), func(field, stored []byte) bool {
		args := parcelArgs(stored)
		if !slots.Has(view.SlotOf(args[0])) {
			return true
		}
		if own, _ := cutPart(args); size >= maxBytes && !own.awaitsVerdict() { // A payee's part never outlasts the one that it waits for.
			more = true
			return false
		}
		numbers, size = append(numbers, serialIn(field)), size+len(stored)
		return true
	})
	x := beginWrite(state, kv.Turn{})
	for _, number := range numbers {
		p, _ := ParcelIn(state, number)
		if t, err := newTransfer(p.args); err == nil {
			if !x.isReleased(t) {
				x.changeEscrow(t, -1)
			}
			if len(t.payees) > 0 {
				x.draft.add(kv.Op{Kind: kv.Delete, Key: escrowKey, Field: familyOf(t.args).field(t.index)})
			}
		}
		x.draft.add(kv.Op{Kind: kv.Delete, Key: outboxKey, Field: number.field()})
		x.takeLabel(labelsKey, number.field())
		x.draft.add(kv.Op{Kind: kv.Delete, Key: refundKey, Field: forgottenField})
	}
	return x.finishWrite(), more
}

// Parcel is a transfer in an outbox.
type Parcel struct {
	number Serial
	label  label
	away   view.Slot
	args   [][]byte
}

// IsUnsettled reports whether a transfer is in the outbox.
func IsUnsettled(state kv.Reader, number Serial) bool {
	_, found := state.Get(outboxKey, number.field())
	return found
}

// ParcelIn returns a copy of an unsettled transfer.
func ParcelIn(state kv.Reader, number Serial) (Parcel, bool) {
	stored, found := state.Get(outboxKey, number.field())
	if !found {
		return Parcel{}, false
	}
	p := Parcel{number: number, away: view.Slot(binary.BigEndian.Uint16(stored)), args: parcelArgs(bytes.Clone(stored))}
	p.label = labelIn(state, labelsKey, number.field())
	return p, true
}

func parcelArgs(stored []byte) [][]byte { return unpackWords(stored[2:]) }

// Delivery returns the request for the other half's chain. Every transfer from
// origin to that chain with a number below floor must have been settled (T6).
func (p Parcel) Delivery(origin view.ChainID, floor Serial) [][]byte {
	name := append(p.number.field(), p.label.pack()...)
	return append([][]byte{[]byte("DELIVER"), strconv.AppendUint(nil, uint64(origin), 10), floor.field(), name}, p.args...)
}

// Patient returns a Delivery that waits for goods which may be refunded.
func Patient(delivery [][]byte) [][]byte { return slices.Insert(delivery, 1, []byte("WAIT")) }

// parseDeliver parses what follows the name in a Delivery.
func (r *Request) parseDeliver(args [][]byte) error {
	patient := len(args) > 0 && Is(args[0], "wait")
	if patient {
		args = args[1:]
	}
	if len(args) < 3 || len(args[1]) != serialSize || len(args[2]) < serialSize {
		return errSyntax
	}
	t, err := newTransfer(args[3:])
	origin, ok := parseInt(args[0])
	if err != nil || !ok {
		return errSyntax
	}
	t.origin, t.floor, t.number, t.internal = view.ChainID(origin), serialIn(args[1]), serialIn(args[2]), true
	t.patient, t.mayGiveUp = patient, true
	t.label, _ = cutLabel(args[2][serialSize:])
	t.scriptUser = t.sender.user()
	r.stage(t, (*execution).deliver, &t.away)
	return nil
}

// Settlement returns the write that ends the transfer, given the RESP reply to its Delivery.
// Only an outcome that the other chain has committed comes as a string. Any other reply says nothing, and is an error (T4),
// unless it tells how a transfer was settled before (T7).
func (p Parcel) Settlement(reply []byte) (*Request, error) {
	header, outcome, _ := bytes.Cut(bytes.TrimSuffix(reply, []byte("\r\n")), []byte("\r\n"))
	if earlier, known := outcomeSaid(string(header[1:])); known {
		outcome = earlier.pack(nil)
	} else if string(header[1:]) == ErrInEscrow.Error() {
		return nil, ErrInEscrow
	} else if header[0] != '$' {
		return nil, errors.New(string(header[1:]))
	}
	t, err := newTransfer(p.args)
	if err != nil {
		return nil, err
	}
	t.number, t.internal = p.number, true
	if t.outcome, err = unpackOutcome(outcome); err != nil {
		return nil, err
	}
	r := new(Request)
	r.stage(t, (*execution).settle, &t.home)
	return r, nil
}

// unpackOutcome unpacks a delivery's outcome that has come from outside this process.
func unpackOutcome(packed []byte) (result, error) {
	if len(packed) > 0 {
		if words := unpackWords(packed[1:]); len(words) == 1 && len(words[0]) > 0 {
			if outcome := (result{kind: resultKind(packed[0]), text: words[0]}); outcome.is(outcomeDone) || outcome.kind == resultError {
				return outcome, nil
			}
		}
	}
	return null, errors.New("ERR malformed outcome of a transfer")
}

// An inbox remembers the outcomes of one route's transfers. Those below
// its floor are settled, and forgotten. So it stays small, and no clock decides when a repeat is still known (T6).

func isInbox(key []byte) bool { return bytes.HasPrefix(key, []byte{kv.SpaceChain, partOutcomes}) }

func inboxFloor(state kv.Reader, inbox []byte) Serial {
	stored, _ := state.Get(inbox, nil)
	return serialIn(stored)
}

// raiseFloor forgets a few outcomes at a time. Each delivery adds just one, so it keeps up.
func (x *execution) raiseFloor(of Route, to Serial) {
	const few = 32
	inbox, h := of.key(partOutcomes), inboxHeaderOf(x.state, of)
	if to <= h.floor {
		return
	}
	type delivery struct {
		id   []byte
		done bool
	}
	var settled []delivery
	x.state.Fields(inbox, h.floor.field(), func(id, stored []byte) bool {
		if len(settled) == few {
			to = min(to, serialIn(id))
		}
		if serialIn(id) >= to {
			return false
		}
		outcome, _ := unpack(stored)
		settled = append(settled, delivery{bytes.Clone(id), outcome.is(outcomeDone)})
		return true
	})
	for _, d := range settled {
		x.draft.add(kv.Op{Kind: kv.Delete, Key: inbox, Field: d.id})
		x.noteForgotten(&h, of, d.id, d.done)
	}
	h.floor = to
	x.draft.add(kv.Op{Kind: kv.Put, Key: inbox, Value: h.pack()})
}

// IsTransfer reports whether the request is a client's TRANSFER.
func (r *Request) IsTransfer() bool {
	t := r.asTransfer()
	return t != nil && !t.internal
}

// IsDelivery reports whether the request is a courier's Delivery.
func (r *Request) IsDelivery() bool {
	t := r.asTransfer()
	return t != nil && t.internal && !t.settles()
}

// IsInternal reports whether only a node may send the request.
func (r *Request) IsInternal() bool {
	t := r.asTransfer()
	return t != nil && t.internal || r.isOfCatalog()
}

// AwaitsOutcome reports whether the last Execute left a transfer pending whose caller wants to hear its outcome.
func (r *Request) AwaitsOutcome() bool {
	t := r.asTransfer()
	return t != nil && t.waits && t.found == stillPending
}

// HasOutcome reports whether the last Execute replied with how the transfer ended, or was a settlement that left no part pending.
func (r *Request) HasOutcome() bool { return r.asTransfer().found == ended }

// ForgetOutcome has both of those say no until a TRANSFER has been executed again.
func (r *Request) ForgetOutcome() {
	if t := r.asTransfer(); t != nil {
		t.found = nothingFound
	}
}

// TransferID is the same for a TRANSFER, its repeats and its Settlement.
func (r *Request) TransferID() string {
	t := r.asTransfer()
	return string(t.receiptKey) + string(t.digest[:])
}

// Refunds reports whether the request is the Settlement of a transfer that was refused.
func (r *Request) Refunds() bool { return r.asTransfer().outcome.kind == resultError }
