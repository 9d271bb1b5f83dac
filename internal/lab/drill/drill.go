// Package drill breaks a cluster of real processes while it carries the store
// workload, and gives a verdict on each of the store's promises.
//
// A drill is a short script over a run. The run starts the cluster and the
// traffic before the script, and afterwards mends every fault, waits for the
// repair, and checks the record of every client. The script adds the claims
// that only its faults can test. docs/design/drills.md lists them.
//
// Scripts are written in the words of processes.go, links.go, disks.go and mend.go,
// which cause and end faults, and of await.go and expect.go, which watch what follows.
package drill

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/lab/wan"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Drill is one way to break a cluster.
type Drill struct {
	Name, Summary string

	// The cluster that it needs. Zero takes the default.
	nodes, chains int
	rate          float64
	geography     wan.Geography
	prepare       func(*cluster.Process)
	threads       func(loadOf int) int // gives every process its GOMAXPROCS
	follows       bool                 // see history.Config
	// wrongClock lets deadlines come early, by as much as E1 does.
	wrongClock bool

	script func(*run)
}

const (
	defaultNodes  = 7
	defaultChains = 64
	cacheMiB      = 64
)

// All returns every drill.
func All() []Drill {
	return []Drill{moment, kill, crash, pause, partition, survivor, takeover, nodeDisk, managerDisk, blackout, fullDisk, flippedBits, rot, stalledDisk, lateNode, alike, slow, stutter, lossy, cutLink, clock, overload, greedy, hotKey, sellOut, catchUp, repair, feed, grow, regions, chaos}
}

// Find returns the drill of that name.
func Find(name string) (Drill, error) {
	all := All()
	i := slices.IndexFunc(all, func(d Drill) bool { return d.Name == name })
	if i < 0 {
		return Drill{}, fmt.Errorf("there is no drill named %q; `picket-lab drill list` names them", name)
	}
	return all[i], nil
}

// Options adjust a drill. Only Dir is required.
type Options struct {
	// Seed chooses the victims and the store's traffic. Real processes do not
	// replay, so the same seed gives the same faults but another history.
	Seed uint64
	// Noise, unless it is zero, is the seed of stalls that are added to the drill's own faults. See noise.go.
	Noise uint64
	// Dir is an empty folder for the cluster's data and logs.
	Dir string
	// Binary is the picket-lab executable; by default this very program.
	Binary string
	// Settings are the cluster's. A zero field takes its default.
	Settings view.Settings
	// LoadOf is the number of cores that the load suits; by default those that this process may use.
	// It gives the default rate, and the threads of hot-key's nodes.
	LoadOf int
	// Rate is the store workload's operations a second; by default the drill's own, or else by LoadOf.
	Rate float64
	// For is how long a drill goes on if it has no natural end.
	For time.Duration
	// Size scales the data and the load of hot-key and catch-up; by default 1, the real size.
	Size float64
	// Aims holds the cluster to our own time limits, which are tighter than the
	// promises and need a machine with cores to spare.
	Aims bool
	// Log hears of each event as it happens.
	Log io.Writer
}

// Result is what came of a drill.
type Result struct {
	Drill    Drill
	Options  Options
	Findings history.Findings
	Figures  []Figure
	Record   history.Record
	timeline *timeline
}

// Figure is something that a drill measured.
type Figure struct{ Name, Value string }

// Run carries out the drill. An error means that it could not be begun, or was
// interrupted; a broken promise is in the Result.
func (d Drill) Run(ctx context.Context, options Options) (*Result, error) {
	options.LoadOf = cmp.Or(options.LoadOf, runtime.NumCPU())
	options.Rate = cmp.Or(options.Rate, d.rate, defaultRate(options.LoadOf))
	options.Settings.Chains = cmp.Or(options.Settings.Chains, d.chains, defaultChains)
	options.Size = cmp.Or(options.Size, 1)
	options.Log = cmp.Or(options.Log, io.Discard)

	r := newRun(ctx, options)
	defer r.close()
	if err := r.open(d); err != nil {
		return nil, err
	}
	r.perform(func(r *run) {
		r.settle()
		d.script(r)
	})
	r.perform((*run).awaitRepair)
	record := r.judge()
	r.options.Settings = r.settings
	return &Result{d, r.options, r.findings, r.figures, record, r.timeline}, ctx.Err()
}

// Roomy reports whether this machine has cores to spare beside a drill's dozen processes.
func Roomy() bool { return runtime.NumCPU() >= roomyCores }

const roomyCores = 8

func defaultRate(cores int) float64 {
	if cores >= roomyCores {
		return 500 * float64(cores)
	}
	return 200
}

// Print writes the figures and the verdicts for a terminal.
func (r *Result) Print(w io.Writer) {
	for _, f := range r.Figures {
		fmt.Fprintf(w, "%s: %s\n", f.Name, f.Value)
	}
	fmt.Fprintln(w)
	r.Findings.Print(w)
}
