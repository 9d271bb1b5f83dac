package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// FormatVersion covers everything in the folder.
const FormatVersion = 4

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
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Node    string `json:"node"`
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
	have, want := s.identity, identity{FormatVersion, cluster, node}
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

func loadIdentity(o Options) (identity, error) {
	f, err := o.FS.Open(o.path(identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		id := identity{Format: FormatVersion}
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
	if id.Format != FormatVersion {
		return id, fmt.Errorf("the data has format version %d, but this release reads version %d; nothing was changed; "+
			"run the release that wrote it, or use an empty --dir to copy the data afresh", id.Format, FormatVersion)
	}
	return id, nil
}

func (id identity) save(o Options) error { return disk.WriteJSON(o.FS, o.path(identityFile), id) }
