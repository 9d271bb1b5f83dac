package functions

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/script"
)

const (
	// maxStored keeps the catalog's reply in one piece. Sources take a third more there.
	maxStored = 1000 << 10
	// keptDeletions is how many deletions a cluster client can have on their way to the other masters.
	keptDeletions = 64
)

//lint:file-ignore ST1005 The texts are Redis's.
var (
	errNoFunction = errors.New("ERR Function not found")
	errNoLibrary  = errors.New("ERR Library not found")
	errNoCluster  = errors.New("ERR Can not run script on cluster, 'no-cluster' flag is set.")
	errTooLarge   = errors.New("ERR the libraries together would exceed their maximum allowed size (about 700 KiB)")
)

// Catalog has all the cluster's libraries. It never changes: an edit makes a new one.
// It is stored as JSON, so its fields' names are part of the disk format.
type Catalog struct {
	// Edits counts the changes so far, so no two catalogs are the same.
	Edits uint64
	// Settled says that no node has a lease on a catalog of fewer edits.
	Settled   bool
	Libraries []Entry
	// Deleted has the latest deletions, by name alone.
	Deleted []Entry

	version []byte
	byName  map[string]target // in lower case
}

// Entry is a library, with the number of the edit that loaded or deleted it.
type Entry struct {
	script.Library
	Edit uint64
}

type target struct {
	source []byte
	writes bool
	err    error
}

func decode(stored []byte) (*Catalog, error) {
	c := &Catalog{version: command.CatalogVersion(stored), byName: map[string]target{}}
	if len(stored) == 0 {
		c.Settled = true
	} else if err := json.Unmarshal(stored, c); err != nil {
		return nil, fmt.Errorf("ERR the stored functions cannot be read: %w", err)
	}
	for _, library := range c.Libraries {
		for _, f := range library.Functions {
			t := target{source: library.Source, writes: !f.NoWrites()}
			if slices.Contains(f.Flags, "no-cluster") {
				t = target{err: errNoCluster}
			}
			c.byName[strings.ToLower(f.Name)] = t
		}
	}
	return c, nil
}

func (c *Catalog) encode() ([]byte, error) {
	stored, err := json.Marshal(c)
	if len(stored) > maxStored {
		return nil, errTooLarge
	}
	return stored, err
}

// Find is that of command.Functions.
func (c *Catalog) Find(name []byte) (source []byte, writes bool, err error) {
	t, found := c.byName[string(name)]
	if !found {
		t, found = c.byName[string(bytes.ToLower(name))]
	}
	if !found {
		return nil, false, errNoFunction
	}
	return t.source, t.writes, t.err
}

func named(name string) func(Entry) bool { return func(e Entry) bool { return e.Name == name } }

// lastEdit returns the number of the edit that last loaded or deleted a library, or 0.
func (c *Catalog) lastEdit(name string) uint64 {
	for _, entries := range [][]Entry{c.Libraries, c.Deleted} {
		if i := slices.IndexFunc(entries, named(name)); i >= 0 {
			return entries[i].Edit
		}
	}
	return 0
}

// without starts the next catalog, which knows nothing of one library.
func (c *Catalog) without(name string) *Catalog {
	return &Catalog{
		Edits:     c.Edits + 1,
		Libraries: slices.DeleteFunc(slices.Clone(c.Libraries), named(name)),
		Deleted:   slices.DeleteFunc(slices.Clone(c.Deleted), named(name)),
	}
}

// Cluster clients send each LOAD and DELETE to every master, and fail if any refuses. So an edit that has been made
// already succeeds once at each node. In the edits below, answered says that this node has had its turn.

func (c *Catalog) load(library script.Library, replace, answered bool) (*Catalog, error) {
	if i := slices.IndexFunc(c.Libraries, named(library.Name)); i >= 0 {
		same := bytes.Equal(c.Libraries[i].Source, library.Source)
		if !replace && (answered || !same) {
			return nil, fmt.Errorf("ERR Library '%s' already exists", library.Name)
		} else if same {
			return c, nil
		}
	}
	return c.with(library)
}

// with returns the next catalog, which has the library in place of any of its name.
func (c *Catalog) with(library script.Library) (*Catalog, error) {
	next, taken := c.without(library.Name), map[string]bool{"txn": true}
	for _, other := range next.Libraries {
		for _, f := range other.Functions {
			taken[strings.ToLower(f.Name)] = true
		}
	}
	for _, f := range library.Functions {
		if taken[strings.ToLower(f.Name)] {
			return nil, fmt.Errorf("ERR Function %s already exists", f.Name)
		}
	}
	next.Libraries = append(next.Libraries, Entry{library, next.Edits})
	return next, nil
}

func (c *Catalog) delete(name string, answered bool) (*Catalog, error) {
	if !answered && slices.ContainsFunc(c.Deleted, named(name)) {
		return c, nil
	} else if !slices.ContainsFunc(c.Libraries, named(name)) {
		return nil, errNoLibrary
	}
	next := c.without(name)
	next.Deleted = append(next.Deleted, Entry{script.Library{Name: name}, next.Edits})
	next.Deleted = next.Deleted[max(0, len(next.Deleted)-keptDeletions):]
	return next, nil
}

func (c *Catalog) flush() *Catalog {
	if len(c.Libraries)+len(c.Deleted) == 0 {
		return c
	}
	return &Catalog{Edits: c.Edits + 1}
}
