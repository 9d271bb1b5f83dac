package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// This is what a restore of one chain or one tag needs to know of the layout (B3, B4).

// Excerpt follows part of a chain's state: its outbox, escrow, inboxes, catalog and Restoration, and one tag if it is given one.
type Excerpt struct {
	tag    []byte
	state  *kv.Memory
	sought map[string]bool // other kv keys to keep
	// Tenure is the chain's last, if it has any.
	Tenure view.Tenure
}

// NewExcerpt returns that of an empty chain.
func NewExcerpt(tag []byte) *Excerpt {
	return &Excerpt{tag: tag, state: kv.NewMemory(), sought: map[string]bool{}}
}

// Apply takes the chain's next rows, or an entry's effects.
func (e *Excerpt) Apply(effects kv.Batch) {
	var kept kv.Batch
	tombstone := tombstoneKey(xxhash.Sum64(e.tag))
	for op := range effects.Ops() {
		if bytes.Equal(op.Key, outboxKey) || bytes.Equal(op.Key, labelsKey) || isInbox(op.Key) || bytes.Equal(op.Key, tombstone) || isOfTag(op.Key, e.tag) ||
			bytes.Equal(op.Key, escrowKey) || bytes.Equal(op.Key, restorationKey) || bytes.Equal(op.Key, catalogKey) || e.sought[string(op.Key)] {
			kept.Add(op)
		} else if op.Key[0] == kv.SpaceChain { // The effects may be of many entries, and TenureIn finds only the first.
			var row kv.Batch
			row.Add(op)
			if t, found := kv.TenureIn(row); found {
				e.Tenure = t
			}
		}
	}
	e.state.Apply(kept)
}

func isOfTag(key, tag []byte) bool {
	return tag != nil && key[0] == kv.SpaceData && bytes.Equal(tagOf(key).name, tag)
}

// State returns what it has kept.
func (e *Excerpt) State() kv.Reader { return e.state }

// Catalog returns the stored functions, or nil.
func (e *Excerpt) Catalog() []byte {
	catalog, _ := e.state.Get(catalogKey, catalogField)
	return catalog
}

// CatalogRows returns the effects that store other functions.
func CatalogRows(catalog []byte) (rows kv.Batch) {
	rows.Add(kv.Op{Kind: kv.Put, Key: catalogKey, Value: CatalogVersion(catalog)})
	rows.Add(kv.Op{Kind: kv.Put, Key: catalogKey, Field: catalogField, Value: catalog})
	return rows
}

// Outcome returns that of a transfer which the inbox still has, or nil.
func (e *Excerpt) Outcome(origin view.ChainID, number Serial) (outcome []byte) {
	var inboxes [][]byte
	prefix := Route{Origin: origin}.key(partOutcomes)
	e.state.Keys(prefix, func(key []byte) bool {
		if bytes.HasPrefix(key, prefix) {
			inboxes = append(inboxes, bytes.Clone(key))
		}
		return bytes.HasPrefix(key, prefix)
	})
	for _, inbox := range inboxes {
		e.state.Fields(inbox, number.field(), func(id, stored []byte) bool {
			if serialIn(id) == number {
				first, _ := unpack(stored)
				outcome = first.pack(nil)
			}
			return false
		})
	}
	return outcome
}

// HasDelivered reports whether a transfer, if it took that route to this chain, has run here.
func (e *Excerpt) HasDelivered(route Route, number Serial) bool {
	return number < inboxFloor(e.state, route.key(partOutcomes)) || e.Outcome(route.Origin, number) != nil
}

// Tag returns the rows of the tag's keys, and how many keys they make. The tombstone is the row, if any, that says when it was last erased.
func (e *Excerpt) Tag() (rows, tombstone kv.Batch, keys int) {
	for op := range e.state.Dump().Ops() {
		switch op.Key[0] {
		case kv.SpaceTombstone:
			tombstone.Add(op)
		case kv.SpaceData:
			if rows.Add(op); len(op.Field) == 0 {
				keys++
			}
		}
	}
	return rows, tombstone, keys
}

