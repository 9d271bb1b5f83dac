package command

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// A request may get its final reply from the receipt of an owner that its repeat need not name. It then leaves a
// pointer to that receipt where the repeat will look (W10).

// turnedAwayField stands for a claim's very steps, under any routing key. No owner's field has its length.
func (c *claim) turnedAwayField() []byte { return append([]byte{'a'}, c.digest[:markSize]...) }

// turnAway makes it final that a TXN has met a refusal of other steps by the owner of its routing key. It holds for
// these steps alone, since their tags are other players', who keep the ID for orders of their own.
func (x *execution) turnAway(t *txn, u use) error {
	if u.receipt.applied() || !u.receipt.listsAny(t.owners[t.fixed:]) || u.receipt.listsAny(t.owners[:t.fixed]) {
		return nil
	}
	if t.lacksSource { // No request that could run has its digest.
		return OfAttempt(ErrNoScript)
	}
	field := t.turnedAwayField()
	if x.useAt(t.receiptKey, field).receipt != nil {
		return nil
	}
	x.draft.add(kv.Op{Kind: kv.Put, Key: t.receiptKey, Field: field, Value: pointerTo(u.field)})
	return nil
}

// spendAtHome makes a transfer's receipt that of its home too, if the first to send its steps was their other side.
func (x *execution) spendAtHome(t *transfer, u use) {
	if u.receipt.listsAny(t.owners) {
		return
	}
	asked := t.claim
	asked.digest, asked.twin = digest{}, 0
	if x.lookUp(&asked).receipt == nil && x.concerns(&asked, u) {
		x.point(t.receiptKey, t.owners[0], u)
	}
}

// point adds a use of an ID to those of an owner.
func (x *execution) point(key []byte, owner mark, u use) {
	x.draft.add(kv.Op{Kind: kv.Put, Key: key, Field: x.freeField(key, owner), Value: pointerTo(u.field)})
}
