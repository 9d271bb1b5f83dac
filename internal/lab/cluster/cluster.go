// Package cluster runs managers and nodes as real processes on this machine,
// for `picket dev`, the drills and the tests.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tallow-arcade/picket/internal/lab/wan"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
)

// Cluster is a set of local processes. Its methods are safe for concurrent use.
type Cluster struct {
	config    Config
	hostClaim net.Listener // nil if Config chose the host
	managers  []*Process
	access    Access
	wan       *wan.Network
	admin     *control.Client

	mu    sync.Mutex
	nodes []*Process
}

// Start starts every process, creates the cluster if it is new, and returns
// once every chain takes writes. The processes outlive ctx, but not this program.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := Launch(config)
	if err != nil {
		return nil, err
	}
	if err := c.Open(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// Open is the second half of Start. If it fails, it stops the processes.
func (c *Cluster) Open(ctx context.Context) error {
	err := c.Init(ctx)
	if err == nil {
		err = c.WaitWritable(ctx)
	}
	if err != nil {
		c.Close()
	}
	return err
}

// Launch is the first half of Start: it starts the processes and waits for nothing.
func Launch(config Config) (*Cluster, error) {
	c := &Cluster{config: config}
	if err := c.launch(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) launch() (err error) {
	if err := c.config.complete(); err != nil {
		return err
	}
	if c.config.Host == "" {
		if c.config.Host, c.hostClaim, err = ReserveHost(); err != nil {
			return err
		}
	}
	if err := c.config.adoptEarlier(); err != nil {
		return err
	}
	if err := os.MkdirAll(c.config.Dir, 0o755); err != nil {
		return err
	}
	if c.access, err = c.config.openAccess(); err != nil {
		return err
	}
	if c.wan, err = wan.Start(c.config.Host, c.config.Geography); err != nil {
		return err
	}
	for i := range c.config.Managers {
		c.managers = append(c.managers, c.newManager(i))
	}
	c.admin = control.NewClient(c.ManagerAddrs(), c.access.Network)
	for i := range c.config.Nodes {
		c.nodes = append(c.nodes, c.newNode(i))
	}
	for _, p := range c.Processes() {
		if err := p.checkPorts(); err != nil {
			return err
		}
	}
	return c.StartAll()
}

// StartAll starts every process that is not running.
func (c *Cluster) StartAll() error {
	for _, p := range c.Processes() {
		if p.Running() {
			continue
		}
		if err := p.Start(); err != nil {
			return err
		}
	}
	return c.WriteManifest()
}

// UseBinary sets the executable of the nodes that are added from now on.
func (c *Cluster) UseBinary(path string) { c.config.Binary = path }

// AddNode starts one more node, on an empty disk.
func (c *Cluster) AddNode() (*Process, error) {
	c.mu.Lock()
	p := c.newNode(len(c.nodes))
	c.nodes = append(c.nodes, p)
	c.mu.Unlock()
	if err := p.Start(); err != nil {
		return nil, err
	}
	return p, c.WriteManifest()
}

// KillAll kills every process at the same moment.
func (c *Cluster) KillAll() {
	each(c.Processes(), func(p *Process) error { p.Kill(); return nil })
}

// Close stops every process and leaves the data. The managers go first, so that
// none of them takes the nodes' going for a failure. The error tells of any
// process that did not stop cleanly.
func (c *Cluster) Close() error {
	err := errors.Join(each(c.Managers(), (*Process).Interrupt), each(c.Nodes(), (*Process).Interrupt))
	if c.admin != nil {
		c.admin.Close()
	}
	if c.wan != nil {
		c.wan.Close()
	}
	if c.hostClaim != nil {
		c.hostClaim.Close()
	}
	return err
}

// Crashed returns an error for each process that has ended without our asking.
func (c *Cluster) Crashed() error {
	var crashes []error
	for _, p := range c.Processes() {
		crashes = append(crashes, p.Crashed())
	}
	return errors.Join(crashes...)
}

// Config returns the configuration, with its defaults filled in.
func (c *Cluster) Config() Config { return c.config }

// WAN returns what lies between the regions.
func (c *Cluster) WAN() *wan.Network { return c.wan }

// Managers returns m1, m2 and so on, running or not.
func (c *Cluster) Managers() []*Process { return slices.Clone(c.managers) }

// Nodes returns n1, n2 and so on, running or not.
func (c *Cluster) Nodes() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Processes returns the managers and then the nodes.
func (c *Cluster) Processes() []*Process { return append(c.Managers(), c.Nodes()...) }

// Process returns the process of that name, or nil.
func (c *Cluster) Process(name string) *Process {
	for _, p := range c.Processes() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// ManagerAddrs returns each manager's first port.
func (c *Cluster) ManagerAddrs() []string { return addrs(c.managers) }

// NodeAddrs returns each node's first port, which serves clients.
func (c *Cluster) NodeAddrs() []string { return addrs(c.Nodes()) }

func (c *Cluster) newManager(i int) *Process {
	peers := make([]string, c.config.Managers)
	for j := range peers {
		peers[j] = fmt.Sprintf("m%d=%s", j+1, c.config.address(Manager, j))
	}
	return c.newProcess(Manager, i, "--peers", strings.Join(peers, ","))
}

func (c *Cluster) newNode(i int) *Process {
	args := []string{"--managers", strings.Join(c.ManagerAddrs(), ","), "--machine", fmt.Sprint("machine", i+1)}
	if c.config.Zones > 0 {
		args = append(args, "--zone", fmt.Sprint("zone", i%c.config.Zones+1))
	}
	if c.config.TLS {
		args = append(args, "--users", c.config.secret("users"))
	}
	args = append(args, "--cache", cmp.Or(c.config.Cache, fmt.Sprint(footprint.DefaultCache(c.config.Nodes)>>20, "MiB")))
	return c.newProcess(Node, i, args...)
}

func (c *Cluster) newProcess(role Role, i int, args ...string) *Process {
	name := fmt.Sprintf("%c%d", role[0], i+1)
	p := &Process{Name: name, Role: role, Addr: c.config.address(role, i), Dir: filepath.Join(c.config.Dir, name)}
	p.Argv = append([]string{c.config.Binary, string(role), "--name", name, "--dir", p.Dir, "--listen", p.Addr}, args...)
	if c.config.TLS {
		p.Argv = append(p.Argv, "--certs", c.config.secret("server"))
	}
	if regions := c.config.Geography.Regions; len(regions) > 0 {
		p.Region = regions[i%len(regions)]
		p.Argv = append(p.Argv, "--region", p.Region, "--relay", c.wan.Relay(p.Region))
		for port := range view.Port(portsPerProcess) {
			c.wan.Place(port.At(p.Addr), p.Region)
		}
	}
	if c.config.Prepare != nil {
		c.config.Prepare(p)
	}
	return p
}

func addrs(processes []*Process) []string {
	addrs := make([]string, len(processes))
	for i, p := range processes {
		addrs[i] = p.Addr
	}
	return addrs
}

// each acts on all the processes side by side.
func each(processes []*Process, act func(*Process) error) error {
	errs := make([]error, len(processes))
	var wg sync.WaitGroup
	for i, p := range processes {
		wg.Go(func() { errs[i] = act(p) })
	}
	wg.Wait()
	return errors.Join(errs...)
}