var (
	// ErrTagBusy says that RestoreTag or ClearTag may work a moment later.
	ErrTagBusy = ErrTransferPending
	// ErrTagTooLarge says that RestoreTag never will, and ClearTag and FillTag must do it.
	ErrTagTooLarge = fmt.Errorf("its keys take more than the %d MiB that one entry may", maxEffects>>20)

	errErasedSince = errors.New("it has been erased since, and an erased player is never brought back")
	errOutcomeLost = errors.New("IDEXPIRED this transfer's outcome was lost with its chain, and is left to the operator")
)

// restoreStep returns the effects of run, or none if it fails.
func restoreStep(state kv.Reader, turn kv.Turn, run func(*execution)) (kv.Batch, error) {
	x := beginWrite(state, turn)
	run(x)
	err := x.err
	if err != nil {
		x.rollBack(savepoint{})
	}
	if err == errWritesTooMuch {
		err = ErrTagTooLarge
	}
	return x.finishWrite(), err
}

// RestoreTag returns the effects that replace a tag's keys with an Excerpt's rows and tombstone. It runs once for each
// request ID, and changes no other ID, outbox or inbox. So nothing that has happened can happen again.
func RestoreTag(state kv.Reader, turn kv.Turn, name []byte, requestID string, rows kv.Batch) (kv.Batch, error) {
	return restoreStep(state, turn, func(x *execution) {
		if t := tagNamed(name); x.mayRestore(t, requestID, rows) {
			x.clearTag(t, math.MaxInt)
			x.fillTag(t, rows)
			x.spend(t, requestID)
		}
	})
}

// ClearTag is the start of a RestoreTag in many entries, between which no client may come. It removes some of the keys, and reports whether more are left.
func ClearTag(state kv.Reader, turn kv.Turn, name []byte, requestID string, tombstone kv.Batch) (effects kv.Batch, more bool, err error) {
	effects, err = restoreStep(state, turn, func(x *execution) {
		if t := tagNamed(name); x.mayRestore(t, requestID, tombstone) {
			more = x.clearTag(t, maxErased)
		} else {
			x.fail(errors.New("it has been restored, and another restore of its chain has followed"))
		}
	})
	return effects, more, err
}

// FillTag follows ClearTag, once for each part of the rows.
func FillTag(state kv.Reader, turn kv.Turn, name []byte, requestID string, rows kv.Batch, last bool) (kv.Batch, error) {
	return restoreStep(state, turn, func(x *execution) {
		if x.fillTag(tagNamed(name), rows); last {
			x.spend(tagNamed(name), requestID)
		}
	})
}

// EraseTag is TAGERASE.
func EraseTag(state kv.Reader, turn kv.Turn, name []byte) (effects kv.Batch, more bool, err error) {
	effects, err = restoreStep(state, turn, func(x *execution) { _, more = x.erase(tagNamed(name)) })
	return effects, more, err
}

func tagNamed(name []byte) tag { return tag{SlotOfTag(name), name} }

// SlotOfTag returns the slot of a tag without its braces.
func SlotOfTag(name []byte) view.Slot {
	return view.SlotOf(slices.Concat([]byte("{"), name, []byte("}")))
}

// CheckNotErased returns an error if a tag has been erased since the backup whose rows these are.
func CheckNotErased(state kv.Reader, name []byte, rows kv.Batch) error {
	tombstone, erasure := tombstoneKey(xxhash.Sum64(name)), uint64(0)
	for op := range rows.Ops() {
		if bytes.Equal(op.Key, tombstone) {
			erasure = storedNumber(op.Value, true)
		}
	}
	if storedNumber(state.Get(tombstone, nil)) > erasure {
		return errErasedSince
	}
	return nil
}

