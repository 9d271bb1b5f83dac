package store

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// Tip returns where the log ends on the disk, even if it is Lacking.
func (c *Chain) Tip() view.Position { return c.log.Tip() }

// SetAside keeps entries that are about to be destroyed, and may have been acknowledged (C7).
// It returns once they are on disk, as text for an operator. Nothing reads them again.
func (c *Chain) SetAside(entries []kv.Entry) error { return c.setAside(entries, nil) }

// setAside also lists the numbers of the entries that go unread, since damage has taken them.
func (c *Chain) setAside(entries []kv.Entry, unread []view.Seq) error {
	verbs := map[kv.Kind]string{kv.Put: "put", kv.Delete: "delete", kv.Clear: "clear", kv.Forget: "forget"}
	var text []byte
	for _, e := range entries {
		text = fmt.Appendf(text, "entry %v at %s\n", e.Position, e.Time.Time().UTC().Format(time.RFC3339Nano))
		for op := range e.Effects.Ops() {
			text = fmt.Appendf(text, "\t%s %q %q %q\n", verbs[op.Kind], op.Key, op.Field, op.Value)
		}
	}
	for _, seq := range unread {
		text = fmt.Appendf(text, "lost-entry %d\n", seq)
	}
	name := fmt.Sprintf("chain-%d-lost-entries-to-%v.txt", c.id, c.Tip())
	if len(entries) > 0 {
		name = fmt.Sprintf("chain-%d-entries-%v-to-%v.txt", c.id, entries[0].Position, entries[len(entries)-1].Position)
	}
	o := c.store.opts
	path := o.path(asideDir, name)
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

// AppliedEntry returns that one entry, from the feed or the log, or none.
func (c *Chain) AppliedEntry(seq view.Seq) []kv.Entry {
	entries := c.fedEntries(seq, 1)
	if len(entries) == 0 {
		entries = c.Entries(seq, 1)
	}
	return entries[:min(len(entries), 1)]
}

// SetStateAside is SetAside for all that the chain has applied. Call it while the chain is at rest.
// It fails, and leaves no file, if it meets new damage or the disk would become nearly full.
func (c *Chain) SetStateAside(ctx context.Context) error { return c.setStateAside(ctx, ".txt") }

func (c *Chain) setStateAside(ctx context.Context, suffix string) error {
	o := c.store.opts
	// Two histories may end at one position, so the name has the time too.
	path := o.path(asideDir, fmt.Sprintf("chain-%d-state-at-%d-%s", c.id, c.Applied(), time.Now().UTC().Format("20060102T150405.000"))+suffix)
	if err := disk.MakeDir(o.FS, o.path(asideDir)); err != nil {
		return err
	}
	unfinished := o.path(asideDir, fmt.Sprintf("chain-%d-state%s.new", c.id, strings.TrimSuffix(suffix, ".txt")))
	f, err := o.FS.Create(unfinished, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(asideWriter{ctx, c.store, f}, 1<<20)
	if err = errors.Join(c.writeState(w), f.Sync(), f.Close()); err == nil {
		err = o.FS.Rename(unfinished, path)
	}
	if err != nil {
		return errors.Join(err, disk.Remove(o.FS, unfinished))
	}
	c.store.noneAside.Store(false)
	o.Logger.Warn("set aside a copy that may have acknowledged writes which its chain lacks", "chain", c.id, "path", path)
	return disk.SyncDir(o.FS, o.path(asideDir))
}

func (c *Chain) writeState(w *bufio.Writer) error {
	state := c.pin()
	defer state.close()
	state.past = knownDamage // No peer can mend a copy of another history.
	verbs := map[kv.Kind]string{kv.Put: "put", kv.Delete: "lost-value", kv.Clear: "lost-fields", kv.Forget: "lost-keys"}
	err := state.chunks(func(puts kv.Batch) error {
		for op := range puts.Ops() {
			if op.Kind == kv.Delete {
				op.Value = nil
			}
			if _, err := fmt.Fprintf(w, "%s %q %q %q\n", verbs[op.Kind], op.Key, op.Field, op.Value); err != nil {
				return err
			}
		}
		return nil
	})
	return cmp.Or(err, w.Flush())
}

// asideWriter stops well short of the reserve, so that the node's other chains go on taking writes.
type asideWriter struct {
	ctx   context.Context
	store *Store
	file  vfs.File
}

func (w asideWriter) Write(b []byte) (int, error) {
	if space := w.store.lookAtSpace(); space.Free-int64(len(b)) < space.Reserve+space.Reserve/4 {
		return 0, ErrNoRoom
	} else if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := w.file.Write(b)
	return n, cmp.Or(err, w.file.SyncData()) // More dirty pages would keep the log's syncs waiting.
}

// Aside lists the files that SetAside, SetStateAside, Disown and KeepDisputed have written, in any run, and that nobody has removed.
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
