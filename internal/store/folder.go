package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/tallow-arcade/picket/internal/format"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// What the folder holds.
const (
	lockFile     = "lock"
	identityFile = "identity.json"
	damagedDir   = "damaged" // holds each dataDir that Quarantine set aside
	dataDir      = "data"    // holds the following, so that one rename takes them all
	stateDir     = "state"
	blobDir      = "blobs"
	feedDir      = "feed"
	logDir       = "log"
	incomingDir  = "incoming"
)

func (o Options) path(names ...string) string {
	return o.FS.PathJoin(append([]string{o.Dir}, names...)...)
}

func lockFolder(o Options) (io.Closer, error) {
	if err := disk.MakeDir(o.FS, o.Dir); err != nil {
		return nil, fmt.Errorf("cannot create the data folder: %w", err)
	}
	lock, err := o.FS.Lock(o.path(lockFile))
	if _, unopened := errors.AsType[*fs.PathError](err); unopened {
		return nil, fmt.Errorf("cannot use the data folder: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("data folder %s is in use (%w); nothing was changed; "+
			"stop the process that has it, or choose another --dir", o.Dir, err)
	}
	return lock, nil
}

// Quarantine sets a store's data aside, beside any that was set aside before. It is for damage that leaves
// nothing to go on from, such as that to both copies of the list of tables. The next Open finds the same identity and no chains.
func Quarantine(opts Options) error {
	o := opts.withDefaults()
	lock, err := lockFolder(o)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := o.FS.Stat(o.path(dataDir)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	aside := o.path(damagedDir, time.Now().UTC().Format("20060102T150405.000000000"))
	if err := disk.MakeDir(o.FS, o.path(damagedDir)); err != nil {
		return err
	}
	if err := o.FS.Rename(o.path(dataDir), aside); err != nil {
		return err
	}
	o.Logger.Warn("set the data aside; keep it until every chain is whole again and `picket verify` passes, "+
		"since it may hold the only good copy of something", "path", aside)
	if err := disk.SyncDir(o.FS, o.path(damagedDir)); err != nil {
		return err
	}
	return disk.SyncDir(o.FS, o.Dir)
}

type identity struct {
	Format  format.Level `json:"format"` // nothing in the folder is of a higher level
	Cluster string       `json:"cluster"`
	Node    string       `json:"node"`
}

// Identity returns whose data this is. Both names are empty before the first Claim.
func (s *Store) Identity() (cluster, node string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.identity.Cluster, s.identity.Node
}

// Claim binds the folder for good to one node of one cluster.
func (s *Store) Claim(cluster, node string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	have, want := s.identity, identity{s.identity.Format, cluster, node}
	switch {
	case have == want:
		return nil
	case have.Cluster != "" && have.Cluster != cluster:
		return fmt.Errorf("%s holds data of cluster %s, but the managers run cluster %s; nothing was changed; "+
			"correct --managers, or use an empty --dir to join as a new node", s.opts.Dir, have.Cluster, cluster)
	case have.Node != "" && have.Node != node:
		return fmt.Errorf("%s holds data of node %s, but this node is %s; nothing was changed; "+
			"correct --name or --dir", s.opts.Dir, have.Node, node)
	}
	if err := want.save(s.opts); err != nil {
		return s.explain(err)
	}
	s.identity = want
	return nil
}

// Format returns the level that the folder is marked with.
func (s *Store) Format() format.Level {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.identity.Format
}

// RequireFormat marks the folder, so that no release which does not know the level opens it (U2).
func (s *Store) RequireFormat(level format.Level) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if level <= s.identity.Format {
		return nil
	}
	marked := identity{level, s.identity.Cluster, s.identity.Node}
	if err := marked.save(s.opts); err != nil {
		return s.explain(err)
	}
	s.identity = marked
	return nil
}

func loadIdentity(o Options) (identity, error) {
	f, err := o.FS.Open(o.path(identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		id := identity{Format: format.Known.Oldest}
		return id, id.save(o)
	} else if err != nil {
		return identity{}, err
	}
	defer f.Close()
	var id identity
	if err := json.NewDecoder(f).Decode(&id); err != nil {
		return id, fmt.Errorf("cannot read %s (%w); nothing was changed; "+
			"restore that file, or use an empty --dir to copy the data afresh", identityFile, err)
	}
	return id, format.Known.Check("the data", id.Format)
}

func (id identity) save(o Options) error { return disk.WriteJSON(o.FS, o.path(identityFile), id) }
