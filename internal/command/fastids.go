package command

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A restored home refuses the UUIDv7s from before its restore (B4). One from a fast clock may be later than that, though
// its transfer was done before the loss. So the away slot remembers a delivery whose ID is ahead of the cluster's time,
// and refuses whatever the home would have found to be its repeat (B10, W10). The horizon removes the rows:
//
//	't' the ID's time(6) hash(10) slot(2)    zeros, fast ID                for the ID and its steps
//	                                         zeros, fast ID, a fastUse     for the ID, its owner and a count of that one's uses

var fastIDRow = append(make([]byte, digestLen), receiptFastID)

var errDeliveredBefore = errors.New("IDEXPIRED this transfer reached its other tag before a restore lost its request ID; this repeat has moved nothing")

// runAwayOnce is runAway, but for a repeat that the home has taken for a new transfer.
func (x *execution) runAwayOnce(t *transfer) error {
	if t.receiptKey[0] != kv.SpaceTimed {
		return x.runAway(t)
	}
	stepsKey := t.fastIDKey(t.digest[:])
	if _, found := x.state.Get(stepsKey, nil); found {
		return errDeliveredBefore
	}
	useKey, repeat := x.nextFastUse(t)
	if repeat {
		return errDeliveredBefore
	}
	if err := x.runAway(t); err != nil {
		return err
	}
	future := oldestKept((min(t.number.Taken(), x.turn.Earliest()) + 1).Time())
	if bytes.Compare(stepsKey, future[:]) >= 0 && !expired(x.state, stepsKey) {
		x.draft.add(kv.Op{Kind: kv.Put, Key: stepsKey, Value: fastIDRow})
		x.draft.add(kv.Op{Kind: kv.Put, Key: useKey, Value: t.packFastUse()})
	}
	return nil
}

func (t *transfer) fastIDKey(name []byte) []byte {
	sum := sha256.Sum256(slices.Concat(t.receiptKey, name))
	return binary.BigEndian.AppendUint16(slices.Concat(t.receiptKey[:1+6], sum[:10]), uint16(t.away.slot))
}

// nextFastUse returns the key for the owner's next use of the ID, unless a stored use rules the transfer out.
func (x *execution) nextFastUse(t *transfer) (key []byte, repeat bool) {
	for n := 0; ; n++ {
		key = t.fastIDKey(t.owners[0].nthField(n))
		stored, found := x.state.Get(key, nil)
		if !found {
			return key, false
		}
		x.spendOnField(len(stored))
		if unpackFastUse(stored).rulesOut(t) {
			return nil, true
		}
	}
}

// fastUse is what W10 needs to know of a delivered transfer. An owner has several only if tenants share it.
type fastUse struct {
	origin view.ChainID
	number Serial
	scope  *acl.Keys
	// named has a hash of each key that the request names at home. The names would outlast their player's erasure.
	named []byte
}

func (t *transfer) packFastUse() []byte {
	named := hashOfName(t.routingKey)
	for _, key := range t.keys {
		named = append(named, hashOfName(key[keyPrefixLen:])...)
	}
	origin := binary.BigEndian.AppendUint16(nil, uint16(t.origin))
	return packWords(slices.Clone(fastIDRow), [][]byte{origin, t.number.field(), []byte(t.signature.scope().String()), named})
}

func unpackFastUse(stored []byte) fastUse {
	words := unpackWords(stored[len(fastIDRow):])
	if len(words) != 4 || len(words[0]) != 2 || len(words[1]) != serialSize {
		return fastUse{} // With no scope, it rules every transfer out.
	}
	scope, _ := acl.ParseKeys(string(words[2])) // It was made by Keys.String.
	return fastUse{view.ChainID(binary.BigEndian.Uint16(words[0])), serialIn(words[1]), scope, words[3]}
}

func hashOfName(name []byte) []byte { return binary.BigEndian.AppendUint64(nil, xxhash.Sum64(name)) }

// rulesOut reports whether a home that forgets nothing would have taken only one of the two transfers. The rule goes by
// the scope of the one that was taken first, and a delivery may overtake an earlier one.
func (u fastUse) rulesOut(t *transfer) bool {
	if overtook := u.origin == t.origin && u.number > t.number; !overtook {
		return t.isSpentBy(u.scope, t.signature.scope())
	}
	var shared claim // those of its keys whose names are known here
	for hash := range slices.Chunk(u.named, 8) {
		if bytes.Equal(hash, hashOfName(t.routingKey)) {
			shared.routingKey = t.routingKey
		}
		if i := slices.IndexFunc(t.keys, func(key []byte) bool { return bytes.Equal(hash, hashOfName(key[keyPrefixLen:])) }); i >= 0 {
			shared.keys = append(shared.keys, t.keys[i])
		}
	}
	return shared.isSpentBy(t.signature.scope(), u.scope)
}
