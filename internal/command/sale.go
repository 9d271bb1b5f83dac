package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Only the home stores all the parts of a transfer with further payees. If the home is lost, any part that is left must
// tell of the others (B11). So each delivery logs the whole request, and each trace has the slot of every part.

// Sale is a transfer with further payees, as one of its parts shows it. Any other transfer has the zero Sale.
type Sale struct {
	// Own is the index of that part. The parts have consecutive serials.
	Own   int        `json:"own"`
	Parts []SalePart `json:"parts"`
}

// SalePart is the away half, or a payee. Its steps are empty if only a trace tells of it.
type SalePart struct {
	Slot  view.Slot `json:"slot"`
	Steps string    `json:"-"`
}

// noteSale is for a delivery.
func (x *execution) noteSale(t *transfer) {
	if len(t.payees) > 0 {
		x.draft.add(kv.Op{Kind: kv.Delete, Key: saleNoteKey, Field: packWords(nil, part{index: t.index}.insertIn(t.args))})
	}
}

// saleOf takes a parcel's words.
func saleOf(words [][]byte) (s Sale) {
	t, own, err := newWhole(words)
	if err != nil || len(t.payees) == 0 || own.index > len(t.payees) {
		return Sale{}
	}
	s.Own = own.index
	for i := range 1 + len(t.payees) {
		one := t.only(part{index: i})
		s.Parts = append(s.Parts, SalePart{one.away.slot, one.typedSteps()})
	}
	return s
}

// Steps returns those of the sale's own part, if they are known.
func (s Sale) Steps() string {
	if len(s.Parts) == 0 {
		return ""
	}
	return s.Parts[s.Own].Steps
}

// A trace has the other parts' slots in place of a digest, which earlier releases leave zero and do not read. Each has one of these bits.
const (
	earlierPart = 1 << 15
	laterPart   = 1 << 14
)

func (t *transfer) packOtherParts() (packed [2 * maxPayees]byte) {
	others := packed[:0]
	for i := range 1 + len(t.payees) {
		if i < t.index {
			others = binary.BigEndian.AppendUint16(others, uint16(t.slotOfPart(i))|earlierPart)
		} else if i > t.index {
			others = binary.BigEndian.AppendUint16(others, uint16(t.slotOfPart(i))|laterPart)
		}
	}
	return packed
}

func (t *transfer) slotOfPart(index int) view.Slot {
	if index == 0 {
		return t.decidingSlot
	}
	return t.payees[index-1].slot
}

func unpackOtherParts(packed []byte, own view.Slot) (s Sale) {
	for pair := range slices.Chunk(packed, 2) {
		other := binary.BigEndian.Uint16(pair)
		if other&earlierPart != 0 {
			s.Own++
		}
		if other != 0 {
			s.Parts = append(s.Parts, SalePart{Slot: view.Slot(other &^ (earlierPart | laterPart))})
		}
	}
	if len(s.Parts) > 0 {
		s.Parts = slices.Insert(s.Parts, s.Own, SalePart{Slot: own})
	}
	return s
}

// Sale returns the transfer of which the parcel is a part.
func (p Parcel) Sale() Sale { return saleOf(p.args) }

// IsForPayee is false for the part that has the away half.
func (p Parcel) IsForPayee() bool {
	own, _ := cutPart(p.args)
	return own.index > 0
}

// Family is the same for all the parts of one transfer, under any serials.
func (p Parcel) Family() string {
	_, signed := cutPart(p.args)
	_, args := cutSender(signed)
	return string(familyOf(args))
}

// IsDone takes an outcome as SettleRestored does.
func IsDone(outcome []byte) bool { return bytes.Equal(outcome, outcomeDone.pack(nil)) }

// Rehearsal runs away halves on a copy of their keys, so that a restore knows beforehand which of them can still be done.
type Rehearsal struct {
	keys  map[string]bool
	tags  map[string]bool // those of scripts' keys, all of which they may use
	state *kv.Memory
}

// NewRehearsal returns one that has no rows yet.
func NewRehearsal(parcels []Parcel) *Rehearsal {
	r := &Rehearsal{map[string]bool{string(outboxKey): true, string(labelsKey): true, string(escrowKey): true}, map[string]bool{}, kv.NewMemory()}
	for _, p := range parcels {
		if t, err := newTransfer(p.args); err == nil {
			for _, key := range t.away.keys {
				r.keys[string(key)] = true
				if tag := tagOf(key).name; tag != nil && t.away.hasScript {
					r.tags[string(tag)] = true
				}
			}
		}
	}
	return r
}

// Apply takes the chain's next rows.
func (r *Rehearsal) Apply(effects kv.Batch) {
	var kept kv.Batch
	for op := range effects.Ops() {
		if r.keys[string(op.Key)] || op.Key[0] == kv.SpaceData && r.tags[string(view.TagOf(op.Key[keyPrefixLen:]))] {
			kept.Add(op)
		}
	}
	r.state.Apply(kept)
}

// Run reports whether a parcel's away half is done. Only then has it any effect, so it may be tried again.
func (r *Rehearsal) Run(p Parcel, turn kv.Turn) bool {
	turn.Overdue = true // Nothing has deleted what is due from the copy.
	effects, outcome, err := p.deliverWithin(r.state, turn, turn.Chain)
	if err != nil || !IsDone(outcome) {
		return false
	}
	r.state.Apply(effects)
	return true
}

// Settle is SettleRestored on the copy.
func (r *Rehearsal) Settle(number Serial, outcome []byte, turn kv.Turn) error {
	turn.Overdue = true
	effects, err := SettleRestored(r.state, turn, number, outcome)
	r.state.Apply(effects)
	return err
}
