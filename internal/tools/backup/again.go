package backup

import (
	"context"
	"errors"
	"regexp"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/node/operator"
)

// A restore of a lost chain can carry on only with the very files that it began with. If some of the
// recent changes have gone since, the chain may hold what they had, so it is emptied and filled anew.

// cutOfLoss returns the cut with which such a restore has begun, or "". That may be the one before the
// newest, if the archive has stored that only since.
func (s *source) cutOfLoss(name string) string {
	if operator.IsLossOf(s.cut(), name) {
		return s.cut()
	}
	before := Manifest{Chains: slices.Clone(s.Chains)}
	for id, chain := range s.Chains {
		before.Chains[id].Changes = chain.Changes[:len(chain.Changes)-len(s.newest[view.ChainID(id)])]
	}
	if cut := before.ID(); operator.IsLossOf(cut, name) {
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
	case cut != "" || at.Done || !operator.IsLossOf(other, at.Backup):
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
