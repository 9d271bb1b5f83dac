// Package manager is the process that issues views: Raft around the planner (M1),
// guarded against its own old disk (M3), with the admin API and the status page.
//
//	nodes ──reports──► control.Hub ──► observer ──► plan.Next ──► Raft
//	      ◄───maps──── control.Hub ◄────────────── machine ◄──────┘
//
// Every Raft message passes through a gate, which holds it until the note replicator has
// had others remember what this manager has seen.
package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/monitor"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Options describe one manager.
type Options struct {
	Name string
	Dir  string
	// Region is where it runs, if the cluster spans several.
	Region string
	// Listen is the host and first port to listen on.
	Listen string
	// Peers has every manager's address by name, this one's included.
	Peers   map[string]string
	Network transport.Network
	Logger  *slog.Logger
	// Crash, if set, ends the process when the folder turns out to be damaged while the manager runs.
	Crash func(error)

	beforeWrite func()                // lets tests hang the disk
	isFull      func(dir string) bool // and fill it
}

// manager ties the parts together. Only Run makes one.
type manager struct {
	Options
	roster         *roster
	client         *control.Client // for calls to other managers
	folder         *folder
	machine        *machine
	noteReplicator *noteReplicator
	hub            *control.Hub
	observer       *observer
	majority       *majority
	reported       wait.Signal // the planner has news
	committed      wait.Signal // the state has changed
	failed         chan error  // the manager cannot go on

	writes   writesUnderWay
	timers   timers
	diskFull atomic.Bool

	// raft is nil until the floor is known.
	raft atomic.Pointer[raft.Raft]
	// deciding is held from reading the state to committing a change to it.
	deciding sync.Mutex
	// introducing keeps an older list of moves from overtaking a newer one.
	introducing sync.Mutex

	mapping sync.Mutex // guards mapper
	mapper  plan.Mapper

	lastTop lastTop
}

// Run runs a manager until ctx ends, and then returns nil.
func Run(ctx context.Context, options Options) error {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.isFull == nil {
		options.isFull = isFull
	}
	roster, err := newRoster(options.Name, options.Peers)
	if err != nil {
		return err
	}
	folder, err := openFolder(options.Dir, roster, options.Logger)
	if err != nil {
		return err
	}
	defer folder.close()
	if options.Crash != nil {
		folder.log.onBadPage = func(err error) { options.Crash(folder.damaged(err)) }
	}
	var listeners [view.ManagerAdminPort + 1]net.Listener
	for port, access := range [len(listeners)]transport.Access{
		view.ControlPort: transport.Admins, view.RaftPort: transport.ServersOnly, view.ManagerAdminPort: transport.Anyone,
	} {
		if listeners[port], err = transport.ListenFor(access, options.Network, view.Port(port).At(options.Listen)); err != nil {
			return err
		}
		defer listeners[port].Close()
	}

	m := &manager{Options: options, roster: roster, folder: folder, reported: wait.NewSignal(), committed: wait.NewSignal(),
		failed: make(chan error, 1)}
	m.writes.before = options.beforeWrite
	m.client = control.NewClient(nil, options.Network)
	defer m.client.Close()
	m.majority = newMajority(len(options.Peers))
	m.hub = control.NewHub(control.HubOptions{OnReport: m.reported.Wake, Confirm: m.majority.confirm, Region: options.Region,
		Peers: slices.Sorted(maps.Values(options.Peers))})
	if m.noteReplicator, err = newNoteReplicator(m); err != nil {
		return err
	}
	m.machine = newMachine(m.applied)
	m.observer = newObserver(m.hub, m.machine)
	if err := folder.replay(m.machine); err != nil {
		return err
	}
	m.checkSite()
	m.followMoves(m.machine.state())
	m.hub.Belong(m.cluster())
	nodes := map[string]view.NodeInfo{}
	for name, node := range m.machine.state().Plan.Nodes {
		nodes[name] = node.NodeInfo
	}
	if m.machine.state().Plan.Initialized() { // Until then no node has had a key.
		m.hub.Recall(nodes)
	}
	return m.run(ctx, listeners[:])
}

