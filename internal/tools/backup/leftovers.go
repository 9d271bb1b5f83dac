package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// leftovers name a finished backup's notes, and whatever else its earlier attempts have left.
type leftovers map[string]bool

// unnamedBy returns the chains' files that the manifest does not name. Only a backup that was carried on can have such changes.
func (s *storage) unnamedBy(ctx context.Context, m *Manifest, wasCarriedOn bool) leftovers {
	names, err := s.names(ctx, "")
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "chain-") && name != unfinishedName })
	if wasCarriedOn {
		for id := range m.Chains {
			changes, unlisted := s.names(ctx, changesFolder(view.ChainID(id)))
			names, err = append(names, changes...), errors.Join(err, unlisted)
		}
		if err != nil {
			slog.Warn("cannot list the files of an earlier attempt, so some may not be deleted", "error", err)
		}
	}
	left := leftovers{}
	for _, name := range names {
		left[name] = true
	}
	for id, files := range m.Chains {
		if files.SHA256 != "" {
			delete(left, snapshotName(view.ChainID(id), files.File))
		}
		left.spareChanges(view.ChainID(id), files.Changes)
	}
	return left
}

// findLeftovers is for a backup whose command may have died before it had deleted them. It passes over the files
// from after the backup, which another archive may be about to name in a cut.
func (s *storage) findLeftovers(ctx context.Context, m *Manifest) leftovers {
	find := func(withChanges bool) leftovers {
		left := s.unnamedBy(ctx, m, withChanges)
		maps.DeleteFunc(left, func(name string, _ bool) bool { return m.precedes(name) })
		return left
	}
	if m.Version <= unmovedFormat || len(find(false)) == 0 { // One that was carried on has a later version.
		return nil
	}
	return find(true)
}

// precedes reports whether a file's name shows that it comes after the backup.
func (m *Manifest) precedes(name string) bool {
	var id view.ChainID
	var number int64
	if _, err := fmt.Sscanf(name, "changes/%d/%d-", &id, &number); err == nil {
		return view.Seq(number) >= m.end(id).Seq
	}
	_, err := fmt.Sscanf(name, "chain-%d.snapshot.%d", &id, &number)
	return err == nil && number >= m.Finished.UnixMilli()
}

func (left leftovers) spare(cut Cut) {
	for id, file := range cut.Snapshots {
		delete(left, snapshotName(id, file))
	}
	for id, files := range cut.Changes {
		left.spareChanges(id, files)
	}
}

func (left leftovers) spareChanges(id view.ChainID, files []File) {
	for _, file := range files {
		delete(left, changesName(id, file))
	}
}

// deleteLeftovers deletes the mark of an unfinished backup last, so that it shows if some may be left.
func (s *storage) deleteLeftovers(ctx context.Context, left leftovers) {
	delete(left, unfinishedName)
	eachName(slices.Sorted(maps.Keys(left)), func(name string) {
		if err := s.Delete(ctx, name); err != nil && !strings.HasSuffix(name, noteSuffix) {
			slog.Warn("cannot delete a file of an earlier attempt, which may be unencrypted or hold erased data", "file", name, "error", err)
		}
	})
	s.Delete(ctx, unfinishedName) // It has no data, and nor has a note.
}

// deleteUnfinishedRounds deletes what a killed archive was writing to a folder. One that is still running only tries again.
func (s *storage) deleteUnfinishedRounds(ctx context.Context) {
	if !s.folder {
		return
	}
	names, err := s.names(ctx, recentFolder)
	for _, name := range names {
		if strings.HasSuffix(name, ".tmp") {
			err = errors.Join(err, s.Delete(ctx, name))
		}
	}
	if err != nil {
		slog.Warn("cannot delete an earlier archive's unfinished round", "error", err)
	}
}