// mayRestore is false if the restore has run before, or has to fail.
func (x *execution) mayRestore(t tag, requestID string, rows kv.Batch) bool {
	receiptKey := appendReceiptKey(nil, t.slot, []byte(requestID))
	if _, done := x.state.Get(receiptKey, nil); done {
		return false
	}
	switch {
	case expired(x.state, receiptKey):
		x.fail(errIDExpired)
	case CheckNotErased(x.state, t.name, rows) != nil:
		x.fail(errErasedSince)
	case x.hasTransfersFrom(t.name): // Its settlement would pay for goods that the restore has put back.
		x.fail(ErrTagBusy)
	}
	return x.err == nil
}

func (x *execution) clearTag(t tag, most int) (more bool) {
	var present [][]byte
	x.tagKeys(t, 0, func(key []byte) bool {
		if more = len(present) == most; !more {
			present = append(present, bytes.Clone(key))
		}
		return !more
	})
	for _, key := range present {
		x.remove(key, x.kind(key))
	}
	return more
}

func (x *execution) fillTag(t tag, rows kv.Batch) {
	x.recountAgain()
	for op := range rows.Ops() {
		switch {
		case !isOfTag(op.Key, t.name):
		case bytes.Equal(op.Field, alarmField):
			x.moveAlarm(op.Key, noDeadline, parseTime(op.Value))
		case len(op.Field) == 0:
			x.keysAdded++
			fallthrough
		default:
			x.change(kv.Put, op.Key, op.Field, op.Value)
		}
	}
}

func (x *execution) spend(t tag, requestID string) {
	x.change(kv.Put, appendReceiptKey(nil, t.slot, []byte(requestID)), nil, okay.pack(make([]byte, digestLen)))
}

// Recall returns what the away chain still knows of a transfer from origin, given as Parcel.Label and Parcel.Pack. It changes nothing.
// If the outcome is nil, the transfer has either not been delivered, or been settled and forgotten.
func Recall(state kv.Reader, turn kv.Turn, origin view.ChainID, number Serial, label, parcel []byte) (outcome []byte, forgotten bool, err error) {
	t, err := newTransfer(unpackWords(parcel))
	if err != nil {
		return nil, false, err
	}
	t.origin, t.number = origin, number
	t.label, _ = cutLabel(label)
	if outcome, _, forgotten = (&execution{state: state, turn: turn}).recall(t); forgotten {
		if earlier, known := outcomeSaid(settledAs(state, t.route(&turn), t).Error()); known {
			return earlier.pack(nil), false, nil
		}
	}
	return outcome, forgotten, nil
}

// DeliverRestored delivers a transfer whose halves are both in this chain, and returns its outcome.
// That is nil if it has left the outbox, or is a payee's part that has no verdict yet.
func DeliverRestored(state kv.Reader, turn kv.Turn, chain view.ChainID, number Serial) (effects kv.Batch, outcome []byte, _ error) {
	parcel, pending := ParcelIn(state, number)
	if _, waits := parcel.Awaits(state); !pending || waits {
		return nil, nil, nil
	}
	return parcel.deliverWithin(state, turn, chain)
}

// DeliverFrom delivers another chain's transfer, given as for Recall, and returns its outcome.
func DeliverFrom(state kv.Reader, turn kv.Turn, origin view.ChainID, number Serial, label, parcel []byte) (effects kv.Batch, outcome []byte, _ error) {
	p := Parcel{number: number, args: unpackWords(parcel)}
	p.label, _ = cutLabel(label)
	return p.deliverWithin(state, turn, origin)
}

func (p Parcel) deliverWithin(state kv.Reader, turn kv.Turn, chain view.ChainID) (effects kv.Batch, outcome []byte, _ error) {
	r := new(Request)
	if err := r.parseDeliver(p.Delivery(chain, 0)[1:]); err != nil {
		return nil, nil, err
	}
	r.asTransfer().mayGiveUp = false // It may have been reported as done, and a restore can be run again.
	effects, reply := r.Execute(state, turn, RESP2, nil)
	if turn.Budget.Spent() {
		return nil, nil, nil
	}
	settlement, err := p.Settlement(reply)
	if err != nil {
		return nil, nil, err
	}
	return effects, settlement.asTransfer().outcome.pack(nil), nil
}

