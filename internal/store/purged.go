package store

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/view"
)

// purgedFile says how far each chain had got when the last purge began. The feed outlasts a purge, and has the entries before that.
const purgedFile = "purged"

func (s *Store) appliedNow() map[view.ChainID]view.Seq {
	applied := map[view.ChainID]view.Seq{}
	for _, c := range s.allChains() {
		applied[c.id] = c.Applied()
	}
	return applied
}

// MissedPurge reports whether a replica whose log ends here lacks entries that the last purge covered. It reads the disk.
// It says no while the chain is damaged, since that replica may have the only good copy of some keys (D3).
func (c *Chain) MissedPurge(last view.Seq) bool {
	s := c.store
	var covered map[view.ChainID]view.Seq
	if err := disk.ReadEither(s.opts.FS, s.opts.path(purgedFile), &covered); err != nil {
		return false // The next purge writes it anew, and cleans that replica too.
	}
	// A restore numbers the entries afresh, and no copy could then reach the old mark.
	return last < covered[c.id] && covered[c.id] <= c.Applied() && !slices.Contains(s.InNeed(), c.id)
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
