package manager

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// patience only ends a test that would otherwise hang.
const patience = time.Minute

// These tests mostly wait for timers, so more can run at once than there are cores.
func TestMain(m *testing.M) {
	flag.Set("test.parallel", "6")
	m.Run()
}

// cluster is real managers in this process, on real sockets and disks, with
// nodes that have a real session and witness but only pretend to hold chains.
type cluster struct {
	*testing.T
	host    string
	dir     string
	board   *fault.Board
	peers   map[string]string
	running map[string]func()
	nodes   []*fakeNode
	admin   *control.Client
}

func newCluster(t *testing.T, managers, nodes int) *cluster {
	t.Parallel()
	return launch(t, managers, nodes)
}

func launch(t *testing.T, managers, nodes int) *cluster {
	c := &cluster{T: t, dir: t.TempDir(), peers: map[string]string{}, running: map[string]func(){},
		host: fmt.Sprintf("127.%d.%d.%d", 128+rand.N(100), rand.N(256), 1+rand.N(254))}
	var err error
	c.board, err = fault.NewBoard()
	c.check(err)
	t.Cleanup(func() {
		for name := range c.running {
			c.stop(name)
		}
		c.admin.Close()
		c.board.Close()
	})
	for i := range managers {
		c.peers[fmt.Sprint("m", i+1)] = c.addr(6900 + 4*i)
	}
	c.admin = control.NewClient(c.addrs(), transport.TCP{})
	c.start(c.managers()...)
	for range nodes {
		c.addNode()
	}
	return c
}

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) ctx() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	c.Cleanup(cancel)
	return ctx
}

func (c *cluster) addr(port int) string { return fmt.Sprint(c.host, ":", port) }

