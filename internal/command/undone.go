package command

import (
	"bytes"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// TagWrite is what one entry did to the keys of a hash tag, and so what a restore of that tag undoes of it.
type TagWrite struct {
	// IDs are those of the TXNs that it applied. A plain command has none, and only an EXEC can have several.
	IDs  []string
	Keys []string
	// IsShared says that it changed keys of other tags too.
	IsShared bool
}

// TagWriteIn reports whether an entry's effects change a tag's keys, other than as a stage of a transfer, a restore or a move.
func TagWriteIn(effects kv.Batch, tag []byte) (w TagWrite, found bool) {
	return writeIn(effects, func(key []byte) bool { return isOfTag(key, tag) })
}

// WriteIn is TagWriteIn for the keys whose names are chosen.
func WriteIn(effects kv.Batch, chosen func(name []byte) bool) (w TagWrite, found bool) {
	return writeIn(effects, func(key []byte) bool { return key[0] == kv.SpaceData && chosen(key[keyPrefixLen:]) })
}

func writeIn(effects kv.Batch, chosen func(key []byte) bool) (w TagWrite, found bool) {
	for op := range effects.Ops() {
		switch {
		case bytes.Equal(op.Key, outboxKey), isInbox(op.Key):
			return TagWrite{}, false
		case chosen(op.Key):
			if name := op.Key[keyPrefixLen:]; len(w.Keys) == 0 || w.Keys[len(w.Keys)-1] != string(name) {
				w.Keys = append(w.Keys, string(name))
			}
		case op.Key[0] == kv.SpaceData:
			w.IsShared = true
		}
	}
	if len(w.Keys) == 0 || kv.IsRestoreStep(effects) || MovesRows(effects) {
		return TagWrite{}, false
	} else if _, _, restores := RestoredSlotIn(effects); restores {
		return TagWrite{}, false
	}
	slices.Sort(w.Keys)
	w.Keys = slices.Compact(w.Keys)
	for _, r := range requestsIn(effects) {
		if string(r.outcome) == "OK" {
			w.IDs = append(w.IDs, string(r.id))
		}
	}
	return w, true
}

// ChangesTag reports whether an entry's effects change any key of a hash tag.
func ChangesTag(effects kv.Batch, tag []byte) bool {
	for op := range effects.Ops() {
		if isOfTag(op.Key, tag) {
			return true
		}
	}
	return false
}
