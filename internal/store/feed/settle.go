package feed

import "github.com/tallow-arcade/picket/internal/store/disk"

// Settle makes it final that the feed has let go of the blob files to which it has no link now: no reader
// still has one open, and no crash brings a link back. Such a file may then be written over.
func (s *Store) Settle() error {
	s.files.unlinking.Lock()
	defer s.files.unlinking.Unlock()
	return disk.SyncDir(s.opts.FS, s.opts.Dir)
}
