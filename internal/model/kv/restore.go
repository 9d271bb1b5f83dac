package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/view"
)

var restorationKey = []byte{SpaceChain, 'r'}

// Restoration is how far a backup has been restored into a chain. It is part of
// the state, so it moves in step with the rows, through failovers and copies.
type Restoration struct {
	Backup string `json:"backup,omitempty"` // empty if no restore ever began
	Chunks uint64 `json:"chunks,omitempty"`
	Done   bool   `json:"done,omitempty"`
}

// UnderWay reports whether the chain holds only part of a backup.
func (r Restoration) UnderWay() bool { return r.Backup != "" && !r.Done }

// RestorationOf reads a chain's Restoration.
func RestorationOf(state Reader) Restoration {
	stored, found := state.Get(restorationKey, nil)
	if !found {
		return Restoration{}
	}
	return parseRestoration(stored)
}

// RestorationIn returns where the effects leave a chain, if they come from RestoreStep.
func RestorationIn(effects Batch) (_ Restoration, found bool) {
	for first := range effects.Ops() {
		if !bytes.Equal(first.Key, restorationKey) {
			break
		}
		return parseRestoration(first.Value), true
	}
	return Restoration{}, false
}

func parseRestoration(stored []byte) Restoration {
	return Restoration{Done: stored[0] == 1, Chunks: binary.BigEndian.Uint64(stored[1:]), Backup: string(stored[9:])}
}

// RestoreStep returns the effects that add a backup's rows and so bring the chain to r.
// The horizon is one of those rows, so exactly the IDs that the backup had forgotten are refused (W6).
func RestoreStep(r Restoration, rows Batch) (effects Batch) {
	stored := []byte{0}
	if r.Done {
		stored[0] = 1
	}
	stored = append(binary.BigEndian.AppendUint64(stored, r.Chunks), r.Backup...)
	effects.Add(Op{Kind: Put, Key: restorationKey, Value: stored})
	effects = slices.Grow(effects, len(rows))
	for op := range rows.Ops() {
		if !bytes.Equal(op.Key, restorationKey) { // The backed-up chain may itself have been restored.
			effects.Add(op)
		}
	}
	return effects
}

// IsRestoreStep reports whether the effects come from RestoreStep.
func IsRestoreStep(effects Batch) bool {
	for first := range effects.Ops() {
		return bytes.Equal(first.Key, restorationKey)
	}
	return false
}

// EndsRestore reports whether the Op is the one with which a restore is done.
func EndsRestore(op Op) bool {
	return op.Kind == Put && bytes.Equal(op.Key, restorationKey) && parseRestoration(op.Value).Done
}

// TagHash stands for a hash tag where its name must not stay.
type TagHash uint64

// HashTag takes a tag without its braces.
func HashTag(tag []byte) TagHash { return TagHash(xxhash.Sum64(tag)) }

// Has reports whether a kv key is one of the tag's users' keys, or its list of request IDs.
func (h TagHash) Has(key []byte) bool {
	const nameAt = 1 + 2 + 4
	switch key[0] {
	case SpaceData:
		return len(key) > nameAt && HashTag(view.TagOf(key[nameAt:])) == h
	case SpaceIDList:
		return HashTag(key[1:]) == h
	}
	return false
}

// MayBeIn reports whether the tag's keys may be among a group's.
func (h TagHash) MayBeIn(g Group) bool { return binary.BigEndian.Uint16(g[len(g)-2:]) == uint16(h>>48) }

const tagRestoration = "tag %x "

// Backup starts the Backup of each Restoration that is of this tag alone.
func (h TagHash) Backup() string { return fmt.Sprintf(tagRestoration, h) }

// Tag returns the one that is restored, unless the whole chain is.
func (r Restoration) Tag() (tag TagHash, ok bool) {
	_, err := fmt.Sscanf(r.Backup, tagRestoration, &tag)
	return tag, err == nil
}
