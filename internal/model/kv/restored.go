package kv

import (
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/view"
)

var restoredEpochKey = []byte{SpaceChain, 'R'}

// NoteRestoredEpoch returns the effects which record that a lost chain has been given the rows of its slots as of this epoch.
// Its tenure does not show that, since it comes from the backup (S6).
func NoteRestoredEpoch(epoch view.Epoch) (effects Batch) {
	effects.Add(Op{Kind: Put, Key: restoredEpochKey, Value: binary.BigEndian.AppendUint64(nil, uint64(epoch))})
	return effects
}

// ForgetRestoredEpoch returns the effects that remove that record, which means nothing among another cluster's epochs.
func ForgetRestoredEpoch() (effects Batch) {
	effects.Add(Op{Kind: Delete, Key: restoredEpochKey})
	return effects
}

// RestoredEpochOf returns the epoch at which the chain was last restored after a loss, or 0.
func RestoredEpochOf(state Reader) view.Epoch {
	stored, found := state.Get(restoredEpochKey, nil)
	if !found {
		return 0
	}
	return view.Epoch(binary.BigEndian.Uint64(stored))
}