// SettleRestored settles a transfer, if it is still in the outbox. With no outcome it
// pays nothing out and refunds nothing, since either could make goods exist twice.
func SettleRestored(state kv.Reader, turn kv.Turn, number Serial, outcome []byte) (kv.Batch, error) {
	parcel, pending := ParcelIn(state, number)
	if !pending {
		return nil, nil
	}
	t, err := newTransfer(parcel.args)
	if err != nil {
		return nil, err
	}
	if t.number, t.outcome = number, failure(errOutcomeLost); len(outcome) == 0 {
		return restoreStep(state, turn, func(x *execution) { x.end(t) })
	}
	if t.outcome, err = unpackOutcome(outcome); err != nil {
		return nil, err
	}
	return restoreStep(state, turn, func(x *execution) { x.settle(t) })
}

// ValidRows reports whether bytes from outside this process form a Batch whose users' keys and receipts are long enough for their layout.
func ValidRows(rows kv.Batch) bool {
	if !rows.Valid() {
		return false
	}
	for op := range rows.Ops() {
		key, field, value := leastLengths(op)
		if len(op.Key) < key || len(op.Field) < field || op.Kind == kv.Put && len(op.Value) < value {
			return false
		}
	}
	return true
}

func leastLengths(op kv.Op) (key, field, value int) {
	switch space := op.Key[0]; {
	case space == kv.SpaceReceipt:
		return receiptPrefixLen, 0, digestLen + 1
	case space == kv.SpaceTimed && op.Kind != kv.Forget:
		return 1 + 16, 0, digestLen + 1
	case space == kv.SpaceExpiry && (op.Kind == kv.Put || len(op.Field) > 0):
		return 0, timeLen + keyPrefixLen, 0
	case bytes.Equal(op.Key, horizonKey) && len(op.Field) == 0:
		return 0, 0, 8 + 4
	case space != kv.SpaceData:
		return 0, 0, 0
	case len(op.Field) == 0 && len(op.Value) > 0:
		return keyPrefixLen, 0, 1 + parseKind(op.Value[0], true).keyType.info().leastBody
	case len(op.Field) == 0:
		return keyPrefixLen, 0, 1
	case op.Field[0] == fieldQueue:
		return keyPrefixLen, 1 + timeLen + memberPrefixLen, 0
	case op.Field[0] == fieldDeadline && len(op.Field) > 1:
		return keyPrefixLen, 1 + memberPrefixLen, timeLen
	case op.Field[0] <= fieldDeadline:
		return keyPrefixLen, 1, timeLen
	case isIndex(op.Field):
		return keyPrefixLen, 2, 1
	}
	member := keyType(op.Field[0]).info()
	return keyPrefixLen, member.leastField, member.leastValue
}

// ErasureIn returns the tag whose erasure an entry's effects complete, or nil.
func ErasureIn(effects kv.Batch) []byte {
	for op := range effects.Ops() {
		if op.Key[0] == kv.SpaceIDList && op.Kind == kv.Clear {
			if MovesRows(effects) {
				return nil
			}
			return op.Key[1:]
		}
	}
	return nil
}

// RestoresTag reports whether an entry's effects complete the restore that has this request ID.
func RestoresTag(effects kv.Batch, name []byte, requestID string) bool {
	receiptKey := appendReceiptKey(nil, SlotOfTag(name), []byte(requestID))
	for op := range effects.Ops() {
		if bytes.Equal(op.Key, receiptKey) {
			return !MovesRows(effects)
		}
	}
	return false
}

