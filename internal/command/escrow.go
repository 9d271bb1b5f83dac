package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// The escrow counts the goods that pending transfers have taken from each key. They may yet come back, so a
// transfer that lacks just those is not refused (T1). Otherwise claimants who cannot pay would keep
// the last units of a drop in the air, and those who can would be told that it is sold out.

// ErrInEscrow answers such a transfer, or its delivery.
var ErrInEscrow = errors.New("UNAVAILABLE the goods are held by transfers that may yet be refunded")

// heldBack is the error of a leg that lacks only such goods.
type heldBack struct{ leg *leg }

const heldReason = "finds the goods held by transfers that may yet be refunded"

// Error has a word of its own, so that no caller takes it for "sold out".
func (h heldBack) Error() string {
	return inStep(h.leg.number, fmt.Errorf("HELD %s %s", strings.ToUpper(h.leg.goods.name), heldReason)).Error()
}

func isHeldBack(err error) bool { return errors.As(err, new(heldBack)) }

// waitIfHeld has a take that is held back tried again.
func waitIfHeld(err error) error {
	if isHeldBack(err) {
		return ErrInEscrow
	}
	return err
}

// errTimeInDoubt ends a delivery that would otherwise keep its place in the window for as long as the doubt lasts (T3).
var errTimeInDoubt = errors.New("REFUSED the other chain would have to set or check a deadline, but is in doubt of the time")

// AwayPatience outlasts a healthy transfer, and leaves time to answer a caller who waits.
const AwayPatience = 500 * time.Millisecond

// runAway waits only if the courier says so (T3), since only that knows who is waiting for the goods that the transfer holds.
func (x *execution) runAway(t *transfer) error {
	if t.index > 0 {
		return x.pay(t)
	}
	x.user = t.scriptUser
	err := x.runLegs(t.away.legs)
	x.user = nil
	switch held, is := err.(heldBack); {
	case x.needsClock && t.mayGiveUp && t.patient: // The courier limits this wait as it does that for goods.
		return ErrInEscrow
	case x.needsClock && t.mayGiveUp:
		return errTimeInDoubt
	case is && t.patient:
		t.lacking = held.leg
		return ErrInEscrow
	}
	return err
}

// HeldGoods names the goods for which the last Execute has left a delivery waiting, if it has.
func (r *Request) HeldGoods() (goods string, waits bool) {
	if l := r.asTransfer().lacking; l != nil {
		return string(l.goodsName()), true
	}
	return "", false
}

// Seniority puts all of a cluster's pending transfers in one order, the oldest first as far as the clocks agree.
type Seniority struct {
	Number Serial
	Origin view.ChainID
}

// Compare is negative if s is the older.
func (s Seniority) Compare(other Seniority) int {
	return cmp.Or(cmp.Compare(s.Number, other.Number), cmp.Compare(s.Origin, other.Origin))
}

// Seniority returns that of a delivery's transfer.
func (r *Request) Seniority() Seniority {
	return Seniority{r.asTransfer().number, r.asTransfer().origin}
}

// Holds names, as HeldGoods does, the goods that the transfer has taken at home. Its payees' count too, since they wait for it.
func (p Parcel) Holds() (goods []string) {
	if t, _, err := newWhole(p.args); err == nil {
		for i := range t.home.legs {
			if l := &t.home.legs[i]; l.leaving {
				goods = append(goods, string(l.goodsName()))
			}
		}
	}
	return goods
}

// goodsName is the same for every kind of step on one item of one key.
func (l *leg) goodsName() []byte { return packWords(nil, [][]byte{l.key, l.goods.item}) }

func (l *leg) escrowField() []byte {
	field := l.goodsName()
	if l.goods.hasValue { // The refund of an item with another value would not help.
		return binary.BigEndian.AppendUint64(field, xxhash.Sum64(l.goods.value))
	}
	return field
}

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
// A hash's number may have left by count or whole, whichever way the leg would take it.
func (x *execution) mayGetEnough(l *leg) bool {
	g := l.goods
	if x.inEscrow(l) >= uint64(g.amount)-uint64(g.held(x, l.key)) {
		return true
	} else if !g.hasValue {
		return g.inHash && x.mayComeBackWhole(l)
	}
	wanted, isNumber := parseInt(g.value)
	counted := storedNumber(x.state.Get(escrowKey, l.goodsName()))
	if !isNumber || counted == 0 {
		return false
	}
	var has int64
	if found := g.find(x, l.key, g.item); found.kind != resultNull {
		has, isNumber = parseInt(found.text)
	}
	return isNumber && has < wanted && counted >= uint64(wanted)-uint64(has) || x.mayComeBackWhole(l)
}

// mayComeBackWhole reports whether an HMOVE holds the leg's field, and its refund would fit. The escrow does not have the value.
func (x *execution) mayComeBackWhole(l *leg) (held bool) {
	if l.goods.find(x, l.key, l.goods.item).kind != resultNull {
		return false
	}
	name := l.goodsName()
	x.state.Fields(escrowKey, append(name, 0), func(field, _ []byte) bool {
		held = bytes.HasPrefix(field, name)
		return false
	})
	return held
}
