// Command audit checks Picket's promises from the outside. It records what clients send
// and get back while processes fail, and shares no checking code with the drills.
//
//	go run ./test/audit -seed 1 -duration 5m -rounds 3
//
// It has two parts, each on a cluster of its own. The first checks promises 1 to 5, for -duration. The second checks
// transfers, WATCH, expiry, the feed and erasing, for so many -rounds of its episodes. Either can be 0.
// The seed fixes the faults and each client's choices, but not their timing.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

const (
	nodes, chains, replicas = 7, 16, 5
	lease                   = time.Second
	patience                = 2 * time.Minute // catches a hang, and says nothing of speed
)

type audit struct {
	*cluster.Cluster
	*recorder
	board *fault.Board
	rand  *rand.Rand

	claims                   []claim
	failures                 []error
	damaged                  []process
	shortChains              int
	backupBegan, backupEnded time.Duration
}

var (
	earlierRelease = flag.String("from", "", "a folder with an earlier release's picket-lab; processes start with that, and keep changing releases")
	secure         = flag.Bool("tls", false, "use TLS on every port, and passwords")
	host           = flag.String("host", "", "the loopback address to use; by default a free one")
	feedSize       = flag.String("feed-size", "", "each node's --feed-size in the first part, which otherwise takes 10 GB of disk within minutes")
	firstPort      = flag.Int("port", 7000, "the first node's port; the audit uses up to 100 below it and 500 above")
)

func main() {
	seed := flag.Uint64("seed", 1, "chooses the faults and the commands")
	duration := flag.Duration("duration", 2*time.Minute, "how long to go on starting faults")
	pause := flag.Duration("pause", 10*time.Millisecond, "a client's mean pause between pipelines; the record stays in memory")
	rounds := flag.Int("rounds", 1, "how often the economy goes through its episodes")
	only := flag.String("only", "", "run only the episodes whose names contain this")
	flag.Parse()
	unwanted := func(e episode) bool {
		return !strings.Contains(e.name, *only) || e.name == resizing && *earlierRelease != ""
	}
	episodes, economyEpisodes = slices.DeleteFunc(episodes, unwanted), slices.DeleteFunc(economyEpisodes, unwanted)
	if len(episodes)+len(economyEpisodes) == 0 {
		must(fmt.Errorf("no episode's name contains %q", *only))
	}
	dir, err := os.MkdirTemp("", "picket-audit-")
	must(err)
	fmt.Printf("seed %d; data and logs are in %s, and stay if the audit fails\n", *seed, dir)

	go endOnSignal()
	build := exec.Command("go", "build", "-o", dir, "github.com/tallow-arcade/picket/cmd/...")
	build.Stderr = os.Stderr
	must(build.Run())
	var verdict sync.WaitGroup
	if *duration > 0 && len(episodes) > 0 {
		verdict.Go(auditStore(dir, *seed, *duration, *pause).conclude) // This takes a while, and nothing in it is timed.
	}
	if *rounds > 0 && len(economyEpisodes) > 0 {
		auditEconomy(dir, *seed, *rounds, *pause)
	}
	verdict.Wait()
	must(os.RemoveAll(dir))
}

func auditStore(dir string, seed uint64, duration, pause time.Duration) *audit {
	a := start(dir, "store", 0, seed, 0)
	ctx, stop := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	again := make(chan op, 256)
	for i := range 6 * nodes { // on each node, half direct and a third read-only
		t := &traffic{rand.New(rand.NewPCG(seed, uint64(i+1))), a.recorder, a.connect(a.Nodes()[i/6], i%2 == 0), i%3 == 0, again}
		clients.Go(func() { t.run(ctx, pause, t.batch) })
	}
	for i, p := range a.Nodes() {
		c := &collector{traffic: &traffic{rand.New(rand.NewPCG(seed, uint64(100+i))), a.recorder, a.connect(p, i%3 == 0), false, again}}
		clients.Go(func() { c.run(ctx, pause, c.batch) })
		h := hoarder{&traffic{rand.New(rand.NewPCG(seed, uint64(200+i))), a.recorder, a.connect(p, i%3 == 1), false, again}}
		clients.Go(func() { h.run(ctx, 3*pause, h.batch) })
		q := a.newQuitter(p, rand.New(rand.NewPCG(seed, uint64(300+i))))
		clients.Go(func() { q.run(ctx, 50*pause) })
	}
	for a.now() < duration {
		for _, i := range a.rand.Perm(len(episodes)) {
			if a.now() < duration {
				a.changeReleases()
				a.sleep(2 * time.Second)
				a.mend() // A member may have been removed meanwhile, for having been slow in the last episode.
				fmt.Printf("%9.1fs %s\n", a.now().Seconds(), episodes[i].name)
				episodes[i].run(a)
				a.mend()
			}
		}
	}
	stop()
	clients.Wait()
	return a
}

