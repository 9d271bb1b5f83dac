package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/view"
)

// Tip returns where the log ends on the disk, even if it is Lacking.
func (c *Chain) Tip() view.Position { return c.log.Tip() }

// SetAside keeps entries that are about to be destroyed, and may have been acknowledged (C7).
// It returns once they are on disk, as text for an operator. Nothing reads them again.
func (c *Chain) SetAside(entries []kv.Entry) error {
	verbs := map[kv.Kind]string{kv.Put: "put", kv.Delete: "delete", kv.Clear: "clear", kv.Forget: "forget"}
	var text []byte
	for _, e := range entries {
		text = fmt.Appendf(text, "entry %v at %s\n", e.Position, e.Time.Time().UTC().Format(time.RFC3339Nano))
		for op := range e.Effects.Ops() {
			text = fmt.Appendf(text, "\t%s %q %q %q\n", verbs[op.Kind], op.Key, op.Field, op.Value)
		}
	}
	o := c.store.opts
	path := o.path(asideDir, fmt.Sprintf("chain-%d-entries-%v-to-%v.txt", c.id, entries[0].Position, entries[len(entries)-1].Position))
	if err := disk.MakeDir(o.FS, o.path(asideDir)); err != nil {
		return c.store.explain(err)
	}
	if err := disk.ReplaceFile(o.FS, path, text); err != nil {
		return c.store.explain(err)
	}
	c.store.noneAside.Store(false)
	o.Logger.Warn("set aside writes that their chain went on without; they may have been acknowledged", "chain", c.id, "path", path)
	return nil
}

// Aside lists the files that SetAside has written, in any run, and that nobody has removed.
// Once it has found none it does no I/O, until there is another.
func (s *Store) Aside() (paths []string) {
	if s.noneAside.Swap(true) {
		return nil
	}
	names, err := s.opts.FS.List(s.opts.path(asideDir))
	if len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.noneAside.Store(false)
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, s.opts.path(asideDir, name))
	}
	return paths
}
