package command

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/tallow-arcade/picket/internal/kv"
)

// Horizon returns the time before which UUIDv7 request IDs are refused (W6),
// or the zero Time if it was never raised.
func Horizon(state kv.Reader) time.Time {
	stored, found := state.Get(horizonKey, nil)
	if !found {
		return time.Time{}
	}
	return parseHorizon(stored)
}

func parseHorizon(stored []byte) time.Time {
	seconds, nanoseconds := binary.BigEndian.Uint64(stored), binary.BigEndian.Uint32(stored[8:])
	return time.Unix(int64(seconds), int64(nanoseconds))
}

// RaiseHorizon returns the effects that move the horizon and forget the IDs
// behind it. The caller must never pass a time before the present Horizon:
// a forgotten ID would then be applied again.
func RaiseHorizon(to time.Time) kv.Batch {
	stored := binary.BigEndian.AppendUint64(nil, uint64(to.Unix()))
	stored = binary.BigEndian.AppendUint32(stored, uint32(to.Nanosecond()))
	oldest := oldestKept(to)

	var effects kv.Batch
	effects.Add(kv.Op{Kind: kv.Put, Key: horizonKey, Value: stored})
	effects.Add(kv.Op{Kind: kv.Forget, Key: oldest[:]})
	return effects
}

// expired reports whether the receipt, if there ever was one, may have been forgotten or lost.
func expired(state kv.Reader, receiptKey []byte) bool {
	if receiptKey[0] != kv.SpaceTimed {
		return false
	}
	oldest := oldestKept(Horizon(state))
	return bytes.Compare(receiptKey, oldest[:]) < 0 || predatesLoss(state, receiptKey)
}

// oldestKept is the one bound for both forgetting and refusing, so no ID falls between the two.
func oldestKept(horizon time.Time) (key [1 + 6]byte) {
	var milliseconds [8]byte
	binary.BigEndian.PutUint64(milliseconds[:], uint64(max(0, horizon.UnixMilli())))
	key[0] = kv.SpaceTimed
	copy(key[1:], milliseconds[2:])
	return key
}