func (c *cluster) managers(except ...string) (names []string) {
	for name := range c.peers {
		if !slices.Contains(except, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (c *cluster) addrs() (addrs []string) {
	for _, name := range c.managers() {
		addrs = append(addrs, c.peers[name])
	}
	return addrs
}

func (c *cluster) folder(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) logger(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(c.Output(), nil)).With("process", name)
}

func (c *cluster) network(name string) transport.Network {
	injector, err := fault.Attach(c.board.Addr(), name)
	c.check(err)
	return injector.Network(transport.TCP{})
}

func (c *cluster) options(name string) Options {
	return Options{Name: name, Dir: c.folder(name), Listen: c.peers[name], Peers: c.peers, Network: c.network(name), Logger: c.logger(name)}
}

func (c *cluster) spawn(name string, run func(context.Context) error) {
	c.running[name] = inBackground(context.Background(), func(ctx context.Context) {
		if err := run(ctx); err != nil {
			c.Errorf("%s: %v", name, err)
		}
	})
}

func (c *cluster) start(managers ...string) {
	for _, name := range managers {
		options := c.options(name)
		c.spawn(name, func(ctx context.Context) error { return Run(ctx, options) })
	}
}

func (c *cluster) stop(names ...string) {
	for _, name := range names {
		c.running[name]()
		delete(c.running, name)
	}
}

// saveDisk copies a stopped manager's folder, and returns what puts the copy back.
func (c *cluster) saveDisk(name string) (restore func()) {
	saved := filepath.Join(c.TempDir(), name)
	c.check(os.CopyFS(saved, os.DirFS(c.folder(name))))
	return func() {
		c.wipe(name)
		c.check(os.CopyFS(c.folder(name), os.DirFS(saved)))
	}
}

func (c *cluster) wipe(names ...string) {
	for _, name := range names {
		c.check(os.RemoveAll(c.folder(name)))
	}
}

// cutOff silently drops all between a manager and the other managers, or mends that.
func (c *cluster) cutOff(name string, cut bool) {
	link := fault.Link{Out: fault.Lane{Cut: cut}, In: fault.Lane{Cut: cut}}
	c.board.Change(c.managers(), func(from string, faults *fault.Faults) {
		faults.Links = map[string]fault.Link{}
		for to, addr := range c.peers {
			if (from == name) != (to == name) {
				faults.Links[addr], faults.Links[view.RaftPort.At(addr)] = link, link
			}
		}
	})
}

var testSettings = view.Settings{Chains: 8, Replicas: 3, MinReplicas: 1, Lease: time.Second, RequestRetention: time.Hour}

// init creates the cluster, and waits until each manager's witnesses hold its note.
func (c *cluster) init() *control.Status {
	c.check(c.admin.Init(c.ctx(), control.InitRequest{Nodes: len(c.nodes), Settings: testSettings}, nil))
	status := c.await("all is well", func(s *control.Status) bool { return len(s.Problems) == 0 })
	for _, name := range c.managers() {
		c.eventually("witnesses know "+name, func() bool {
			return len(c.peers) == 1 || !slices.ContainsFunc(c.nodes, func(n *fakeNode) bool {
				note, _ := n.witness.Hold(control.NoteRequest{Manager: name, Group: status.Settings.Cluster})
				return note.Term == 0
			})
		})
	}
	return status
}

func (c *cluster) await(what string, done func(*control.Status) bool) *control.Status {
	c.Helper()
	status, err := c.admin.Await(c.ctx(), done)
	if err != nil {
		c.Fatalf("waiting until %s: %v", what, err)
	}
	return status
}

func (c *cluster) leader() string {
	c.Helper()
	return c.await("a manager leads", func(s *control.Status) bool { return s.Leader != "" }).Leader
}

func (c *cluster) eventually(what string, done func() bool) {
	c.Helper()
	for ctx := c.ctx(); !done(); {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			c.Fatalf("never: %s", what)
		}
	}
}

// statusOf asks one manager alone.
func (c *cluster) statusOf(name string) (*control.Status, error) {
	status := new(control.Status)
	return status, c.admin.Call(c.ctx(), c.peers[name], control.StatusPath, control.StatusRequest{Relayed: true}, status)
}

// fakeNode agrees with whatever the map says.
type fakeNode struct {
	info    view.NodeInfo
	session *control.Session
	witness *control.Witness
	stuck   atomic.Bool       // its copies stay half done
	network transport.Network // if it is not plain TCP

	mu     sync.Mutex
	latest *view.Map
}

func (c *cluster) addNode() *fakeNode {
	i := len(c.nodes) + 1
	n := &fakeNode{info: view.NodeInfo{Name: fmt.Sprint("n", i), Addr: c.addr(7000 + 4*i), Machine: fmt.Sprint("machine", i)}}
	c.nodes = append(c.nodes, n)
	c.startNode(n)
	return n
}

func (c *cluster) startNode(n *fakeNode) {
	name := n.info.Name
	c.check(os.MkdirAll(c.folder(name), 0o700))
	listener, err := net.Listen("tcp", view.PeerPort.At(n.info.Addr))
	c.check(err)
	n.witness, err = control.OpenWitness(c.folder(name))
	c.check(err)
	n.latest = nil
	var told uint64
	onMap := func(m *view.Map) error { // The session may not lean on onMap's own care.
		if m.Version < told {
			return fmt.Errorf("%s was given map %d after map %d", name, m.Version, told)
		}
		told = m.Version
		return n.onMap(m)
	}
	n.session = control.NewSession(control.SessionOptions{Managers: c.addrs(), Network: cmp.Or[transport.Network](n.network, transport.TCP{}),
		Logger: c.logger(name), Report: n.report, OnMap: onMap, Traffic: func() control.Traffic {
			return control.Traffic{Reads: 800, DiskReads: 20, Keys: 111, Disk: control.Disk{FreeBytes: 7e9, SizeBytes: 9e9},
				HotKeys: []control.HotKey{{Key: "<img src=x>", Rate: 1}}}
		}})
	c.spawn(name, func(ctx context.Context) error {
		var serving sync.WaitGroup
		defer serving.Wait()
		defer listener.Close()
		serving.Go(func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				context.AfterFunc(ctx, func() { conn.Close() })
				serving.Go(func() {
					if purpose, _ := transport.ReadGreeting(conn); purpose == transport.Arbiter { // It is never briefed, and so only stores notices.
						control.NewArbiter(view.Arbiter{Name: name}).Serve(conn, n.session)
					} else if purpose != transport.Views {
						n.witness.Serve(conn, name, n.session.TakesNote)
					} else if peer.ReadJSON(conn, new(any)) == nil {
						peer.ServeViews(conn, peer.NewViewNumbers(testSettings.Chains, func(id view.ChainID) view.Number { return n.view(id).Number }), n.view)
					}
				})
			}
		})
		return n.session.Run(ctx)
	})
}

func (n *fakeNode) onMap(m *view.Map) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.latest == nil || m.Version >= n.latest.Version { // V3
		n.latest = m
	}
	return nil
}

func (n *fakeNode) view(id view.ChainID) *view.View {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.latest == nil {
		return new(view.View)
	}
	return &n.latest.Chain(id).View
}

func (n *fakeNode) version() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.latest == nil {
		return 0
	}
	return n.latest.Version
}

func (n *fakeNode) report() view.NodeReport {
	n.mu.Lock()
	defer n.mu.Unlock()
	report := view.NodeReport{Node: n.info}
	if n.latest == nil {
		return report
	}
	report.Cluster = n.latest.Settings.Cluster
	for id, entry := range n.latest.Chains {
		a := entry.Assignment()
		r := view.Report{Chain: view.ChainID(id), Incarnation: 1, View: a.View.Number}
		if place := a.View.Index(n.info.Name, 1); place >= 0 {
			r.Opened, r.Writable = r.View, place == 0 && !a.View.Provisional
		} else if slices.ContainsFunc(a.Learners, func(l view.Learner) bool { return l.Node == n.info.Name }) {
			r.Level, r.Log = true, &view.Position{}
			if n.stuck.Load() {
				r.Level, r.Copy = false, &view.Progress{Done: 2.5e9, Total: 5e9}
			}
		} else {
			continue
		}
		report.Replicas = append(report.Replicas, r)
	}
	return report
}
