package backup

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A restore of a lost chain can carry on only with the very files that it began with. If some of the
// recent changes have gone since, the chain may hold what they had, so it is emptied and filled anew.

// emptying ends the name of a chain that no restore can carry on with.
const emptying = "+emptying"

// isLossOf reports whether a name is that of a lost chain's restore from this cut.
func isLossOf(cut, name string) bool {
	return cut != "" && strings.HasPrefix(name, cut) && !strings.Contains(name, atCut)
}

// cutOfLoss returns the cut with which such a restore has begun, or "". That may be the one before the
// newest, if the archive has stored that only since.
func (s *source) cutOfLoss(name string) string {
	if isLossOf(s.cut(), name) {
		return s.cut()
	}
	before := Manifest{Chains: slices.Clone(s.Chains)}
	for id, chain := range s.Chains {
		before.Chains[id].Changes = chain.Changes[:len(chain.Changes)-len(s.newest[view.ChainID(id)])]
	}
	if cut := before.ID(); isLossOf(cut, name) {
		return cut
	}
	return ""
}

// anyLoss finds the cut in the name of a lost chain's restore from any backup. The name of a tag's restore starts otherwise.
var anyLoss = regexp.MustCompile(`^[0-9a-f]{16}`)

// The name does not tell which of the two is newer, so the operator must.
var errOtherBackup = errors.New("a restore of this chain from another backup is unfinished; run that again, or give --start-over to drop what it has brought")

// cutToDrop returns the cut with which an unfinished restore of a lost chain has begun, if this one may take its place.
func (c *cluster) cutToDrop(s *source, at kv.Restoration) (string, error) {
	cut, other := s.cutOfLoss(at.Backup), anyLoss.FindString(at.Backup)
	switch {
	case cut != "" || at.Done || !isLossOf(other, at.Backup):
		return cut, nil
	case c.StartOver:
		return other, nil
	}
	return "", errOtherBackup
}

// startOver does nothing unless an earlier run has begun with other recent changes or chunks, or with another backup.
func (c *cluster) startOver(ctx context.Context, s *source, id view.ChainID, name string) error {
	r := request{Action: actStartOver, Chain: id, Backup: name}
	at, err := c.restorationOf(ctx, id)
	if err == nil {
		r.Cut, err = c.cutToDrop(s, at)
	}
	if err != nil || at.Done || at.Backup == r.Backup || r.Cut == "" {
		return err
	}
	head := headLink{cluster: c}
	defer head.close()
	for {
		answer, err := head.ask(ctx, r, nil)
		if r.Next = answer.Next; err != nil || r.Next == nil {
			return err
		}
	}
}

func (s *step) startOver(state kv.Reader, turn kv.Turn) (kv.Batch, error) {
	at, from := &s.answer.Restoration, s.Next
	switch {
	case at.Backup == s.Backup:
		return nil, nil
	case at.Done || !isLossOf(s.Cut, at.Backup):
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
