// Package node runs one process's replicas over its disk and its links. It is
// wiring: package chain decides, and this package carries the decisions out.
package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/monitor"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/node/courier"
	"github.com/tallow-arcade/picket/internal/node/operator"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/duty"
	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
	"github.com/tallow-arcade/picket/internal/server"
	"github.com/tallow-arcade/picket/internal/server/auth"
	"github.com/tallow-arcade/picket/internal/server/eventloop"
	"github.com/tallow-arcade/picket/internal/server/wake"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/store/feed"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Options configure a node.
type Options struct {
	Info     view.NodeInfo
	Listen   string // the first of its ports
	Managers []string
	Dir      string

	CacheBytes         int64
	Feed               feed.Limits
	CopyBytesPerSecond int64
	// ScrubEvery is how often each chain's replicas are compared, or 0 for never.
	ScrubEvery  time.Duration
	WriteWindow int // see server.Options
	// Round is how often a busy node syncs its log and flushes its links, or 0 for as soon as it can.
	Round time.Duration

	Network transport.Network // to other nodes and the managers
	FS      vfs.FS            // nil for the real one
	// Deaf, if set, picks messages from other nodes to be lost. It is for drills.
	Deaf func(from string, chain view.ChainID) bool
	// ClockSkew, if set, is added to the time of day. It is for drills too.
	ClockSkew func() time.Duration
	Logger    *slog.Logger
	// ClientTLS and Users, if set, guard the client ports.
	ClientTLS *tls.Config
	Users     *auth.Users
	// Leave asks the node to leave its chains and then stop.
	Leave <-chan struct{}
	// Crash ends the process when the disk fails, and must not return.
	Crash func(error)
	// OnWill, if set, is told whenever a watcher would need another will (L13). It must not block.
	OnWill func(peer.Will)
}

type node struct {
	Options
	started chain.Time
	ended   []view.Incarnation            // see view.NodeReport
	will    peer.Will                     // the last that OnWill was given
	tenures map[view.ChainID]storedTenure // as they were on the disk at the start
	// ctx ends when the node stops, and workers must end before its store closes.
	ctx     context.Context
	workers sync.WaitGroup

	store   *store.Store
	rounds  *rounds
	synced  []upcoming // by the last sync; only the log's goroutine uses it
	loop    *eventloop.Loop
	flusher *eventloop.Task // flushes the links, after the tasks that are ready
	witness *control.Witness
	arbiter *control.Arbiter
	session *control.Session
	server  *server.Server
	wakes   *wake.Board // the server's
	courier *courier.Courier
	cluster atomic.Pointer[cluster]

	changed                 wait.Signal  // a replica wants a tick soon
	pairNews                wait.Signal  // some want one at once
	tickBegan               atomic.Int64 // when the ticker turned to the replica that it is in, or 0
	movesChanged            wait.Signal  // a mover may have work
	movesIn, movesOut       *pacer.Leisure
	walks                   pacer.Turns
	majorityQuestions       chan majorityQuestion
	nearby                  nearbyQuestions
	loss                    lossWatch
	reads                   readWatch
	asks                    arbiterAsks
	copiesIn, copiesOut     copies
	backups                 *pacer.Stream
	lookups                 lookups
	learners                chain.Learners
	clock                   timeofday.Clock
	pairs                   *chain.Pairs
	echoes                  *echoes
	scrubs                  scrubs
	expiryPacer             duty.Pacer
	recountPacer            duty.Pacer
	operators               atomic.Int32
	slowDisk, leaving, busy atomic.Bool
	servesNothing           atomic.Bool
	restored                atomic.Bool  // see view.NodeReport
	beganEmpty              bool         // likewise
	logsCurrent             atomic.Bool  // as of the last report, none may be old
	probedAt                atomic.Int64 // when the probe of the disk began, while it is under way
	loaded                  atomic.Bool  // its small keys
	busyUntil               atomic.Int64 // a chain.Time
	keys                    atomic.Int64 // see measureUsage
	usage                   atomic.Pointer[view.Usage]
	yield                   pacer.Yield
	archivedAt              atomic.Int64 // in seconds since 1970
	lastBackup              lastBackup
	blind                   atomic.Int64 // see measureUsage
	stalls                  atomic.Uint64
	scannedAt               atomic.Pointer[time.Time]
}

