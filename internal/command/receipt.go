package command

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// receipt is what a chain remembers of a request ID. The first reply is made
// from the receipt too, so a repeat cannot differ from it. It has one of these forms:
//
//	digest, tagged, erasures before it, count of tags, hash(8) of each, outcome
//	digest, outcome           for a transfer, and a TXN that named no tag and was applied, or ran in an older release
//	zeros, emptied, applied   once it has been erased
//
// The outcome is each step's packed result, or else one error.
type receipt []byte

// These follow the digest. Neither is a resultKind.
const (
	receiptTagged  = 0xff
	receiptEmptied = 0xfe
)

// digest is the first half of a SHA-256 of the steps.
type digest [digestLen]byte

const digestLen = 16

// startReceipt appends all that comes before the outcome.
func (t *txn) startReceipt(out []byte, state kv.Reader) []byte {
	if out = append(out, t.digest[:]...); len(t.tags) == 0 {
		return out
	}
	out = binary.AppendUvarint(append(out, receiptTagged), erasures(state))
	out = binary.AppendUvarint(out, uint64(len(t.tags)))
	for _, tag := range t.tags {
		out = binary.BigEndian.AppendUint64(out, xxhash.Sum64(tag))
	}
	return out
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

func (r receipt) parts() (erasures uint64, tags, outcome []byte) {
	rest := r[digestLen:]
	if !r.isTagged() {
		return 0, nil, rest
	}
	erasures, n := binary.Uvarint(rest[1:])
	count, m := binary.Uvarint(rest[1+n:])
	rest = rest[1+n+m:]
	return erasures, rest[:8*count], rest[8*count:]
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

// emptied returns a receipt that tells nothing but that.
func (r receipt) emptied() receipt {
	return append(make(receipt, digestLen), receiptEmptied, byte(boolean(r.applied()).number))
}

func (r receipt) appendReply(out []byte, p Protocol) []byte {
	_, _, outcome := r.parts()
	reply := result{kind: resultArray, text: outcome}
	if !r.applied() {
		reply, _ = unpack(outcome)
	}
	return reply.encode(out, p)
}

// digestSteps runs in Parse, to keep the hashing out of the chain's critical
// section. What it hashes is part of the disk format: were it to change, a retry
// across an upgrade would get IDREUSED.
func (r *Request) digestSteps() {
	if r.hasher == nil {
		r.hasher = sha256.New()
	}
	r.hasher.Reset()
	// The arena's free end holds each step's names and lengths, and then the sum.
	end := len(r.arena)
	for i := range r.txn.steps {
		s := &r.txn.steps[i]
		r.arena = append(append(r.arena, s.require.op...), ' ')
		r.arena = append(append(r.arena, s.name...), ' ')
		r.arena = binary.AppendUvarint(r.arena, uint64(len(s.require.operand)))
		r.arena = binary.AppendUvarint(r.arena, uint64(len(s.args)))
		for _, arg := range s.args {
			r.arena = binary.AppendUvarint(r.arena, uint64(len(arg)))
		}
		r.hasher.Write(r.arena[end:])
		r.hasher.Write(s.require.operand)
		for _, arg := range s.args {
			r.hasher.Write(arg)
		}
		r.arena = r.arena[:end]
	}
	r.arena = r.hasher.Sum(r.arena)
	r.txn.digest = digest(r.arena[end:])
}

func appendReceiptKey(out []byte, slot view.Slot, id []byte) []byte {
	if timed, ok := parseUUIDv7(id); ok {
		// A UUIDv7 starts with its time, so one Forget removes all the old ones.
		return binary.BigEndian.AppendUint16(append(append(out, kv.SpaceTimed), timed[:]...), uint16(slot))
	}
	return append(binary.BigEndian.AppendUint16(append(out, kv.SpaceReceipt), uint16(slot)), id...)
}

func parseUUIDv7(id []byte) (uuid.UUID, bool) {
	if len(id) != len("01234567-89ab-7def-8123-456789abcdef") { // ParseBytes takes other forms too.
		return uuid.Nil, false
	}
	parsed, err := uuid.ParseBytes(id)
	return parsed, err == nil && parsed.Version() == 7 && parsed.Variant() == uuid.RFC4122
}
