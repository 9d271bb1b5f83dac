package backup

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// States returns what a restore would give each chain.
func States(ctx context.Context, options Options, location string) (states []*kv.Memory, err error) {
	s, err := openSource(ctx, options, location)
	if err != nil {
		return nil, err
	}
	defer s.close()
	for id := range view.ChainID(len(s.Chains)) {
		states = append(states, kv.NewMemory())
		if err := s.scan(ctx, id, func(effects kv.Batch, _ int64) error { states[id].Apply(effects); return nil }); err != nil {
			return nil, err
		}
	}
	return states, nil
}

// RecentUntil returns the time up to which a lost chain would be restored.
func RecentUntil(ctx context.Context, location string, id view.ChainID) (time.Time, error) {
	s, err := openSource(ctx, Options{}, location)
	if err != nil {
		return time.Time{}, err
	}
	defer s.close()
	return s.addRecent(ctx, id)
}

// Resum gives a JSON file that has been edited its checksum again.
func Resum(encoded []byte) []byte {
	return withSum(encoded[:bytes.LastIndex(encoded, []byte(sumField))])
}

// Needs reports whether a restore may read a file, which it does not if a killed command has left it.
func Needs(m *Manifest, name string) bool {
	for id, chain := range m.Chains {
		if slices.ContainsFunc(chain.Changes, func(f File) bool { return changesName(view.ChainID(id), f) == name }) {
			return true
		}
	}
	return regexp.MustCompile(`^(manifest\.json|chain-\d+\.snapshot|cuts/\d+\.json|recent/\d+)$`).MatchString(name)
}

// FindsManagers has an archive's handle forget where they are, as if all had been replaced, and then look again.
func FindsManagers(ctx context.Context, options Options) error {
	c, err := connect(ctx, options)
	if err != nil {
		return err
	}
	defer c.close()
	stale := *c.status.Load()
	stale.Managers, c.Managers, c.lasting = nil, []string{"127.0.0.1:1"}, true
	c.status.Store(&stale)
	c.followManagers(&stale)
	c.refresh(ctx)
	_, err = c.admin.Load().Status(ctx)
	return err
}

// DeleteRounds goes through the storage, since an S3 server keeps the name of a file that is removed behind its back.
func DeleteRounds(ctx context.Context, location string) error {
	s, err := openStorage(ctx, location, false)
	if err != nil {
		return err
	}
	defer s.Close()
	rounds, err := s.rounds(ctx)
	for _, number := range rounds {
		err = errors.Join(err, s.Delete(ctx, roundName(number)))
	}
	return err
}

// CutAmidAMove returns the time of a cut at which some chain is in a move, or has yet to drop its rows. It is zero if there is none.
func CutAmidAMove(ctx context.Context, location string) (at time.Time, _ error) {
	s, err := openSourceWithin(ctx, Options{}, location, 0)
	if err != nil {
		return at, err
	}
	defer s.close()
	tenures := map[view.ChainID]view.Tenure{}
	err = s.storage.eachCut(ctx, func(cut Cut) (_ bool, err error) {
		for id, files := range cut.Changes {
			_, unread := s.scanFrom(ctx, id, view.Position{}, files, func(effects kv.Batch) error {
				if stored, found := kv.TenureIn(effects); found {
					tenures[id] = stored
				}
				return nil
			})
			if err = errors.Join(err, unread); tenures[id].Stage != view.Idle || tenures[id].Leftover {
				at = cut.At
			}
		}
		return at.IsZero(), err
	})
	return at, err
}

// FellOff reports whether no member has a chain's next entry after a backup.
func FellOff(ctx context.Context, options Options, id view.ChainID, m *Manifest) bool {
	c, err := connect(ctx, options)
	if err != nil {
		return false
	}
	defer c.close()
	_, err = c.replay(ctx, id, m.end(id), func(kv.Batch) error { return nil })
	return errors.Is(err, errFellOff)
}

// PendingWithin says of each pending transfer in a backup of one chain whether it has been delivered.
func PendingWithin(ctx context.Context, location string) (map[string]bool, error) {
	states, err := States(ctx, Options{}, location)
	if err != nil {
		return nil, err
	}
	chain, delivered := command.NewExcerpt(nil), map[string]bool{}
	chain.Apply(states[0].Dump())
	for _, parcel := range chain.Pending() {
		outcome, _, err := chain.Recall(kv.Turn{Chains: 1}, 0, parcel)
		if err != nil {
			return nil, err
		}
		delivered[parcel.ID()] = outcome != nil
	}
	return delivered, nil
}
