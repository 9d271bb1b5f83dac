package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallow-arcade/picket/internal/lab/wan"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Config describes a cluster. Only Dir is required.
type Config struct {
	// Dir holds a data folder and a log for each process, and cluster.json.
	// If it holds a cluster already, that one is started again.
	Dir string
	// Binary is the picket or picket-lab executable; by default this very program.
	Binary string
	// Host is the address that every process listens on; by default a free one
	// of 127.0.0.0/8, so that any number of clusters can run side by side.
	Host string
	// Port is the first node's first port; by default 7000.
	Port int

	Nodes    int // by default as many as Settings.Replicas
	Managers int // by default 3
	// Zones is how many zones the nodes are dealt out to; by default none. Each node counts as a machine.
	Zones int
	// Geography, if it has regions, is where the nodes and the managers are dealt out to. See Cluster.WAN.
	Geography wan.Geography

	// Settings are those of a new cluster. A zero field takes its default.
	Settings view.Settings
	// Cache is each node's --cache, such as "64MiB". By default the nodes share what one alone would take.
	Cache string
	// TLS turns on mutual TLS, and TLS and AUTH for clients. See Cluster.Access.
	TLS bool
	// Prepare may change a process's Argv and Env before its first start.
	Prepare func(*Process)
}

// complete fills in every default but Host, and checks the result.
func (c *Config) complete() (err error) {
	defaults := view.DefaultSettings()
	s := &c.Settings
	s.Chains = cmp.Or(s.Chains, defaults.Chains)
	s.Replicas = cmp.Or(s.Replicas, defaults.Replicas)
	s.MinReplicas = cmp.Or(s.MinReplicas, defaults.MinReplicas)
	s.Lease = cmp.Or(s.Lease, defaults.Lease)
	s.RequestRetention = cmp.Or(s.RequestRetention, defaults.RequestRetention)
	s.NodeWait = cmp.Or(s.NodeWait, defaults.NodeWait)
	c.Port = cmp.Or(c.Port, defaultPort)
	c.Nodes = cmp.Or(c.Nodes, s.Replicas)
	c.Managers = cmp.Or(c.Managers, 3)

	switch {
	case c.Dir == "":
		return errors.New("a cluster needs a folder")
	case c.Nodes < s.Replicas:
		return fmt.Errorf("%d nodes cannot hold chains of %d replicas; raise --nodes or lower --replicas", c.Nodes, s.Replicas)
	case c.Managers < 1 || c.Managers*portsPerProcess > managersBelow:
		return fmt.Errorf("cannot run %d managers; use 3 or 5", c.Managers)
	case c.Port <= managersBelow || c.Port+c.Nodes*portsPerProcess > 1<<16:
		return fmt.Errorf("port %d leaves no room for the managers' ports %d below it and %d ports for each node above it",
			c.Port, managersBelow, portsPerProcess)
	}
	if c.Binary == "" {
		if c.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.Binary, err = filepath.Abs(c.Binary); err != nil {
		return err
	}
	c.Dir, err = filepath.Abs(c.Dir)
	return err
}

// adoptEarlier makes the Config fit the cluster that Dir holds, if any: no node
// is left out, since it may hold the only copy of a chain (C3), and the
// managers stay where Raft has recorded them.
func (c *Config) adoptEarlier() error {
	earlier, err := ReadManifest(c.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	c.Nodes = max(c.Nodes, earlier.Count(Node))
	c.Managers = earlier.Count(Manager)
	for _, p := range earlier.Processes {
		if p.Name == "n1" && p.Addr != c.address(Node, 0) {
			return fmt.Errorf("%s holds a cluster that starts at %s, not at %s; nothing was changed; use that address, or another folder",
				c.Dir, p.Addr, c.address(Node, 0))
		}
	}
	return nil
}