// Run runs a node until ctx ends, or until it has left as Options.Leave asked.
func Run(ctx context.Context, options Options) error {
	n := &node{
		Options:           options,
		scrubs:            scrubs{failed: map[view.ChainID]operator.Comparison{}},
		changed:           wait.NewSignal(),
		pairNews:          wait.NewSignal(),
		movesChanged:      wait.NewSignal(),
		majorityQuestions: make(chan majorityQuestion, maxMajorityQuestions),
		nearby:            nearbyQuestions{news: wait.NewSignal()},
		lookups:           lookups{semaphore: make(chan struct{}, maxLookups)},
	}
	n.pairs = chain.NewPairs(pairHost{n}, &n.clock, newIncarnation())
	n.echoes = newEchoes(n)
	n.startRounds()
	defer n.loop.Close()
	clients, err := n.listenForClients()
	if err != nil {
		return err
	}
	clients.close() // That was only to stop at once if a port is taken.
	peers, err := transport.ListenFor(transport.Admins, n.Network, view.PeerPort.At(n.Listen))
	if err != nil {
		return err
	}
	defer peers.Close()

	admin, err := transport.ListenFor(transport.Anyone, n.Network, view.NodeAdminPort.At(n.Listen))
	if err != nil {
		return err
	}
	defer admin.Close()

	if err = n.openStore(); err != nil {
		return err
	}
	defer n.store.Close()
	defer n.rounds.stop()
	if clients, err = n.listenForClients(); err != nil {
		return err
	}
	defer clients.close()
	n.copiesIn, n.copiesOut, n.backups = n.newCopies(), n.newCopies(), n.newCopyStream()
	n.movesIn, n.movesOut = n.newLeisure(quietMoveShare), n.newLeisure(quietMoveShare)
	// Only now, holding the folder's lock, is it certain that the last process has ended (L3).
	n.started = now()
	n.readTimeOfDay()
	n.arbiter = control.NewArbiter(view.Arbiter{Name: n.Info.Name})
	n.arbiter.Newest = n.newestView
	if cluster, _ := n.store.Identity(); cluster != "" {
		if err := n.store.Claim(cluster, n.Info.Name); err != nil {
			return err
		}
	} else if len(n.store.Chains()) > 0 {
		return store.Unlabelled(n.Dir)
	} else {
		n.beganEmpty = true
	}
	if n.witness, err = control.OpenWitness(n.Dir); err != nil {
		return err
	}
	n.lastBackup.load(n.Dir)
	home, homeOwed := n.findHome()
	n.ended = n.recallEnded()
	n.tenures = storedTenures(n.store)
	n.session = control.NewSession(control.SessionOptions{
		Managers: n.Managers, Network: n.Network, Logger: n.Logger, Report: n.report, OnMap: n.onMap,
		OnNearby: n.nearby.answer, Dir: n.Dir, Traffic: n.trafficMeter(),
	})
	n.courier = courier.NewCourier(n.Info.Name, n, n.Logger)
	n.flusher = n.loop.NewTask()
	n.flusher.Start(n.flush)
	n.server = server.New(server.Options{Name: n.Info.Name, Zone: n.Info.Zone, Backend: n, Logger: n.Logger, TLS: n.ClientTLS, Users: n.Users,
		IsNew: len(n.store.Chains()) == 0, Unserved: n.unserved, Led: n.session.HasLeader,
		LatePeer: func(within time.Duration) string { return n.LatePeer(now() - within) },
		Store:    n.store, Loop: n.loop, WriteWindow: n.WriteWindow, DialWakes: n.dialWakes})
	n.wakes = n.server.Wakes

	var stop context.CancelFunc
	n.ctx, stop = context.WithCancel(context.WithoutCancel(ctx))
	n.asks.client = control.NewArbiterClient(n.ctx, n.Network)
	failed := make(chan error, 3)
	n.background(func() { failed <- n.session.Run(n.ctx) })
	n.background(func() { failed <- n.server.Serve(clients[view.HeadPort], view.HeadPort) })
	n.background(func() { failed <- n.server.Serve(clients[view.ReplicaPort], view.ReplicaPort) })
	n.background(func() { n.acceptPeers(peers) })
	n.background(func() { n.confirmMajorities(n.ctx) })
	n.background(func() { n.confirmNearby(n.ctx) })
	n.background(func() { n.tick(n.ctx) })
	n.background(func() { n.arbiter.AwaitBriefing(n.ctx, n.Network, n.session.Whereabouts) })
	n.background(n.asks.client.Wait)
	n.background(func() { n.gossip(n.ctx) })
	n.background(func() { n.courier.Run(n.ctx) })
	n.background(func() { n.probeDisk(n.ctx) })
	n.background(func() { cutAtDeadDisk(n.ctx, n.diskStall, n.server.Cut) })
	n.background(func() { n.runMovers(n.ctx) })
	n.background(func() { n.settleHome(home, homeOwed) })
	n.background(n.echoes.run)
	n.background(n.warm)
	n.background(n.watchService)
	n.background(n.measureUsage)
	n.background(n.yieldToClients)
	n.background(func() {
		connections := min(monitor.AdminConnections, footprint.OpenFiles().Strangers)
		monitor.Serve(n.ctx, admin, connections, monitor.Handler(n.ready, n.measure), n.Logger)
	})
	n.Logger.Info("started", "listen", n.Listen, "dir", n.Dir)

	select {
	case err = <-failed:
	case <-ctx.Done():
	case <-n.Leave:
		n.leave(ctx)
	}
	finish, cancel := context.WithTimeout(ctx, n.Map().Timing().Transfer(finishTimeout))
	defer cancel()
	n.server.Shutdown(finish)
	last := n.incarnations()
	stop()
	peers.Close()
	n.workers.Wait()
	n.bidFarewell(last)
	return err
}

