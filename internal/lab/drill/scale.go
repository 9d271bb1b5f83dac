package drill

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Scale measures what a large cluster costs at rest, and how soon it gets over its faults. It holds
// the cluster to the promises, and only prints the times: docs/run/scaling.md has their targets.
type Scale struct {
	Nodes    int
	HalfTold int      // chains, at the moment
	Faults   []string // keys of scaleFaults
	MemoryGB int      // the most that the cluster may take
}

const (
	scaleZones = 3
	// nodeThreads keeps a thousand nodes within the kernel's usual limit of 32,768 threads.
	nodeThreads = 2
	restSpan    = 10 * time.Second
)

// Run returns what it has found, even if it was cut short.
func (s Scale) Run(parent context.Context, options Options) (*Result, error) {
	ctx, giveUp := context.WithCancelCause(parent)
	defer giveUp(nil)
	r := newRun(ctx, options)
	defer r.close()
	r.timeline.start = history.Now()
	spare := availableGB()
	takenGB := func() float64 { return spare - availableGB() }
	r.perform(func(r *run) {
		r.background(func(ctx context.Context) { s.guardMemory(ctx, takenGB, giveUp) })
		s.launch(r)
		r.must(r.cluster.Init(ctx))
		r.note("every node has reported, and the cluster is created")
		r.awaitWhole()
		r.figure("From the first process until every chain is whole", "%v", history.Now().Sub(r.timeline.start).Round(100*time.Millisecond))
		r.settle()
		r.measureRest()
		r.figure("The fall in the machine's spare memory", "%.1f GB", takenGB())
		r.measureAnswers("At rest")
		s.causeFaults(r)
		r.figure("The sum of each process's most memory", "%.1f GB", r.everyone().sumGB("VmHWM")-r.everyone().sumGB("RssFile"))
		for _, p := range r.everyone() {
			r.checkAlive(p)
			r.checkLog(p)
		}
	})
	return &Result{Options: options, Findings: r.findings, Figures: r.figures}, context.Cause(ctx)
}

func (s Scale) launch(r *run) {
	var managers []string
	var err error
	r.board, err = fault.NewBoard()
	r.must(err)
	r.onClose(r.board.Close)
	r.cluster, err = cluster.Launch(cluster.Config{
		Dir: r.options.Dir, Binary: r.options.Binary, Nodes: s.Nodes, Zones: scaleZones, Settings: r.options.Settings, Cache: fmt.Sprint(cacheMiB, "MiB"),
		Prepare: func(p *cluster.Process) {
			p.Argv = append(p.Argv, "--faults", r.board.Addr())
			if p.Role == cluster.Manager { // They are prepared first.
				managers = append(managers, p.Addr)
				return
			}
			// Managers have machines of their own in production. Here each would get a thousandth of a busy one.
			p.Argv = slices.Concat([]string{"nice"}, p.Argv, []string{"--breakable", strings.Join(managers, ",")})
			p.Env = append(p.Env, fmt.Sprint("GOMAXPROCS=", nodeThreads), "GOMEMLIMIT=1GiB") // The limit spares it huge pages.
		},
	})
	r.must(err)
	r.onClose(func() { r.cluster.KillAll(); r.cluster.Close() })
	r.settings = r.cluster.Config().Settings
	r.note("every process has started; the managers are at %s", strings.Join(r.cluster.ManagerAddrs(), ","))
}

func (s Scale) guardMemory(ctx context.Context, takenGB func() float64, giveUp func(error)) {
	for wait.Sleep(ctx, time.Second/2) {
		if taken := takenGB(); taken > float64(s.MemoryGB) {
			giveUp(fmt.Errorf("the cluster took %.0f GB, which is over --memory-gb", taken))
		}
	}
}

// availableGB returns the machine's spare memory. Its fall takes in the kernel's part, and files that are kept in memory.
func availableGB() float64 {
	info, _ := os.ReadFile("/proc/meminfo")
	_, line, _ := strings.Cut(string(info), "MemAvailable:")
	var kiB float64
	fmt.Sscan(line, &kiB)
	return kiB * 1024 / 1e9
}

// sumGB adds up a field of memoryMiB over the processes that run.
func (g group) sumGB(field string) (sum float64) {
	for _, p := range g {
		if mib, err := memoryMiB(p, field); err == nil {
			sum += (float64(mib) + 0.5) * (1 << 20) / 1e9 // It has rounded down.
		}
	}
	return sum
}

// cpuSeconds returns what each process has used.
func (r *run) cpuSeconds(g group) []float64 {
	const ticksPerSecond, userField = 100, 11 // counted from the end of the name
	used := make([]float64, len(g))
	for i, p := range g {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID()))
		r.must(err)
		_, fields, _ := strings.Cut(string(stat), ") ")
		var user, system float64
		_, err = fmt.Sscan(strings.Join(strings.Fields(fields)[userField:], " "), &user, &system)
		r.must(err)
		used[i] = (user + system) / ticksPerSecond
	}
	return used
}

func (r *run) measureRest() {
	before, began := r.cpuSeconds(r.everyone()), time.Now()
	r.wait(restSpan)
	cores := r.cpuSeconds(r.everyone())
	for i := range cores {
		cores[i] = (cores[i] - before[i]) / time.Since(began).Seconds()
	}
	managers, nodes := cores[:len(r.managers())], cores[len(r.managers()):]
	slices.Sort(nodes)
	r.figure("An idle node's share of a core", "%.2f%% at the median, and %.2f%% at most", 100*nodes[len(nodes)/2], 100*nodes[len(nodes)-1])
	r.figure("Each idle manager's cores", "%.2f", managers)
	r.figure("Memory at rest, without the files", "%.1f GB for the nodes, and %.1f GB for the managers", r.nodes().sumGB("RssAnon"), r.managers().sumGB("RssAnon"))
	r.note("the cluster has rested for %v", restSpan)
}

// measureAnswers times what people and clients ask about the whole cluster.
func (r *run) measureAnswers(when string) {
	timed := func(what string, ask func() string) {
		began := time.Now()
		size := ask()
		r.figure(when+", "+what, "%v for %s", time.Since(began).Round(time.Millisecond), size)
	}
	timed("the status", func() string { return fmt.Sprint(len(r.status().Chains), " chains") })
	follower := r.managers().without(r.leader())[0]
	timed("a follower's status page", func() string {
		response, err := http.Get("http://" + view.ManagerAdminPort.At(follower.Addr) + "/status.json?around=0")
		r.must(err)
		defer response.Body.Close()
		size, err := io.Copy(io.Discard, response.Body)
		r.must(err)
		return fmt.Sprint(size/1000, " KB, with ", response.Status)
	})
	l, err := dialLine(r.nodes()[slices.IndexFunc(r.nodes(), (*cluster.Process).Running)])
	r.must(err)
	defer l.Close()
	timed("CLUSTER SLOTS", func() string {
		reply, err := l.ask(encode("CLUSTER", "SLOTS"))
		r.must(err)
		return fmt.Sprint(len(reply)/1000, " KB")
	})
}
