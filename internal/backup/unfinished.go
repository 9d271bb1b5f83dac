package backup

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/view"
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
		return f.storage.put(ctx, unfinishedName, func(io.Writer) error { return nil })
	}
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
	return ctx.Err()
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
	t := saved.tenure
	return f.storage.putJSON(ctx, snapshotName(id, saved.File)+noteSuffix,
		snapshotNote{f.settings.Cluster, keyNames(f.Recipients), id, saved.File, t.slots, t.any, t.moved, t.heir})
}

// carryOn brings an earlier snapshot of the chain up to date. It returns nil if the chain must be copied.
// So it must if the snapshot may have a player who has been erased since, here or on a chain that has got some of its slots.
func (f *follower) carryOn(ctx context.Context, id view.ChainID) *followed {
	note, found := f.earlier[id]
	before := tenure{slots: note.Slots, any: note.Any, moved: note.Moved, heir: note.Heir}
	kept := &followed{ChainFiles: ChainFiles{File: note.File}, tenure: before}
	if !found || f.storeChanges(ctx, id, kept, view.Position{}) != nil || kept.erased || kept.tenure != before {
		return nil
	}
	return kept
}

// tidy follows the manifest. It deletes the notes, and whatever else earlier attempts have left. A file that stays does no harm.
func (f *follower) tidy(ctx context.Context, m *Manifest) {
	needed := map[string]bool{}
	names, err := f.storage.names(ctx, "")
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "chain-") })
	for i, files := range m.Chains {
		id := view.ChainID(i)
		needed[snapshotName(id, files.File)] = true
		for _, file := range files.Changes {
			needed[changesName(id, file)] = true
		}
		if f.earlier != nil {
			changes, unlisted := f.storage.names(ctx, changesFolder(id))
			names, err = append(names, changes...), errors.Join(err, unlisted)
		}
	}
	if f.storage.Delete(ctx, unfinishedName) != nil || err != nil {
		return
	}
	eachName(names, func(name string) {
		if !needed[name] {
			f.storage.Delete(ctx, name)
		}
	})
}
