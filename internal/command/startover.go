package command

import (
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A lost chain's restore that starts over leaves its first rows in the log, and their removal. Some may be of slots that
// another chain serves by then. No reader has had them, since the chain was sealed, so the feed begins after them (B4).

var (
	// SealedKey has what a lost chain must remember only until it opens.
	SealedKey = []byte{kv.SpaceChain, 'w'}
	// feedStartKey is set or removed as each restored chain opens, since the backup may have brought another log's.
	feedStartKey = []byte{kv.SpaceChain, 'F'}
)

var startedOverField = []byte{'s'}

// NoteStartOver returns the effects for the entry that removes the last of a dropped restore's rows.
// A release of format 10 would carry the note into another log, where it would hide good entries.
func NoteStartOver(turn kv.Turn) (effects kv.Batch) {
	if turn.Format >= format.Eleven {
		at := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(turn.Position.View)), uint64(turn.Position.Seq))
		effects.Add(kv.Op{Kind: kv.Put, Key: SealedKey, Field: startedOverField, Value: at})
	}
	return effects
}

// Unseal returns the effects for the entry that opens a restored chain.
func Unseal(state kv.Reader) (effects kv.Batch) {
	if at, found := state.Get(SealedKey, startedOverField); found {
		effects.Add(kv.Op{Kind: kv.Put, Key: feedStartKey, Value: at})
	} else {
		effects.Add(kv.Op{Kind: kv.Delete, Key: feedStartKey})
	}
	effects.Add(kv.Op{Kind: kv.Clear, Key: SealedKey})
	return effects
}

// SkipDroppedRestore comes before Page, once Life has the chain's Birth. It leaves alone a Born beyond the first entry,
// with which a restore refuses the readers that it cannot put in order.
func (f *Feed) SkipDroppedRestore(state kv.Reader) {
	if at, _ := state.Get(feedStartKey, nil); len(at) == 8+8 && f.Life.Born.Seq <= 1 {
		f.Life.Born = view.Position{View: view.Number(binary.BigEndian.Uint64(at)), Seq: view.Seq(binary.BigEndian.Uint64(at[8:]))}
	}
}
