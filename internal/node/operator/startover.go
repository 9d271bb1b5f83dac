package operator

import (
	"bytes"
	"errors"
	"strings"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// emptying ends the name of a chain that no restore can carry on with.
const emptying = "+emptying"

// IsLossOf reports whether a name is that of a lost chain's restore from this cut.
func IsLossOf(cut, name string) bool {
	return cut != "" && strings.HasPrefix(name, cut) && !strings.Contains(name, AtCut)
}

func (s *step) startOver(state kv.Reader, turn kv.Turn) (kv.Batch, error) {
	at, from := &s.answer.Restoration, s.Next
	switch {
	case at.Backup == s.Backup:
		return nil, nil
	case at.Done || !IsLossOf(s.Cut, at.Backup):
		return nil, errors.New("it is not being restored from that cut")
	case at.Backup != s.Cut+emptying:
		from = nil
	}
	removals, next := removeFrom(state, from)
	if *at, s.answer.Next = (kv.Restoration{Backup: s.Backup}), next; next != nil {
		at.Backup = s.Cut + emptying
	} else {
		removals = append(removals, command.NoteStartOver(turn)...)
	}
	return kv.RestoreStep(*at, removals), nil
}

var allSpaces = []byte{kv.SpaceChain, kv.SpaceData, kv.SpaceExpiry, kv.SpaceTombstone, kv.SpaceIDList, kv.SpaceReceipt, kv.SpaceTimed}

// removeFrom returns the effects that remove the next few keys, and the key to go on from, if there may be more.
func removeFrom(state kv.Reader, from []byte) (removals kv.Batch, next []byte) {
	const few = 500
	var keys [][]byte
	for _, space := range allSpaces {
		start := []byte{space}
		if bytes.HasPrefix(from, start) {
			start = from
		}
		if bytes.Compare(start, from) >= 0 && len(keys) <= few {
			state.Keys(start, func(key []byte) bool {
				keys = append(keys, bytes.Clone(key))
				return len(keys) <= few
			})
		}
	}
	left := few
	for _, key := range keys {
		if left == 0 {
			return removals, key
		}
		switch key[0] {
		case kv.SpaceChain, kv.SpaceData, kv.SpaceExpiry:
			removals.Add(kv.Op{Kind: kv.Clear, Key: key})
			left--
		default: // The feed would show a Clear of a tag's list as an erasure.
			state.Fields(key, nil, func(field, _ []byte) bool {
				removals.Add(kv.Op{Kind: kv.Delete, Key: key, Field: field})
				left--
				return left > 0
			})
			if left == 0 {
				return removals, key
			}
		}
	}
	return removals, nil
}

// AtCut is in the name under which a whole cluster is sealed, and in no other.
const AtCut = " at cut "
