package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A backup that was stopped is carried on by the next one at its location. That keeps each snapshot
// from which its chain's feed still goes on, just as if one slow backup had taken them all.

const (
	// unfinishedName is written before all other files, so that a finished backup which has lost its manifest is not taken for one of these.
	unfinishedName = "unfinished"
	noteSuffix     = ".json"
)

// snapshotNote is what the manifest would say of a snapshot, until there is one.
type snapshotNote struct {
	Cluster string       `json:"cluster"`
	Keys    []string     `json:"keys,omitempty"`
	Chain   view.ChainID `json:"chain"`
	File    File         `json:"file"`
	// These are the chain's tenure.
	Slots view.Range   `json:"slots"`
	Any   bool         `json:"any"`
	Moved bool         `json:"moved"`
	Heir  view.ChainID `json:"heir"`
}

// isFree reports whether the location is empty, or has only an unfinished backup.
func (s *storage) isFree(ctx context.Context) (bool, error) {
	names, err := s.names(ctx, "")
	if err != nil || slices.Contains(names, unfinishedName) {
		return err == nil && !slices.Contains(names, manifestName) && !slices.Contains(names, path.Clean(cutsFolder)), err
	}
	return s.isEmpty(ctx, "")
}

func (s *storage) names(ctx context.Context, folder string) (names []string, _ error) {
	objects, err := s.list(ctx, folder)
	for _, object := range objects {
		names = append(names, folder+object.Key)
	}
	return names, err
}

// begin marks the location, or reads the notes of the backup that has done so before.
func (f *follower) begin(ctx context.Context) error {
	names, err := f.storage.names(ctx, "")
	if err != nil {
		return err
	} else if !slices.Contains(names, unfinishedName) {
		err = f.storage.put(ctx, unfinishedName, func(io.Writer) error { return nil })
		f.storage.begun = true
		return err
	}
	f.storage.begun = true
	f.storage.abortUploads(ctx)
	f.earlier = map[view.ChainID]snapshotNote{}
	var mu sync.Mutex
	eachName(names, func(name string) {
		var note snapshotNote // Without it, its chain is only copied again.
		if !strings.HasSuffix(name, noteSuffix) || f.storage.getJSON(ctx, name, &note) != nil ||
			note.Cluster != f.settings.Cluster || !slices.Equal(note.Keys, keyNames(f.Recipients)) || !slices.Contains(names, snapshotName(note.Chain, note.File)) {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if note.File.Try >= f.earlier[note.Chain].File.Try {
			f.earlier[note.Chain] = note
		}
	})
	snapshots := slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, "chain-") || strings.HasSuffix(name, noteSuffix)
	})
	if len(snapshots) > len(f.earlier) {
		return f.storage.expectToDelete(ctx)
	}
	return ctx.Err()
}

// expectToDelete is for a backup that will not use all the files of an earlier attempt. They may be unencrypted, or have
// an erased player, so it must not end well if it cannot remove them. It tries a file of its own, since until
// there is a manifest the earlier attempt may only be slow.
func (s *storage) expectToDelete(ctx context.Context) error {
	name := claimName + "." + rand.Text()
	if err := s.put(ctx, name, func(io.Writer) error { return nil }); err != nil {
		return err
	}
	if err := s.Delete(ctx, name); err != nil {
		return fmt.Errorf("an earlier attempt has left files that may be unencrypted or hold erased data, and nothing can be deleted there (%w); allow that, or choose a new folder", err)
	}
	return nil
}

func eachName(names []string, use func(string)) {
	var group errgroup.Group
	group.SetLimit(16)
	for _, name := range names {
		group.Go(func() error { use(name); return nil })
	}
	group.Wait()
}

func (f *follower) writeNote(ctx context.Context, id view.ChainID, saved *followed) error {
	if _, replaces := f.earlier[id]; replaces {
		if err := f.storage.expectToDelete(ctx); err != nil {
			return err
		}
	}
	t := saved.tenure
	return f.storage.putJSON(ctx, snapshotName(id, saved.File)+noteSuffix,
		snapshotNote{f.settings.Cluster, keyNames(f.Recipients), id, saved.File, t.slots, t.any, t.moved, t.heir})
}

// carryOn brings an earlier snapshot of the chain up to date. It returns nil if the chain must be copied.
// So it must if the snapshot may have a player who has been erased since, here or on a chain that has got some of its slots.
func (f *follower) carryOn(ctx context.Context, id view.ChainID) *followed {
	note, found := f.earlier[id]
	kept := &followed{ChainFiles: ChainFiles{File: note.File}, tenure: tenure{slots: note.Slots, any: note.Any, moved: note.Moved, heir: note.Heir}}
	if !found || f.storeChanges(ctx, id, kept, view.Position{}) != nil || kept.mayHaveErased {
		return nil
	}
	return kept
}
