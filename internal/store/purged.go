package store

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// purgedFile says how far each chain had got when the last purge began. The feed outlasts a purge, and has the entries before that.
// inheritedFile says the same of the nodes from which this one has copied its chains, and their feeds.
const purgedFile, inheritedFile = "purged", "purged.inherited"

func (s *Store) appliedNow() map[view.ChainID]view.Seq {
	applied := map[view.ChainID]view.Seq{}
	for _, c := range s.allChains() {
		applied[c.id] = c.Applied()
	}
	return applied
}

// readPurgeMarks returns none if the file is lost. The next purge makes new ones, and cleans every replica too.
func (s *Store) readPurgeMarks(file string) map[view.ChainID]view.Seq {
	marks := map[view.ChainID]view.Seq{}
	_ = disk.ReadEither(s.opts.FS, s.opts.path(file), &marks)
	return marks
}

// Purged returns the last entry that a purge is known to have covered, on any node. It reads the disk.
func (c *Chain) Purged() (covered view.Seq) {
	for _, file := range []string{purgedFile, inheritedFile} {
		// A restore numbers the entries afresh, and no copy could then reach the old mark.
		if mark := c.store.readPurgeMarks(file)[c.id]; mark <= c.Applied() {
			covered = max(covered, mark)
		}
	}
	return covered
}

// InheritPurged notes the Purged of a copy's source. It comes before Install.
func (c *Chain) InheritPurged(covered view.Seq) error {
	s := c.store
	s.inheriting.Lock()
	defer s.inheriting.Unlock()
	marks := s.readPurgeMarks(inheritedFile)
	if covered == 0 || covered == marks[c.id] {
		return nil
	}
	marks[c.id] = covered
	return disk.WriteTwice(s.opts.FS, s.opts.path(inheritedFile), marks)
}

// MissedPurge reports whether a replica whose log ends here lacks entries that a purge has covered. It reads the disk.
// It says no while the chain is damaged, since that replica may have the only good copy of some keys (D3).
func (c *Chain) MissedPurge(last view.Seq) bool {
	return last < c.Purged() && !slices.Contains(c.store.InNeed(), c.id)
}

// finishPurge runs at each start, which is when the list of tables can be rid of the names that a purge has removed.
func (s *Store) finishPurge() {
	if _, err := s.opts.FS.Stat(s.opts.path(purgedFile)); err != nil {
		return
	}
	if err := s.engine.RenewManifest(); err != nil {
		s.opts.Logger.Warn("an old list of tables could not be removed, and may name erased keys", "error", err)
	}
}