// RestoredSlotIn returns the slot of the tag whose restore an entry's effects complete, and its request ID. No other receipt is an OK with no digest.
func RestoredSlotIn(effects kv.Batch) (_ view.Slot, id uuid.UUID, found bool) {
	spent := okay.pack(make([]byte, digestLen))
	for op := range effects.Ops() {
		if op.Kind == kv.Put && op.Key[0] == kv.SpaceTimed && bytes.Equal(op.Value, spent) {
			copy(id[:], op.Key[1:])
			return view.Slot(binary.BigEndian.Uint16(op.Key[len(op.Key)-2:])), id, !MovesRows(effects)
		}
	}
	return 0, id, false
}

// Settled is the last stage of a transfer, as its home chain's entry shows it.
type Settled struct {
	Number   Serial
	Refunded bool
}

// SettlementIn finds the settlement in an entry's effects, if it is one.
func SettlementIn(effects kv.Batch) (s Settled, found bool) {
	for op := range effects.Ops() {
		switch {
		case op.Kind == kv.Delete && bytes.Equal(op.Key, outboxKey):
			s.Number, found = serialIn(op.Field), true
		case bytes.Equal(op.Key, refundKey) && bytes.Equal(op.Field, forgottenField):
			return Settled{}, false
		case bytes.Equal(op.Key, refundKey):
			s.Refunded = true
		case found && isReceipt(op):
			s.Refunded = !receipt(op.Value).applied()
		}
	}
	return s, found
}

// Remember adds the effect that has the away chain's inbox know the transfer again, so that a delivery which is still on its way moves nothing.
func (s Settled) Remember(effects *kv.Batch, route Route, p Parcel) {
	t, outcome := transfer{number: s.Number, claim: claim{receiptKey: appendReceiptKey(nil, view.SlotOf(p.args[0]), p.args[1])}}, outcomeDone
	if s.Refunded {
		outcome = outcomeWasRefused
	}
	effects.Add(kv.Op{Kind: kv.Put, Key: route.key(partOutcomes), Field: t.deliveryID(), Value: append(outcome.pack(nil), p.args[1]...)})
}

// Delivered is the middle stage of a transfer, as its away chain's entry shows it.
type Delivered struct {
	Origin  view.ChainID
	Number  Serial
	ID      string
	Refused bool
	// Keys are the users' keys that it changed. Even a refusal removes what had run out.
	Keys []string
	Sale Sale

	receiptHash uint64
	receipt     receipt
	signature   signature
}

// DeliveryIn finds the delivery in an entry's effects, if it is one.
func DeliveryIn(effects kv.Batch) (d Delivered, found bool) {
	var keys [][]byte
	var sale []byte
	for op := range effects.Ops() {
		switch {
		case bytes.Equal(op.Key, saleNoteKey):
			sale = op.Field
		case op.Key[0] == kv.SpaceData:
			keys = append(keys, op.Key[keyPrefixLen:])
		case op.Kind == kv.Put && isInbox(op.Key) && len(op.Field) > 0:
			outcome, id := unpack(op.Value)
			d, found = Delivered{
				Origin: view.ChainID(binary.BigEndian.Uint16(op.Key[2:])), Number: serialIn(op.Field), ID: string(id), Refused: !outcome.is(outcomeDone),
				receiptHash: binary.BigEndian.Uint64(op.Field[8:]), receipt: outcome.pack(make([]byte, digestLen)),
			}, true
		case found && op.Key[0] == kv.SpaceTimed && isReceipt(op): // This copy has the digest too.
			d.receipt = bytes.Clone(op.Value)
		case found && bytes.Equal(op.Key, digestKey) && len(op.Field) >= digestLen:
			d.receipt = transferReceipt(op.Field[:digestLen], d.receipt.first(), op.Field[digestLen:])
		}
	}
	if !found || kv.IsRestoreStep(effects) || MovesRows(effects) {
		return Delivered{}, false
	}
	for _, key := range keys {
		d.Keys = append(d.Keys, string(key))
	}
	if sale != nil {
		d.Sale = saleOf(unpackWords(sale))
	}
	d.signature = signature(effects.Signature())
	slices.Sort(d.Keys)
	d.Keys = slices.Compact(d.Keys)
	return d, true
}

