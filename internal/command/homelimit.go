package command

import (
	"bytes"
	"slices"
)

// A REQUIRE at home on a key that its transfer fills is a limit, such as one hat for each player. The goods come
// only with the last stage, so several claims at once would all pass it. A limit must therefore also hold with
// all that the pending transfers may yet put into that key (T1). The outbox is the record of those.

// limitedKeys returns the kv keys that the transfer both checks and fills at home.
func (t *transfer) limitedKeys() (keys [][]byte) {
	for i := range t.home.legs {
		check := &t.home.legs[i]
		if check.goods != nil || check.isLine() {
			continue
		}
		for j := range t.home.legs {
			if l := &t.home.legs[j]; !l.leaving && l.addsToAny(check.step.keys) {
				keys = append(keys, l.target())
			}
		}
	}
	return keys
}

// target returns the kv key of a leg's goods or ledger line.
func (l *leg) target() []byte {
	if l.goods != nil {
		return l.key
	}
	return l.step.key()
}

// addsToAny reports whether a home leg may put something into one of the keys as its transfer ends, be it a refund.
func (l *leg) addsToAny(keys [][]byte) bool {
	return (l.goods != nil || l.isLine()) && slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, l.target()) })
}

// pendingAdditions returns the legs of the outbox's transfers that may add to one of the keys.
func (x *execution) pendingAdditions(keys [][]byte) (legs []leg) {
	x.state.Fields(outboxKey, Serial(1).field(), func(_, stored []byte) bool {
		x.spendOnField(len(stored))
		if !slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Contains(stored, key[keyPrefixLen:]) }) {
			return x.err == nil
		}
		if pending, err := newTransfer(parcelArgs(bytes.Clone(stored))); err == nil {
			for _, l := range pending.home.legs {
				if l.addsToAny(keys) {
					l.leaving = false
					legs = append(legs, l)
				}
			}
		}
		return x.err == nil
	})
	return legs
}

// awaitPendingGoods puts off a take whose home legs pass now, but would not once the pending transfers have ended.
// It leaves the draft as it was.
func (x *execution) awaitPendingGoods(t *transfer) error {
	keys := t.limitedKeys()
	if len(keys) == 0 {
		return nil
	}
	before := x.savepoint()
	defer x.rollBack(before)
	additions := x.pendingAdditions(keys)
	for i := range additions {
		if x.err == nil && x.runLeg(&additions[i]) != nil {
			x.recover() // What does not fit will go beside the key.
		}
	}
	if x.err == nil && (len(additions) == 0 || x.runLegs(t.home.legs) == nil) {
		return nil
	} else if x.err == errOverBudget {
		return x.err
	}
	return ErrTransferPending
}