func (a *audit) conclude() {
	a.finish()
	a.KillAll()
	must(a.judge())
}

// start uses the binaries in dir, and ports at an offset from the first. A retention of 0 is the default.
func start(dir, name string, offset int, seed uint64, retention time.Duration) *audit {
	board, err := fault.NewBoard()
	must(err)
	c := startCluster(cluster.Config{
		Dir: filepath.Join(dir, name), Binary: filepath.Join(dir, "picket-lab"), Nodes: nodes,
		TLS: *secure, Host: *host, Port: *firstPort + offset,
		Settings: view.Settings{Chains: chains, Replicas: replicas, Lease: lease, RequestRetention: retention},
		Prepare: func(p process) {
			if p.Argv = append(p.Argv, "--faults", board.Addr()); *earlierRelease != "" {
				p.Argv[0] = earlierBinary()
			}
			if p.Role == cluster.Node { // A cache that is always full takes other paths than one with some room, or with room for pages.
				p.Argv = append(p.Argv, "--cache", []string{"2MiB", "16MiB", "256MiB"}[number(p.Name[1:])%3])
				if *feedSize != "" && name == "store" {
					p.Argv = append(p.Argv, "--feed-size", *feedSize)
				}
			}
		},
	})
	return &audit{Cluster: c, recorder: &recorder{began: time.Now()}, board: board, rand: rand.New(rand.NewPCG(seed, 0))}
}

// heal ends every fault.
func (a *audit) heal() {
	must(a.Crashed())
	for _, p := range a.Processes() {
		p.Resume()
	}
	a.board.Change(names(a.Processes()), func(_ string, faults *fault.Faults) { *faults = fault.Faults{} })
	must(a.StartAll())
}

// mend heals, and waits until the managers and the nodes themselves say that every chain is whole.
func (a *audit) mend() {
	a.heal()
	a.await(func(s *control.Status) bool {
		a.writeOffEmptied(s)
		return s.Leader != "" && s.Whole() && !slices.ContainsFunc(s.Managers, func(m control.ManagerStatus) bool { return !m.Up }) &&
			!slices.ContainsFunc(a.views(), func(v chainView) bool { return v.members < replicas })
	})
}

// writeOffEmptied is the operator's word on the disks that stopped chains wait for (C3). No episode brings such a disk back.
func (a *audit) writeOffEmptied(s *control.Status) {
	for _, c := range s.Chains {
		if strings.Contains(c.Problem, "empty folders") {
			ctx, cancel := patiently()
			defer cancel()
			fmt.Printf("%10s the disks of %v are declared lost: %v\n", "", c.WaitingFor, a.Admin().Lost(ctx, c.WaitingFor...))
			return
		}
	}
}

func (a *audit) await(done func(*control.Status) bool) *control.Status {
	ctx, cancel := patiently()
	defer cancel()
	status, err := a.Await(ctx, done)
	must(err)
	return status
}

func patiently() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), patience)
}

// picket runs an operator's command on a cluster.
func picket(c *cluster.Cluster, args ...string) error {
	args = append(args, "--managers", strings.Join(c.ManagerAddrs(), ","))
	if *secure {
		args = append(args, "--certs", c.Access().AdminCerts)
	}
	if out, err := exec.Command(picketBeside(c.Config().Binary), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("picket %s: %w\n%s", args[0], err, out)
	}
	return nil
}

// picketBeside returns the binary that ships, which alone has the operator's commands.
func picketBeside(binary string) string { return filepath.Join(filepath.Dir(binary), "picket") }
