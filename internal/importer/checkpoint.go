package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallow-arcade/picket/internal/durable"
)

// checkpoint is how far an import has got, in its folder. It is safe for concurrent use.
type checkpoint struct {
	path string
	list *os.File // of the keys that were left out

	mu sync.Mutex
	progress
}

// progress is the checkpoint's file.
type progress struct {
	Target string `json:"target"`
	Layout string `json:"source"`
	// Cursors has each master whose scan has begun. It has ended if its cursor is 0 again.
	Cursors map[string]uint64 `json:"cursors"`
	// Unfinished are large keys of which the target may have a part. As bytes, since a key need not be text.
	Unfinished [][]byte `json:"unfinished,omitempty"`
	ListBytes  int64    `json:"list_bytes"`
	Counts
}

// openCheckpoint starts the scans over if the source has another layout than it had.
func openCheckpoint(dir, target, layout string) (c *checkpoint, resumed bool, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, false, err
	}
	c = &checkpoint{path: filepath.Join(dir, "progress.json")}
	if c.list, err = os.OpenFile(filepath.Join(dir, "left-out.txt"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, false, err
	}
	if resumed, err = c.load(target, layout); err != nil {
		c.close()
		return nil, false, err
	}
	return c, resumed, nil
}

func (c *checkpoint) load(target, layout string) (resumed bool, err error) {
	if unix.Flock(int(c.list.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return false, fmt.Errorf("another import is using %s", filepath.Dir(c.path))
	}
	data, err := os.ReadFile(c.path)
	if err == nil {
		err = json.Unmarshal(data, &c.progress)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return false, fmt.Errorf("reading %s: %w", c.path, err)
	case c.Target != target:
		return false, fmt.Errorf("%s is of an unfinished import into %s; give that as --addr, or use another --dir", c.path, c.Target)
	}
	if resumed = c.Layout == layout; !resumed {
		c.progress = progress{Target: target, Layout: layout, Cursors: map[string]uint64{}, Unfinished: c.Unfinished}
	}
	return resumed, c.list.Truncate(c.ListBytes)
}

func (c *checkpoint) save() error {
	data, err := json.Marshal(c.progress)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(c.path, data)
}

func (c *checkpoint) cursor(addr string) (cursor uint64, done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cursor, begun := c.Cursors[addr]
	return cursor, begun && cursor == 0
}

// advance notes that a page is done, and returns what it came to.
func (c *checkpoint) advance(addr string, cursor uint64, outcomes []outcome) (page Counts, err error) {
	var lines []byte
	for _, o := range outcomes {
		if page.add(o.Counts); o.reason != "" {
			lines = fmt.Appendf(lines, "%q %s\n", o.key, o.reason)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(lines) > 0 {
		_, err = c.list.Write(lines)
		if err = errors.Join(err, c.list.Sync()); err != nil {
			return page, err
		}
	}
	c.Cursors[addr], c.ListBytes = cursor, c.ListBytes+int64(len(lines))
	c.Counts.add(page)
	return page, c.save()
}

func (c *checkpoint) indexOf(key string) int {
	return slices.IndexFunc(c.Unfinished, func(k []byte) bool { return string(k) == key })
}

func (c *checkpoint) isUnfinished(key string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.indexOf(key) >= 0
}

func (c *checkpoint) setUnfinished(key string, unfinished bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch i := c.indexOf(key); {
	case unfinished == (i >= 0):
		return nil
	case unfinished:
		c.Unfinished = append(c.Unfinished, []byte(key))
	default:
		c.Unfinished = slices.Delete(c.Unfinished, i, i+1)
	}
	return c.save()
}

// finish lets the next import start afresh. The list stays until then.
func (c *checkpoint) finish() error { return os.Remove(c.path) }

func (c *checkpoint) close() { c.list.Close() }
