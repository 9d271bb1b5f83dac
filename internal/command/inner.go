package command

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// An inner transfer has both halves in one chain, so no other chain's log tells of it. If that chain then splits between
// the two slots and is lost, its restore would undo one half and free the ID. So the delivery leaves a trace in each slot,
// which moves with that slot, and is forgotten at the horizon (B9). A trace is stored among the UUIDv7 receipts:
//
//	the other parts' slots, trace, the chain, the home's slot, the away slot, the words of the home's receipt, the request ID and a tenant's signature

const traceHeaderLen = digestLen + 1 + 3*2

func (r receipt) isTrace() bool { return r[digestLen] == receiptTrace }

func storesTrace(op kv.Op) bool {
	return op.Kind == kv.Put && op.Key[0] == kv.SpaceTimed && len(op.Value) > digestLen && receipt(op.Value).isTrace()
}

// WithoutTraces is for rows that go to another cluster's chains, whose numbers and serials a trace would be taken for.
// It turns each trace into its removal, so no chunk of a restore becomes empty, and one that an earlier release began can go on.
func WithoutTraces(rows kv.Batch) kv.Batch {
	kept := make(kv.Batch, 0, len(rows))
	for op := range rows.Ops() {
		if storesTrace(op) {
			op.Kind, op.Value = kv.Delete, nil
		}
		kept.Add(op)
	}
	return kept
}

func (x *execution) leaveTraces(t *transfer) {
	others := digest(t.packOtherParts())
	trace := append(append(make([]byte, 0, 128), others[:]...), receiptTrace)
	for _, number := range [...]uint16{uint16(t.origin), uint16(t.home.slot), uint16(t.away.slot)} {
		trace = binary.BigEndian.AppendUint16(trace, number)
	}
	trace = packWords(trace, [][]byte{t.receipt(outcomeDone), t.args[1], t.signature.ifScoped()})
	for _, slot := range [...]view.Slot{t.home.slot, t.away.slot} {
		key := append([]byte{kv.SpaceTimed}, t.number.field()...)
		key = binary.BigEndian.AppendUint64(key, ^xxhash.Sum64(t.receiptKey)) // The copy of the outcome has the hash itself.
		x.draft.add(kv.Op{Kind: kv.Put, Key: binary.BigEndian.AppendUint16(key, uint16(slot)), Value: trace})
	}
}

// Inner is a transfer that was done within one chain, as its trace shows it. It names no keys.
type Inner struct {
	Delivered
	Home, Away view.Slot
}

// InnerIn yields the transfers whose traces a move's entry installs.
func InnerIn(effects kv.Batch) iter.Seq[Inner] {
	return func(yield func(Inner) bool) {
		if !MovesRows(effects) {
			return
		}
		for op := range effects.Ops() {
			if !storesTrace(op) || len(op.Value) <= traceHeaderLen {
				continue
			}
			number := func(i int) uint16 { return binary.BigEndian.Uint16(op.Value[digestLen+1+2*i:]) }
			words := unpackWords(op.Value[traceHeaderLen:])
			if len(words) != 3 {
				continue
			}
			d := Delivered{Origin: view.ChainID(number(0)), Number: serialIn(op.Key[1:]), ID: string(words[1]),
				receiptHash: ^binary.BigEndian.Uint64(op.Key[1+8:]), receipt: bytes.Clone(words[0]), signature: signature(words[2])}
			d.Sale = unpackOtherParts(op.Value[:digestLen], view.Slot(number(2)))
			if !yield(Inner{d, view.Slot(number(1)), view.Slot(number(2))}) {
				return
			}
		}
	}
}

// HorizonIn returns the horizon that an entry's effects set, or the zero time. A loss of IDs counts, since it too keeps traces out.
func HorizonIn(effects kv.Batch) (horizon time.Time) {
	for op := range effects.Ops() {
		if op.Kind != kv.Put || !bytes.Equal(op.Key, horizonKey) || len(op.Field) > 0 {
			continue
		}
		var losses []byte
		horizon, losses = parseHorizon(op.Value)
		if len(losses) >= idLossLen {
			horizon = idLoss(losses).time()
		}
	}
	return horizon
}
