package command

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Horizon returns the time before which UUIDv7 request IDs are refused (W6),
// or the zero Time if it was never raised.
func Horizon(state kv.Reader) time.Time {
	horizon, _ := horizonAndLosses(state)
	return horizon
}

func horizonAndLosses(state kv.Reader) (horizon time.Time, losses []byte) {
	stored, found := state.Get(horizonKey, nil)
	if !found {
		return time.Time{}, nil
	}
	return parseHorizon(stored)
}

func parseHorizon(stored []byte) (horizon time.Time, losses []byte) {
	seconds, nanoseconds := binary.BigEndian.Uint64(stored), binary.BigEndian.Uint32(stored[8:])
	return time.Unix(int64(seconds), int64(nanoseconds)), stored[8+4:]
}

// RaiseHorizon returns the effects that move the horizon, unless it is that far already, and forget the IDs behind it.
func RaiseHorizon(state kv.Reader, to time.Time) kv.Batch { return joinHorizon(state, to, nil) }

// joinHorizon is RaiseHorizon, and also adds a list of losses to the chain's.
func joinHorizon(state kv.Reader, to time.Time, moreLosses []byte) (effects kv.Batch) {
	horizon, losses := horizonAndLosses(state)
	rises := to.After(horizon)
	if rises {
		horizon = to
	}
	joined := lossesAfter(horizon, slices.Concat(losses, moreLosses))
	if !rises && bytes.Equal(joined, losses) {
		return nil
	}
	stored := binary.BigEndian.AppendUint64(nil, uint64(horizon.Unix()))
	stored = binary.BigEndian.AppendUint32(stored, uint32(horizon.Nanosecond()))
	effects.Add(kv.Op{Kind: kv.Put, Key: horizonKey, Value: append(stored, joined...)})
	if rises {
		oldest := oldestKept(horizon)
		effects.Add(kv.Op{Kind: kv.Forget, Key: oldest[:]})
	}
	return effects
}

// expired reports whether the receipt, if there ever was one, may have been forgotten or lost.
func expired(state kv.Reader, receiptKey []byte) bool {
	if receiptKey[0] != kv.SpaceTimed {
		return false
	}
	horizon, losses := horizonAndLosses(state)
	oldest := oldestKept(horizon)
	return bytes.Compare(receiptKey, oldest[:]) < 0 || predatesLoss(receiptKey, losses)
}

// isForgotten is expired, but for an ID that only a restore refuses. If that has a receipt, the receipt still holds.
func isForgotten(state kv.Reader, receiptKey []byte) bool {
	if receiptKey[0] != kv.SpaceTimed {
		return false
	}
	oldest := oldestKept(Horizon(state))
	return bytes.Compare(receiptKey, oldest[:]) < 0
}

// oldestKept is the one bound for both forgetting and refusing, so no ID falls between the two.
func oldestKept(horizon time.Time) (key [1 + 6]byte) {
	var milliseconds [8]byte
	binary.BigEndian.PutUint64(milliseconds[:], uint64(max(0, horizon.UnixMilli())))
	key[0] = kv.SpaceTimed
	copy(key[1:], milliseconds[2:])
	return key
}
