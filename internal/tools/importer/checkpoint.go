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

	"github.com/tallow-arcade/picket/internal/sys/durable"
)

// checkpoint is how far an import has got, in its folder. It is safe for concurrent use.
type checkpoint struct {
	path string
	list *os.File // of the keys that were left out

	mu sync.Mutex
	progress
}

// job is all that two runs must have in common for the second to carry on from the first.
type job struct {
	Target  string `json:"target"`
	Cluster string `json:"cluster"` // the one that is there
	Layout  string `json:"source"`
	Replace bool   `json:"replace"`
	Rewrite string `json:"rewrite,omitempty"`
	// Writes is the source's: the keys that have been copied must still be current.
	Writes string `json:"writes,omitempty"`
}

// progress is the checkpoint's file.
type progress struct {
	job
	// Read is what an unfinished import has been reading. It outlasts a start from the beginning.
	Read *sourceRead `json:"read,omitempty"`
	// Cursors has each master whose scan has begun. It has ended if its cursor is 0 again.
	Cursors map[string]uint64 `json:"cursors"`
	Partial []partial         `json:"partial,omitempty"`
	// Unfinished is Partial as earlier releases wrote it.
	Unfinished [][]byte `json:"unfinished,omitempty"`
	ListBytes  int64    `json:"list_bytes"`
	Counts
}

type sourceRead struct {
	// ID is the source's. Earlier releases wrote none.
	ID   string `json:"id,omitempty"`
	Keys int64  `json:"keys"`
}

// partial is a large key of which the target may have a part.
type partial struct {
	Key []byte `json:"key"` // which need not be text
	// Before and After are how many of the source's members it has, without and with the latest TXN.
	Before int `json:"before"`
	After  int `json:"after"`
	// Sums are those of the hashes of their names, before and after. Earlier releases wrote none.
	Sums [2]uint64 `json:"sums,omitzero"`
	// Deadline is the one that the import has given it.
	Deadline int64 `json:"deadline"`
	// First is the request ID of the latest TXN, if no part has come before that.
	First string `json:"first,omitempty"`
}

// isLeftWith reports whether the import may have left so many of the source's members, with that sum.
func (p partial) isLeftWith(count int, sum uint64) bool {
	unsummed := p.Sums == [2]uint64{}
	return count == p.Before && (unsummed || sum == p.Sums[0]) || count == p.After && (unsummed || sum == p.Sums[1])
}

// mixed is a partial key in which the import's members cannot be told from others.
func mixed(key []byte) partial { return partial{Key: key, Before: -1, After: -1, Deadline: noDeadline} }

// openCheckpoint starts the scans over unless the folder has this very job.
func openCheckpoint(dir string, j job) (c *checkpoint, resumed bool, err error) {
	if c, err = lockCheckpoint(dir); err != nil {
		return nil, false, err
	}
	if resumed, err = c.load(j); err != nil {
		c.close()
		return nil, false, err
	}
	return c, resumed, nil
}

// lockCheckpoint keeps other imports out of the folder, and reads nothing yet.
func lockCheckpoint(dir string) (c *checkpoint, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	c = &checkpoint{path: filepath.Join(dir, "progress.json")}
	if c.list, err = os.OpenFile(filepath.Join(dir, "left-out.txt"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, err
	}
	if unix.Flock(int(c.list.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		c.close()
		return nil, fmt.Errorf("another import is using %s", dir)
	}
	return c, nil
}

func (c *checkpoint) load(j job) (resumed bool, err error) {
	data, err := os.ReadFile(c.path)
	if err == nil {
		err = json.Unmarshal(data, &c.progress)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return false, fmt.Errorf("reading %s: %w", c.path, err)
	case c.Target != j.Target && c.Cluster != j.Cluster:
		return false, fmt.Errorf("%s is of an unfinished import into %s; give that as --addr, or use another --dir", c.path, c.Target)
	case c.Cluster != "" && c.Cluster != j.Cluster:
		c.Partial = nil
	}
	for _, key := range c.Unfinished {
		c.Partial = append(c.Partial, mixed(key))
	}
	c.Target = j.Target
	if resumed = c.job == j && len(c.Cursors)+len(c.Partial) > 0; !resumed {
		c.progress = progress{job: j, Read: c.Read, Cursors: map[string]uint64{}, Partial: c.Partial}
	}
	return resumed, nil
}

// begin makes what was loaded the folder's job, and cuts the list back to match. A run that gives up before then leaves both as they were.
func (c *checkpoint) begin() error {
	if err := c.save(); err != nil {
		return err
	}
	return c.list.Truncate(c.ListBytes)
}

// startOver has the next run read everything again. The list stays until then.
func (c *checkpoint) startOver() error {
	if len(c.Partial) == 0 && c.Read == nil {
		return os.RemoveAll(c.path)
	}
	c.progress = progress{job: job{Target: c.Target, Cluster: c.Cluster}, Read: c.Read, Partial: c.Partial}
	return c.save()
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
	c.mu.Lock()
	defer c.mu.Unlock()
	if page, err = c.count(outcomes); err != nil {
		return page, err
	}
	c.Cursors[addr] = cursor
	return page, c.save()
}

// count adds outcomes to the totals, and lists the keys that were left out.
func (c *checkpoint) count(outcomes []outcome) (sum Counts, err error) {
	var lines []byte
	for _, o := range outcomes {
		if sum.add(o.Counts); o.reason != "" {
			lines = appendListLine(lines, o.key, o.reason)
		}
	}
	if len(lines) > 0 {
		_, err = c.list.Write(lines)
		if err = errors.Join(err, c.list.Sync()); err != nil {
			return sum, err
		}
	}
	c.ListBytes += int64(len(lines))
	c.Counts.add(sum)
	return sum, nil
}

func appendListLine(out []byte, key, reason string) []byte {
	return fmt.Appendf(out, "%q %s\n", key, reason)
}

func (c *checkpoint) indexOf(key string) int {
	return slices.IndexFunc(c.Partial, func(p partial) bool { return string(p.Key) == key })
}

func (c *checkpoint) partial(key string) (p partial, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.indexOf(key); i >= 0 {
		return c.Partial[i], true
	}
	return partial{}, false
}

func (c *checkpoint) notePartial(p partial) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.indexOf(string(p.Key)); i >= 0 {
		c.Partial[i] = p
	} else {
		c.Partial = append(c.Partial, p)
	}
	return c.save()
}

func (c *checkpoint) forgetPartial(key string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.indexOf(key)
	if i < 0 {
		return nil
	}
	c.Partial = slices.Delete(c.Partial, i, i+1)
	return c.save()
}

func (c *checkpoint) close() { c.list.Close() }
