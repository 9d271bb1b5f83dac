package command

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// receipt is what a chain remembers of a request ID. The first reply is made
// from the receipt too, so a repeat cannot differ from it. It has one of these forms:
//
//	digest, tagged, erasures before it, count of marks, marks, outcome    for a TXN
//	the same, and a nil                                                   for a transfer's refusal with evidence: see refusal.go
//	digest, outcome, tagged, mark                                         for a transfer
//	zeros, emptied, applied, marks                                        once it has been erased
//	zeros, pointer, field                                                 in place of one that is in another field
//	zeros, scope, key patterns                                            beside a tenant's: see scope.go
//	zeros, trace, a transfer                                              under no client's ID: see inner.go
//
// The outcome is each step's packed result, or else one error, or a transfer's status. The marks are those of its owners:
// see claim.go. A release of format 8 reads all but the last four forms. It wrote marks only for the tags in a TXN's steps,
// and a TXN that had none as its digest and outcome. A TXN with a script has two more marks: see fingerprint.go.
type receipt []byte

// None of these is a resultKind.
const (
	receiptTagged  = 0xff
	receiptEmptied = 0xfe
	receiptPointer = 0xfd
	receiptScope   = 0xfc
	receiptTrace   = 0xfb
)

const pointerSize = digestLen + 1 + maxUseField

// digest is the first half of a SHA-256 of the steps.
type digest [digestLen]byte

const digestLen = 16

// startReceipt appends all that comes before the outcome.
func (t *txn) startReceipt(out []byte, state kv.Reader) []byte {
	out = append(out, t.digest[:]...)
	out = binary.AppendUvarint(append(out, receiptTagged), erasures(state))
	marks, noted := len(t.owners), t.hasScript()
	if noted {
		marks += scriptNoteSize / markSize
	}
	out = binary.AppendUvarint(out, uint64(marks))
	for _, owner := range t.owners {
		out = binary.BigEndian.AppendUint64(out, uint64(owner))
	}
	if noted {
		out = appendScriptNote(out, t.fingerprint, false)
	}
	return out
}

// receipt returns the transfer's, with an outcome.
func (t *transfer) receipt(outcome result) receipt {
	return transferReceipt(t.digest[:], outcome, t.owners[0].field())
}

// transferReceipt takes a mark that may be empty.
func transferReceipt(digest []byte, outcome result, home []byte) receipt {
	r := outcome.pack(slices.Clone(digest))
	if len(home) == 0 {
		return r
	}
	return append(append(r, receiptTagged), home...)
}

func pointerTo(field []byte) receipt {
	return append(append(make(receipt, digestLen, pointerSize), receiptPointer), field...)
}

// pointsTo returns the field that has the receipt, or nil if this is it.
func (r receipt) pointsTo() []byte {
	if r[digestLen] != receiptPointer {
		return nil
	}
	return r[digestLen+1:]
}

// isReceipt reports whether the Op stores one, and not merely a pointer, a scope or a trace.
func isReceipt(op kv.Op) bool {
	return op.Kind == kv.Put && (op.Key[0] == kv.SpaceReceipt || op.Key[0] == kv.SpaceTimed) && !bytes.Equal(op.Key, catalogKey) &&
		receipt(op.Value).pointsTo() == nil && !receipt(op.Value).isScope() && !receipt(op.Value).isTrace()
}

// marks returns those of its owners, packed.
func (r receipt) marks() []byte {
	if r.isEmptied() {
		return r[digestLen+2:]
	}
	_, marks, outcome := r.parts()
	if r.isTagged() {
		return marks
	}
	if _, rest := unpack(outcome); len(rest) == 1+markSize && rest[0] == receiptTagged {
		return rest[1:]
	}
	return nil
}

func (r receipt) owners() iter.Seq[mark] {
	return func(yield func(mark) bool) {
		for packed := range slices.Chunk(r.marks(), markSize) {
			if !yield(markAt(packed)) {
				return
			}
		}
	}
}

// listsAny takes owners that are in order.
func (r receipt) listsAny(owners []mark) bool {
	for owner := range r.owners() {
		if _, found := slices.BinarySearchFunc(owners, owner, compareOwners); found {
			return true
		}
	}
	return false
}

func (r receipt) digest() digest { return digest(r) }

// first returns the first result, which is all that a transfer's receipt has.
func (r receipt) first() result {
	if r.isEmptied() {
		return null
	}
	_, _, outcome := r.parts()
	first, _ := unpack(outcome)
	return first
}