// Outcome returns it as SettleRestored takes it.
func (d Delivered) Outcome() []byte { return d.receipt.first().pack(nil) }

// IsFrom reports whether that is the slot of its home.
func (d Delivered) IsFrom(slot view.Slot) bool {
	return xxhash.Sum64(appendReceiptKey(nil, slot, []byte(d.ID))) == d.receiptHash
}

// HomeAmong looks for the slot of its home. A delivery does not name that, but its ID has a hash that shows which it was.
func (d Delivered) HomeAmong(slots view.Range) (view.Slot, bool) {
	for slot := slots.First; slot <= slots.Last; slot++ {
		if d.IsFrom(slot) {
			return slot, true
		}
	}
	return 0, false
}

// SpendID adds the effect that gives the chain of those slots the transfer's receipt again, so that a repeat gets the outcome and moves nothing.
// It reports whether the transfer's home is among them.
func (d Delivered) SpendID(effects *kv.Batch, slots view.Range) bool {
	slot, found := d.HomeAmong(slots)
	if found {
		effects.Add(kv.Op{Kind: kv.Put, Key: appendReceiptKey(nil, slot, []byte(d.ID)), Field: d.signature.ifScoped(), Value: d.receipt})
	}
	return found
}

// ID returns the transfer's request ID.
func (p Parcel) ID() string { return string(p.args[1]) }

// Serial returns its number in the outbox.
func (p Parcel) Serial() Serial { return p.number }

// Label returns its label as Recall takes it.
func (p Parcel) Label() []byte { return p.label.pack() }

// Pack returns it as Recall takes it.
func (p Parcel) Pack() []byte { return packWords(nil, p.args) }

// DoneReceipt returns the effect that has its home answer a repeat with DONE.
func (p Parcel) DoneReceipt() (effects kv.Batch) {
	if t, err := newTransfer(p.args); err == nil {
		effects.Add(kv.Op{Kind: kv.Put, Key: t.receiptKey, Field: t.signature.ifScoped(), Value: t.receipt(outcomeDone)})
	}
	return effects
}

// HomeTag returns the tag of its home, without braces.
func (p Parcel) HomeTag() []byte { return view.TagOf(p.args[0]) }

// IsFor reports whether its other half names a key with that hash tag.
func (p Parcel) IsFor(tag []byte) bool {
	return SlotOfTag(tag) == p.away && slices.ContainsFunc(p.args, func(word []byte) bool { return bytes.Equal(view.TagOf(word), tag) })
}

// HomeLegs reports whether its home gives anything, which a refund brings back, and whether it gets anything, or a line.
func (p Parcel) HomeLegs() (gives, gets bool) {
	t, err := newTransfer(p.args)
	if err != nil {
		return true, true
	}
	for _, l := range t.home.legs {
		gives, gets = gives || l.leaving, gets || l.isLine() || l.goods != nil && !l.leaving
	}
	return gives, gets
}

// Home returns the slot of its home.
func (p Parcel) Home() view.Slot { return view.SlotOf(p.args[0]) }

// Away returns the slot of its other half.
func (p Parcel) Away() view.Slot { return p.away }

// Steps returns those of its part of the transfer, as a client would type them.
func (p Parcel) Steps() string {
	t, err := newTransfer(p.args)
	if err != nil {
		return ""
	}
	return t.typedSteps()
}

func (t *transfer) typedSteps() string {
	var words []string
	for _, arg := range t.ownSteps() {
		word := strconv.Quote(string(arg))
		if word[1:len(word)-1] == string(arg) && len(arg) > 0 && !bytes.ContainsRune(arg, ' ') {
			word = string(arg)
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}
