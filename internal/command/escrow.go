package command

import (
	"encoding/binary"
	"errors"

	"github.com/tallow-arcade/picket/internal/kv"
)

// The escrow counts the goods that pending transfers have taken from each key. They may yet come back, so a
// transfer that lacks just those is not refused (T1). Otherwise claimants who cannot pay would keep
// the last units of a drop in the air, and those who can would be told that it is sold out.

var errInEscrow = errors.New("TRYAGAIN the goods are held by transfers that may yet be refunded")

func (l *leg) escrowField() []byte { return packWords(nil, [][]byte{l.key, l.goods.item}) }

// inEscrow wraps around beyond 2^64, which adding and subtracting both survive.
func (x *execution) inEscrow(l *leg) uint64 {
	return storedNumber(x.state.Get(escrowKey, l.escrowField()))
}

// changeEscrow adds what leaves the transfer's home, times sign.
func (x *execution) changeEscrow(t *transfer, sign int64) {
	for i := range t.home.legs {
		l := &t.home.legs[i]
		if !l.leaving {
			continue
		}
		op := kv.Op{Kind: kv.Delete, Key: escrowKey, Field: l.escrowField()}
		if sum := x.inEscrow(l) + uint64(sign*l.goods.amount); sum != 0 {
			op.Kind, op.Value = kv.Put, binary.AppendUvarint(nil, sum)
		}
		x.draft.add(op)
	}
}

// mayGetEnough reports whether refunds could make up what a leg lacks.
func (x *execution) mayGetEnough(l *leg) bool {
	return x.inEscrow(l) >= uint64(l.goods.amount)-uint64(l.goods.held(x, l.key, l.goods.item))
}