func (m *manager) run(ctx context.Context, listeners []net.Listener) (err error) {
	ctx, quit := context.WithCancel(ctx)
	defer quit()
	var refusal error
	defer func() {
		if control.CodeOf(refusal) == control.WrongVersion {
			err = refusal
		} else if refusal != nil {
			err = fmt.Errorf("%s: %w; correct --peers or --dir, or start with an empty folder", m.Dir, refusal)
		}
	}()
	// The parts outlive ctx by the moment that it takes to hand the lead over.
	alive, stop := context.WithCancel(context.WithoutCancel(ctx))
	var parts sync.WaitGroup
	defer parts.Wait()
	defer stop()
	parts.Go(func() {
		monitor.Serve(alive, listeners[view.ControlPort], monitor.ControlConnections, m.controlAPI(), m.Logger)
	})
	parts.Go(func() {
		monitor.Serve(alive, listeners[view.ManagerAdminPort], monitor.AdminConnections, m.adminSite(), m.Logger)
	})
	go m.watchSpace(alive)
	parts.Go(func() { m.noteReplicator.run(alive) })
	parts.Go(func() { refusal = m.noteReplicator.awaitRefusal(alive); quit() })

	floor, err := m.noteReplicator.readFloor(ctx)
	if err != nil {
		return nil // ctx has ended.
	}
	m.Logger.Info("a quorum has told this manager its floor", "term", floor.Term, "log", floor.Log)
	if err := m.keepSite(); err != nil {
		return err
	}
	m.hub.Doubt()
	if m.folder.uprooted.Load() != nil {
		parts.Go(func() { m.settle(alive) })
	}
	r, err := m.startRaft(alive, listeners[view.RaftPort], floor)
	if err != nil {
		return err
	}
	m.applied(m.machine.state())
	parts.Go(func() {
		// What takes the log to its floor may change no state: a snapshot that is applied already, or an empty entry.
		if m.noteReplicator.awaitFloor(alive) == nil {
			m.publish(m.machine.state())
		}
	})
	parts.Go(func() { m.majority.run(alive, func() { r.VerifyLeader() }) })
	parts.Go(func() { m.followLeadership(alive, r) })
	parts.Go(func() { m.timers.watchLeader(alive) })
	parts.Go(func() { m.followStances(alive) })

	select {
	case <-ctx.Done():
	case err = <-m.failed:
	}
	if r.State() == raft.Leader && len(m.Peers) > 1 {
		handover, cancel := context.WithTimeout(alive, raftTimer)
		await(handover, r.LeadershipTransfer()) // If it fails, the others hold an election.
		cancel()
	}
	stop()
	return cmp.Or(err, r.Shutdown().Error())
}

func (m *manager) startRaft(ctx context.Context, listener net.Listener, floor notes.Note) (*raft.Raft, error) {
	config := raft.DefaultConfig()
	config.LocalID = raft.ServerID(m.Name)
	config.Logger = raftLogger(m.Logger)
	config.HeartbeatTimeout = raftTimer
	config.ElectionTimeout = raftTimer
	config.LeaderLeaseTimeout = raftTimer
	// Only followers' copies of the map wait for this, and each round wakes all three managers.
	config.CommitTimeout = 200 * time.Millisecond
	if m.Region != "" {
		// A leader steps down after raftTimer without an answer, which one lost packet between regions outlasts.
		// These rounds take another connection than heartbeats do, so as frequent ones cover for that.
		config.CommitTimeout = raftTimer / 10
	}
	// Part of a batch could cut a follower's log back below its floor (M3), so
	// batches are as long as the library allows, and the log is kept shorter.
	config.MaxAppendEntries = 1024
	config.SnapshotInterval = 5 * time.Second
	config.SnapshotThreshold = 256
	config.TrailingLogs = 256
	config.NoSnapshotRestoreOnStart = true // folder.replay has restored it.

	store := notedStore{m.folder.log, m.noteReplicator, &m.timers, &m.writes}
	gate := newGate(ctx, m, listener, floor, config.Logger)
	// Every manager writes the same first entry, so an empty disk can do no harm by it.
	err := raft.BootstrapCluster(config, store, store, m.folder.snapshots, gate, m.roster.configuration())
	if errors.Is(err, raft.ErrCantBootstrap) {
		err = nil
	}
	if err == nil {
		err = store.resume(floor, m.folder.snapshots)
	}
	var r *raft.Raft
	if err == nil {
		r, err = raft.NewRaft(config, m.machine, store, store, m.folder.snapshots, gate)
	}
	if err != nil {
		gate.Close()
		return nil, fmt.Errorf("starting Raft in %s: %w", m.Dir, err)
	}
	store.timers.govern(r)
	m.raft.Store(r)
	return r, nil
}

// applied passes a newly committed state on to the parts that follow it.
func (m *manager) applied(s *state) {
	defer m.writes.begin()()
	if err := m.folder.requireFormat(s.Plan.Settings.RequiredFormat); err != nil {
		select {
		case m.failed <- err:
		default:
		}
		return
	}
	m.followMoves(s)
	m.timers.measured(m.timing())
	if m.raft.Load() == nil {
		return
	}
	m.folder.markApplied(s.Applied)
	m.committed.Wake()
	m.noteReplicator.appoint(s.Group, s.Witnesses)
	m.publish(s)
}

// publish hands out the map, unless this manager may once have known a later one (M3).
// Nor does it hand out one of a format that nodes would stop at, which the leader is about to raise (U4).
// An uprooted one doubts the addresses of its first map, so that must not be one from the start of the log (I8).
func (m *manager) publish(s *state) {
	if uprooted := m.folder.uprooted.Load(); uprooted != nil && s.Applied.Index < uprooted.Applied {
		return
	}
	if m.noteReplicator.atFloor() && s.Plan.Initialized() && !s.Plan.Outdated() {
		m.mapping.Lock()
		defer m.mapping.Unlock()
		m.hub.Publish(m.mapper.Map(s.Plan))
	}
}

// locate finds a node by its name. Its own word comes first, since it may have moved while no manager led.
func (m *manager) locate(node string) (addr string) {
	return cmp.Or(m.hub.Locate(node), m.machine.state().Plan.Nodes[node].Addr)
}

// await is future.Error, but gives up with ctx: the library never answers some
// futures once it has shut down.
func await(ctx context.Context, future raft.Future) error {
	result := make(chan error, 1)
	go func() { result <- future.Error() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
