package drill

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// patience bounds every wait. It catches a hang, and says nothing of speed.
const patience = 2 * time.Minute

// run is one performance of a drill. Its methods are the words that scripts are
// written in, and belong to the script's goroutine.
type run struct {
	ctx      context.Context
	options  Options
	settings view.Settings
	random   *rand.Rand

	cluster *cluster.Cluster
	board   *fault.Board
	probe   *history.Probe
	store   *wire.Store
	// players has the run's own, and then any that the script has loaded and driven.
	players []*workload.Workload
	// sample has the chains with probes, if not all have them. See narrow.
	sample   view.Layout
	narrowed bool

	stopTraffic func()
	stopNoise   func()
	cleanups    []func()

	timeline  *timeline
	findings  history.Findings
	announced map[*history.Finding]bool
	figures   []Figure
}

func newRun(ctx context.Context, options Options) *run {
	return &run{ctx: ctx, options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), timeline: newTimeline(),
		stopNoise: func() {}, announced: map[*history.Finding]bool{}}
}

// open starts the cluster and its traffic.
func (r *run) open(d Drill) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	if r.board, err = fault.NewBoard(); err != nil {
		return err
	}
	r.onClose(r.board.Close)
	r.cluster, err = cluster.Start(ctx, cluster.Config{
		Dir: r.options.Dir, Binary: r.options.Binary, Nodes: cmp.Or(d.nodes, defaultNodes), Settings: r.options.Settings,
		Cache: fmt.Sprint(cacheMiB, "MiB"), Geography: d.geography,
		Prepare: func(p *cluster.Process) {
			p.Argv = append(p.Argv, "--faults", r.board.Addr())
			if d.prepare != nil {
				d.prepare(p)
			}
			if d.threads != nil {
				p.Env = append(p.Env, fmt.Sprint("GOMAXPROCS=", d.threads(r.options.LoadOf)))
			}
		},
	})
	if err != nil {
		return err
	}
	r.onClose(func() { r.cluster.KillAll(); r.cluster.Close() })
	r.settings = r.cluster.Config().Settings
	if err := r.watchCores(); err != nil {
		return err
	}
	if err := r.cluster.WaitWhole(ctx); err != nil {
		return err
	}

	if r.store, err = wire.Dial(ctx, wire.Options{Addrs: r.cluster.NodeAddrs()}); err != nil {
		return err
	}
	r.onClose(func() { r.store.Close() })
	config := r.workloadConfig()
	config.OnError = r.timeline.addFailure
	config.OnInterval = r.timeline.addInterval
	players, err := workload.Load(ctx, r.store, config)
	if err != nil {
		return err
	}
	r.players = append(r.players, players)
	var leeway time.Duration
	if d.wrongClock {
		leeway = r.leases(2)
	}
	r.probe, err = history.Start(r.ctx, history.Config{
		Seeds: r.cluster.NodeAddrs(), Network: transport.TCP{}, Run: "drill", Pace: r.probePace(), Leeway: leeway, Follows: d.follows, SharesIDs: true,
	})
	if err != nil {
		return err
	}
	r.onClose(r.probe.Close)

	r.timeline.start = history.Now()
	r.stopTraffic = r.background(func(ctx context.Context) { players.Drive(ctx) })
	r.background(r.watchManagers)
	if r.options.Noise != 0 {
		r.stopNoise = r.background(r.makeNoise)
	}
	r.note("%d chains on %d nodes carry %.0f operations a second", r.settings.Chains, len(r.nodes()), r.options.Rate)
	return nil
}

func (r *run) workloadConfig() workload.Config {
	config := workload.DefaultConfig()
	config.Seed, config.Players = r.options.Seed, min(8*r.settings.Chains, 800)
	config.Rate, config.Duration, config.Interval = r.options.Rate, 0, tick
	return config
}

// probePace gives the probes one write for every four operations of the store's,
// within bounds that keep each chain watched and a small machine from drowning.
func (r *run) probePace() time.Duration {
	chains := time.Duration(r.settings.Chains)
	pace := chains * time.Second / time.Duration(min(max(r.options.Rate/4, 1), 800))
	return min(max(pace, 200*time.Millisecond), max(time.Second, chains*5*time.Millisecond))
}

// background runs a task until the function that it returns is called, or the run ends.
func (r *run) background(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() { cancel(); running.Wait() }
	r.onClose(stop)
	return stop
}

func (r *run) onClose(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

func (r *run) close() {
	for i := len(r.cleanups) - 1; i >= 0; i-- {
		r.cleanups[i]()
	}
}

// perform runs a script on a goroutine of its own, which must may end, as in a test.
func (r *run) perform(script func(*run)) {
	var running sync.WaitGroup
	running.Go(func() { script(r) })
	running.Wait()
}

// must ends the script on an error, and fails the drill.
func (r *run) must(err error) {
	if err != nil {
		r.note("giving up: %v", err)
		r.claim(history.Tested, "the drill ran to its end").Case(false, "%v", err)
		runtime.Goexit()
	}
}

// claim returns the finding that a script adds its cases to. One that gets none fails.
func (r *run) claim(promise history.Promise, claim string, args ...any) *history.Finding {
	return r.findings.Claim(promise, fmt.Sprintf(claim, args...))
}

func (r *run) figure(name, value string, args ...any) {
	r.figures = append(r.figures, Figure{name, fmt.Sprintf(value, args...)})
}
