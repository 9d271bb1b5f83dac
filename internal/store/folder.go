package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// What the folder holds.
const (
	lockFile     = "lock"
	identityFile = "identity.json"
	damagedDir   = "damaged" // holds what Quarantine took out of dataDir
	asideDir     = "aside"   // holds the entries that SetAside kept
	dataDir      = "data"    // holds the following
	labelFile    = "cluster.json"
	ballastFile  = "ballast"
	inUseFile    = "in-use" // see inUse
	reachDir     = "reach"  // holds where each log ended that was cut for damage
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

type identity struct {
	Format  format.Level `json:"format"` // nothing in the folder is of a higher level
	Cluster string       `json:"cluster"`
	Node    string       `json:"node"`
}

// Identity returns whose data this is. Both names are empty before the first Claim.
func (s *Store) Identity() (cluster, node string) {
	id := s.identity.Load()
	return id.Cluster, id.Node
}

// Claim binds the folder for good to one node of one cluster.
func (s *Store) Claim(cluster, node string) error {
	s.labelling.Lock()
	defer s.labelling.Unlock()
	have, want := *s.identity.Load(), identity{s.Format(), cluster, node}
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
	s.identity.Store(&want)
	if err := want.label(s.opts); err != nil {
		return s.explain(err)
	}
	return nil
}

// Format returns the level that the folder is marked with.
func (s *Store) Format() format.Level { return s.identity.Load().Format }

// RequireFormat marks the folder, so that no release which does not know the level opens it (U2).
func (s *Store) RequireFormat(level format.Level) error {
	s.labelling.Lock()
	defer s.labelling.Unlock()
	if level <= s.Format() {
		return nil
	}
	marked := *s.identity.Load()
	marked.Format = level
	if err := marked.save(s.opts); err != nil {
		return s.explain(err)
	}
	s.identity.Store(&marked)
	return nil
}

// Unlabelled is the refusal of a folder whose data could be any cluster's (I6).
func Unlabelled(dir string) error {
	return fmt.Errorf("%s has data, but no %s that says of which cluster; nothing was changed; "+
		"restore that file, or use an empty --dir to copy the data afresh", dir, identityFile)
}

// dataLabel is kept inside dataDir, which may be moved, or mounted, without the rest of the folder (I6).
type dataLabel struct {
	Cluster string `json:"cluster"`
	Sum     uint32 `json:"sum"` // so that damage is not taken for another cluster's name
}

func labelFor(cluster string) dataLabel {
	return dataLabel{cluster, crc32.ChecksumIEEE([]byte(cluster))}
}

func (id identity) label(o Options) error {
	if err := disk.MakeDir(o.FS, o.path(dataDir)); err != nil {
		return err
	}
	return disk.WriteJSON(o.FS, o.path(dataDir, labelFile), labelFor(id.Cluster))
}

// labelledAs returns the cluster that the data says it is of, or "" if it has no sound label.
func labelledAs(o Options) (string, error) {
	f, err := o.FS.Open(o.path(dataDir, labelFile))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer f.Close()
	var label dataLabel
	if json.NewDecoder(f).Decode(&label) != nil || label != labelFor(label.Cluster) {
		return "", nil
	}
	return label.Cluster, nil
}

// loadIdentity refuses data that is not known to be of the folder's cluster.
func loadIdentity(o Options) (identity, error) {
	cluster, err := labelledAs(o)
	if err != nil {
		return identity{}, err
	}
	id, err := readIdentity(o)
	missing := errors.Is(err, fs.ErrNotExist)
	switch {
	case missing && cluster == "" && holdsData(o):
		return id, Unlabelled(o.Dir)
	case missing:
		id = identity{Format: format.Known.Oldest, Cluster: cluster}
		return id, id.save(o)
	case err != nil || cluster == id.Cluster:
	case id.Cluster == "":
		id.Cluster = cluster
	case cluster != "":
		err = fmt.Errorf("the folder is of cluster %s, but %s holds data of cluster %s; nothing was changed; "+
			"put the right data there, or move that away to copy the data afresh", id.Cluster, o.path(dataDir), cluster)
	default: // The data is new, or from before there were labels. A full disk must not keep the node from starting.
		if err := id.label(o); err != nil {
			o.Logger.Warn("cannot label the data with its cluster; trying again at the next start", "error", err)
		}
	}
	return id, err
}

func holdsData(o Options) bool {
	return slices.ContainsFunc([]string{stateDir, logDir}, func(part string) bool {
		_, err := o.FS.Stat(o.path(dataDir, part))
		return err == nil
	})
}

func readIdentity(o Options) (identity, error) {
	f, err := o.FS.Open(o.path(identityFile))
	if err != nil {
		return identity{}, err
	}
	defer f.Close()
	var id identity
	if err := json.NewDecoder(f).Decode(&id); err != nil {
		return id, fmt.Errorf("cannot read %s (%w); nothing was changed; "+
			"restore that file, or use an empty --dir to copy the data afresh", identityFile, err)
	}
	return id, format.CheckFolder("the data", id.Format)
}

func (id identity) save(o Options) error { return disk.WriteJSON(o.FS, o.path(identityFile), id) }