// parts returns only the owners' marks.
func (r receipt) parts() (erasures uint64, marks, outcome []byte) {
	erasures, marks, outcome = r.storedParts()
	marks, _ = cutScriptNote(marks)
	return erasures, marks, outcome
}

func (r receipt) storedParts() (erasures uint64, marks, outcome []byte) {
	rest := r[digestLen:]
	if !r.isTagged() {
		return 0, nil, rest
	}
	erasures, n := binary.Uvarint(rest[1:])
	count, m := binary.Uvarint(rest[1+n:])
	rest = rest[1+n+m:]
	return erasures, rest[:markSize*count], rest[markSize*count:]
}

func (r receipt) isTagged() bool  { return r[digestLen] == receiptTagged }
func (r receipt) isEmptied() bool { return r[digestLen] == receiptEmptied }

// applied reports whether the TXN's steps took effect.
func (r receipt) applied() bool {
	if r.isEmptied() {
		return r[digestLen+1] == 1
	}
	_, _, outcome := r.parts()
	return resultKind(outcome[0]) != resultError
}

// emptied returns a receipt that tells nothing but that, and its owners. A transfer's loses only its evidence.
func (r receipt) emptied() receipt {
	if r.explainsTransfer() {
		return r.withoutEvidence()
	}
	return append(append(make(receipt, digestLen), receiptEmptied, byte(boolean(r.applied()).number)), r.marks()...)
}

// isOfTransfer is true only if that has not been refused. A refusal is the same reply for either kind of request.
func (r receipt) isOfTransfer() bool {
	return !r.isTagged() && r.first().kind == resultStatus
}

// reply is for a receipt that has not been erased.
func (r receipt) reply() result {
	if !r.applied() || r.isOfTransfer() {
		return r.first()
	}
	_, _, outcome := r.parts()
	return result{kind: resultArray, text: outcome}
}

// digestSteps runs in Parse, to keep the hashing out of the chain's critical
// section. What it hashes is part of the disk format: were it to change, a retry
// across an upgrade would get IDREUSED.
func (r *Request) digestSteps(spell func(call) (name string, args [][]byte)) digest {
	// Each write to a hash costs as much as a block of it, so short words are gathered first.
	var room [256]byte
	hasher, pending := sha256.New(), room[:0]
	for i := range r.txn.steps {
		s := &r.txn.steps[i]
		name, args := spell(s.call)
		pending = append(append(pending, s.require.op...), ' ')
		pending = append(append(pending, name...), ' ')
		pending = binary.AppendUvarint(pending, uint64(len(s.require.operand)))
		pending = binary.AppendUvarint(pending, uint64(len(args)))
		for _, arg := range args {
			pending = binary.AppendUvarint(pending, uint64(len(arg)))
		}
		pending = append(pending, s.require.operand...)
		for _, arg := range args {
			if len(pending)+len(arg) <= len(room) {
				pending = append(pending, arg...)
				continue
			}
			hasher.Write(pending)
			hasher.Write(arg)
			pending = pending[:0]
		}
	}
	hasher.Write(pending)
	return digest(hasher.Sum(pending[:0]))
}

func appendReceiptKey(out []byte, slot view.Slot, id []byte) []byte {
	if timed, ok := parseUUIDv7(id); ok {
		// A UUIDv7 starts with its time, so one Forget removes all the old ones.
		return binary.BigEndian.AppendUint16(append(append(out, kv.SpaceTimed), timed[:]...), uint16(slot))
	}
	return append(binary.BigEndian.AppendUint16(append(out, kv.SpaceReceipt), uint16(slot)), id...)
}

// parseUUIDv7 takes only the usual form, in either case: 01234567-89ab-7def-8123-456789abcdef
func parseUUIDv7(id []byte) (parsed uuid.UUID, ok bool) {
	if len(id) != 36 || id[8] != '-' || id[13] != '-' || id[18] != '-' || id[23] != '-' {
		return uuid.Nil, false
	}
	all := byte(0)
	for i, at := range [...]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34} {
		high, low := hexDigits[id[at]], hexDigits[id[at+1]]
		parsed[i], all = high<<4|low, all|high|low
	}
	return parsed, all < 16 && parsed[6]>>4 == 7 && parsed[8]>>6 == 0b10
}

// hexDigits has each byte's value as a digit, or 0xff.
var hexDigits = func() (values [256]byte) {
	for c := range values {
		values[c] = byte(strings.IndexByte("0123456789abcdef", lower(byte(c))))
	}
	return values
}()
