package command

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A restore cannot know which UUIDv7s its slots had spent in their last moments, so those slots refuse all earlier ones (B4).
// The horizon cannot say that, since a merge would spread it to slots that have lost nothing.
// From format 10, a list of such losses follows the horizon in its row, with the latest first.

// idLoss is a time(6), and the first(2) and last(2) of the slots that refuse older UUIDv7s.
type idLoss []byte

const idLossLen = 6 + 2 + 2

func (l idLoss) stamp() []byte { return l[:6] }

func (l idLoss) time() time.Time { return time.UnixMilli(int64(binary.BigEndian.Uint64(l) >> 16)) }

func (l idLoss) slots() view.Range {
	return view.Range{First: view.Slot(binary.BigEndian.Uint16(l[6:])), Last: view.Slot(binary.BigEndian.Uint16(l[8:]))}
}

// RefuseIDsBefore returns the effects that make some slots refuse older UUIDv7s, in whichever chain they come to be.
// They also bring the horizon within the retention of that time, since an old backup's would take days to catch up.
func RefuseIDsBefore(state kv.Reader, slots view.Range, before time.Time, retention time.Duration) kv.Batch {
	oldest := oldestKept(before)
	loss := binary.BigEndian.AppendUint16(oldest[1:], uint16(slots.First))
	loss = binary.BigEndian.AppendUint16(loss, uint16(slots.Last))
	return joinHorizon(state, before.Add(-retention), loss)
}

// lossesAfter puts a list in order, and drops the losses that the horizon has passed.
func lossesAfter(horizon time.Time, list []byte) []byte {
	losses := slices.Collect(slices.Chunk(list, idLossLen))
	losses = slices.DeleteFunc(losses, func(l []byte) bool { return len(l) < idLossLen || !idLoss(l).time().After(horizon) })
	slices.SortFunc(losses, func(a, b []byte) int { return bytes.Compare(b, a) })
	return slices.Concat(slices.CompactFunc(losses, bytes.Equal)...)
}

// predatesLoss reports whether a restore of its slot may have lost a key of kv.SpaceTimed.
func predatesLoss(key, list []byte) bool {
	for ; len(list) >= idLossLen && bytes.Compare(key[1:], idLoss(list).stamp()) < 0; list = list[idLossLen:] {
		if !IsOutside(key, idLoss(list).slots()) {
			return true
		}
	}
	return false
}
