package command

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// receipt is what a chain remembers of a request ID: the digest of its steps,
// then each step's packed result, or else one error. The first reply is made
// from the receipt too, so a repeat cannot differ from it.
type receipt []byte

// digest is the first half of a SHA-256.
type digest [16]byte

func (r receipt) digest() digest { return digest(r) }

// first returns the first result, which is all that a transfer's receipt has.
func (r receipt) first() result {
	outcome, _ := unpack(r[len(digest{}):])
	return outcome
}

func (r receipt) appendReply(out []byte, p Protocol) []byte {
	reply := result{kind: resultArray, text: r[len(digest{}):]}
	if resultKind(reply.text[0]) == resultError {
		reply, _ = unpack(reply.text)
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