func (n *node) background(work func()) { n.workers.Go(work) }

func (n *node) report() view.NodeReport {
	report := view.NodeReport{Node: n.Info, Process: uint64(n.started), Stalls: n.stalls.Load(), Leaving: n.leaving.Load(), Busy: n.busy.Load()}
	report.Loading = !n.loaded.Load()
	report.Scanning, report.Ended = n.scanning(), n.ended
	report.Restored, report.BeganEmpty = n.restored.Load(), n.beganEmpty
	report.Cluster, _ = n.store.Identity()
	report.Formats = format.Known.From(n.store.Format())
	if n.cluster.Load() == nil {
		n.reportStored(&report, n.store.Chains())
		return report
	}
	n.reportStored(&report, n.cluster.Load().unstarted())
	at := now()
	report.Undecided = n.scrubs.undecided()
	n.reportLosses(&report, at)
	n.reviseWill()
	for r := range n.replicas() {
		floor := r.disk.Scar().Floor
		r.step(func(logic *chain.Replica) {
			report.Replicas = append(report.Replicas, r.withMoves(logic.Report(at)).WithFloor(floor))
			if m := n.Map(); n.Info.Region != "" {
				for mate, trip := range logic.RoundTrips() {
					report.NoteRoundTrip(m.Nodes[mate].Region, trip)
				}
			}
		})
	}
	for _, r := range report.Replicas {
		if mayBeOld(r) { // It has its copy, and may have yet to apply the end of its log.
			n.reportTenure(&report, r.Chain, r.Tenure)
		}
	}
	n.logsCurrent.Store(len(report.Stored) == 0 && !slices.ContainsFunc(report.Replicas, mayBeOld))
	report.CopyTime, report.DiskStall = n.copyTime(), n.diskStall()
	report.StallsInReads = report.DiskStall > 0 && n.writeStall() == 0
	report.Room = n.room()
	return report
}

// reportStored tells of the logs that no replica speaks for.
func (n *node) reportStored(report *view.NodeReport, chains []view.ChainID) {
	report.Stored, report.Tips, report.Sure = chains, map[view.ChainID]view.Position{}, map[view.ChainID]view.Position{}
	for _, id := range chains {
		n.reportTenure(report, id, nil)
		disk := n.store.Chain(id)
		if report.Tips[id] = disk.Tip(); disk.Lacking() {
			report.Damaged, report.Sure[id] = append(report.Damaged, id), disk.Sure()
		}
	}
}
