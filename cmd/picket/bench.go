package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// benchCommand's flags are how releases are compared, so they may be added to but not changed.
type benchCommand struct {
	Store benchRunCommand   `cmd:"" name:"run" default:"withargs" help:"Run the store workload against a cluster, and check every answer."`
	Merge benchMergeCommand `cmd:"" help:"Join the result files of a run's parts into one result and one verdict."`
}

type benchRunCommand struct {
	Addr     []string `type:"addr" dev:"addr" group:"Cluster" default:"127.0.0.1:7000" placeholder:"HOST:PORT" help:"Any of the nodes (default: those of a running 'picket dev', or else ${default})."`
	Managers []string `type:"addr" dev:"managers" group:"Cluster" placeholder:"HOST:PORT" help:"The managers, to count their CPU time too."`
	User     string   `group:"Cluster" help:"The user for AUTH."`
	Password string   `verbatim:"" dev:"password" group:"Cluster" help:"The password for AUTH."`
	TLSCA    string   `dev:"tls-ca" group:"Cluster" name:"tls-ca" env:"PICKET_TLS_CA" type:"existingfile" placeholder:"FILE" help:"Use TLS, and trust this certificate authority."`
	Certs    string   `dev:"certs" group:"Cluster" placeholder:"DIR" help:"Credentials from 'picket certs admin', if --managers use TLS."`

	Rate     float64       `group:"Load" default:"625000" help:"Operations a second, arriving whether or not the cluster keeps up."`
	Duration time.Duration `group:"Load" default:"30s" help:"How long to measure; 0 for until interrupted."`
	Warmup   time.Duration `group:"Load" default:"5s" help:"How long to run before measuring."`
	Shape    []float64     `group:"Load" placeholder:"1,2,1" help:"Cut the duration into equal parts, and multiply the rate in each by these."`
	InFlight int           `group:"Load" placeholder:"N" xor:"loop" help:"Saturate: ignore --rate, and keep N operations open."`
	Search   bool          `group:"Load" xor:"loop,parts" help:"Find the highest rate within the limits, starting at --rate. Each step takes --warmup and --duration."`
	Steps    int           `group:"Load" default:"10" help:"The most steps of a search."`
	Then     []string      `group:"Load" sep:"none" xor:"then" placeholder:"'FLAG=VALUE ...'" help:"Measure again on the same players, with another rate, shape, lanes, clients, warmup or duration. May be repeated."`

	Players         int           `group:"Workload" default:"20000" help:"Fresh players to load, about 50 KB each."`
	ReadsPerWrite   float64       `group:"Workload" default:"24" help:"Reads for each write."`
	IdlePercent     int           `group:"Workload" help:"Give this share of the players no traffic but that of --job."`
	Zipf            float64       `group:"Workload" default:"0.8" help:"The skew of the players' popularity; 0 for none."`
	HotShift        time.Duration `group:"Workload" placeholder:"10s" help:"Make other players the popular ones this often."`
	InventoryMedian int           `group:"Workload" default:"60" help:"Items in the median inventory."`
	InventoryMax    int           `group:"Workload" default:"2000" help:"Items in the largest inventory."`
	SaveBytes       int           `group:"Workload" default:"10500" help:"The mean size of a saved game; 0 for players without any."`
	RepeatPercent   int           `group:"Workload" default:"1" help:"The share of writes that are sent again after their reply."`
	LateRepeat      time.Duration `group:"Workload" placeholder:"20s" help:"Send a tenth of the repeats this much later."`
	Job             workload.Job  `group:"Workload" placeholder:"NAME" help:"Run credit-all, logins or collectors beside the ordinary traffic, and report it apart."`
	JobRate         float64       `group:"Workload" default:"100" help:"The job's turns a second: players credited, logins, or whole reads of a collector's inventory."`
	JobAgain        bool          `group:"Workload" help:"Start the job over once it has reached every player."`
	Seed            uint64        `group:"Workload" placeholder:"N" help:"Names the players, so it must be new to the cluster (default: random)."`

	// "near" gave 1.6 to 1.8 times the rate of "all" on separate machines (journal/scaling.md). It is off since
	// stock clients read from all. Choose it, with Zone, to measure what the Go client would get.
	ReadFrom wire.ReadFrom `group:"Connections" enum:"all,head,tail,near" default:"all" help:"Which replicas get the reads: all, head or tail, as with a stock client; or near, as with the Go client."`
	Zone     string        `group:"Connections" env:"-" help:"With --read-from near, prefer the nodes of this zone."`
	Clients  int           `group:"Connections" placeholder:"N" help:"Use N connections with one request in flight each, and no pipelining."`
	Lanes    int           `group:"Connections" placeholder:"N" help:"Pipelined connections to each node, for reads and again for writes (default: one per 125,000 operations/s)."`
	Tick     time.Duration `group:"Connections" placeholder:"500us" help:"The least time between a connection's flushes (default: up to 500us, with the rate)."`
	Timeout  time.Duration `group:"Connections" default:"2s" help:"Give up on a connection that owes a reply and is silent for this long."`
	Patience time.Duration `group:"Connections" default:"1m" help:"Give up loading or checking after this long without progress."`

	Part      string `group:"Many machines" placeholder:"I/N" xor:"parts,then" help:"Be part I, counted from 0, of N that share --seed, --rate and --players."`
	StartAt   int64  `group:"Many machines" placeholder:"UNIX-SECONDS" xor:"start" help:"After loading, start the warm-up at this time."`
	StartFile string `group:"Many machines" placeholder:"FILE" xor:"start" help:"After loading, create this file empty. Once it holds a time to come, in Unix seconds, start the warm-up then."`
	// OwnChains kept 96% of linear growth from 10 machines to 200, where reading near kept 43% at 100 (journal/scaling.md).
	// It is off since an application has to be built that way. Turn it on if each of your back ends serves only some chains' players.
	OwnChains bool `group:"Many machines" xor:"own" help:"Give each part the players of its own share of the chains."`
	// OwnCell keeps an operation about as cheap in a large cluster as in a small one (journal/cells.md).
	// It is off since an application has to be built that way. Turn it on if each of your back ends keeps to a cell.
	OwnCell   bool `group:"Many machines" xor:"own" help:"Give each part the players of one cell. Use as many parts as cells, or a multiple."`
	Unmetered bool `group:"Many machines" help:"Do not ask every node for its CPU time."`

	Interval    time.Duration `group:"Output" default:"1s" help:"The step of the timeline."`
	benchOutput `group:"Output"`
}

func (b *benchRunCommand) Help() string {
	return "With no flag of the groups Load, Workload, Connections or Many machines, it runs what a laptop can hold: " +
		laptopFlags + ". With any of them, the defaults below apply, which are those of the peak."
}

func (b *benchRunCommand) Run(ctx context.Context, cli *kong.Context) error {
	if !describesLoad(cli) {
		b.fitLaptop()
	}
	progress := new(benchProgress)
	defer progress.finish()
	runs, err := b.plan(workload.Hooks{OnProgress: progress.advance, OnInterval: progress.show})
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, describeWrites(runs, b.Search))
	// Loading and checking always pipeline, whatever --clients says.
	stores := map[int]*wire.Store{}
	for _, run := range append([]benchRun{{clients: 0}}, runs...) {
		if stores[run.clients] == nil {
			if stores[run.clients], err = b.dial(ctx, run.clients); err != nil {
				return err
			}
			defer stores[run.clients].Close()
		}
	}

	if b.OwnCell {
		if runs[0].config.Cells, err = stores[0].Cells(ctx); err != nil {
			return err
		}
	}
	loading, stop := progress.watch(ctx, b.Patience)
	w, err := workload.Load(loading, stores[0], runs[0].config)
	if stop(); err != nil {
		return err
	}
	resume := deferCollection()
	if err := b.awaitStart(ctx); err != nil {
		return err
	}
	result := b.measure(ctx, w, runs, stores)
	resume()
	b.write(result) // The figures outlive a check that is killed. An error will recur in report.

	if ctx.Err() != nil {
		b.Patience = min(b.Patience, 3*time.Second) // an interrupted run is still checked, if the cluster is there
	}
	w.Change(stores[0], runs[0].config)
	checking, stop := progress.watch(context.WithoutCancel(ctx), b.Patience)
	result.Ledger = w.Check(checking)
	stop()
	progress.finish()
	return b.report(result)
}

// measure carries out the runs. A later one that names no rate takes the first one's:
// what a search found, or what a closed loop delivered.
func (b *benchRunCommand) measure(ctx context.Context, w *workload.Workload, runs []benchRun, stores map[int]*wire.Store) *workload.Result {
	var result *workload.Result
	w.Change(stores[runs[0].clients], runs[0].config)
	if b.Search {
		result = w.Search(ctx, b.Steps)
	} else {
		result = w.Drive(ctx)
	}
	rate := result.Config.Rate
	if b.InFlight > 0 {
		rate = max(result.OpsPerSecond, 1)
	}
	for _, run := range runs[1:] {
		if ctx.Err() != nil {
			break
		}
		if !run.ownRate {
			run.config.Rate = rate
		}
		w.Change(stores[run.clients], run.config)
		result.Then = append(result.Then, w.Drive(ctx))
	}
	return result
}

// deferCollection collects the garbage now, and no more until the heap has grown by 1 GiB. Go would
// otherwise walk the record of millions of players every two minutes, and that would count as the store's latency.
func deferCollection() (resume func()) {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	limit, percent := debug.SetMemoryLimit(int64(memory.Sys)+1<<30), debug.SetGCPercent(-1)
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
}

func (b *benchRunCommand) config() (workload.Config, error) {
	c := workload.Config{
		Seed: b.Seed, Players: b.Players, IdlePercent: b.IdlePercent, Zipf: b.Zipf, HotShift: b.HotShift, ReadsPerWrite: b.ReadsPerWrite,
		InventoryMedian: b.InventoryMedian, InventoryMax: b.InventoryMax, SaveBytes: b.SaveBytes,
		RepeatPercent: b.RepeatPercent, LateRepeat: b.LateRepeat, Job: b.Job, JobRate: b.JobRate, JobAgain: b.JobAgain,
		Rate: b.Rate, Shape: b.Shape, InFlight: b.InFlight, Lanes: b.Lanes, Tick: b.Tick,
		Warmup: b.Warmup, Duration: b.Duration, Interval: b.Interval, Parts: 1,
		OwnChains: b.OwnChains, OwnCell: b.OwnCell, Unmetered: b.Unmetered,
	}
	if b.Part != "" {
		if _, err := fmt.Sscanf(b.Part, "%d/%d", &c.Part, &c.Parts); err != nil || c.Part < 0 || c.Part >= c.Parts {
			return c, fmt.Errorf("--part %s: the parts of a run of 4 are 0/4, 1/4, 2/4 and 3/4", b.Part)
		}
	}
	if b.Search && b.Duration == 0 {
		return c, errors.New("--search needs a --duration for its steps")
	}
	return c, c.Validate()
}

func (b *benchRunCommand) dial(ctx context.Context, clients int) (*wire.Store, error) {
	options := wire.Options{
		Addrs: b.Addr, Managers: b.Managers, User: b.User, Password: b.Password,
		ReadFrom: b.ReadFrom, Zone: b.Zone, Clients: clients, Timeout: b.Timeout,
	}
	var err error
	if options.AdminNetwork, err = adminNetwork(b.Certs); err != nil {
		return nil, err
	}
	if b.TLSCA != "" {
		options.TLS = new(tls.Config)
		if options.TLS.RootCAs, err = transport.LoadAuthorities(b.TLSCA); err != nil {
			return nil, err
		}
	}
	return wire.Dial(ctx, options)
}

func (b *benchRunCommand) awaitStart(ctx context.Context) error {
	if b.StartFile != "" {
		return awaitTimeInFile(ctx, b.StartFile)
	}
	if b.StartAt == 0 {
		return nil
	}
	left := time.Until(time.Unix(b.StartAt, 0))
	if left < 0 {
		return fmt.Errorf("loading ended %v after --start-at; allow it more time, and use a new --seed", -left.Round(time.Millisecond))
	}
	wait.Sleep(ctx, left)
	return ctx.Err()
}

// awaitTimeInFile empties a file, and returns at the time that is then written there. It passes over a time that has
// gone by, since giving up would waste the loading, and starting late would spoil the run.
func awaitTimeInFile(ctx context.Context, name string) error {
	if err := os.WriteFile(name, nil, 0o644); err != nil {
		return fmt.Errorf("--start-file: %w", err)
	}
	for ctx.Err() == nil {
		text, _ := os.ReadFile(name) // it may be missing for a moment, while it is replaced
		seconds, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
		if left := time.Until(time.Unix(seconds, 0)); left > 0 {
			wait.Sleep(ctx, left)
			break
		}
		wait.Sleep(ctx, 100*time.Millisecond)
	}
	return ctx.Err()
}

type benchMergeCommand struct {
	Files []string `arg:"" type:"existingfile" help:"What each part wrote with --out."`
	benchOutput
}

func (m *benchMergeCommand) Run() error {
	var parts []*workload.Result
	for _, name := range m.Files {
		data, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		part := new(workload.Result)
		if err := json.Unmarshal(data, part); err != nil {
			return fmt.Errorf("%s is not a result of picket bench: %w", name, err)
		}
		parts = append(parts, part)
	}
	result, err := workload.Merge(parts)
	if err != nil {
		return err
	}
	return m.report(result)
}

type benchOutput struct {
	JSON bool   `help:"Print the result as JSON."`
	Out  string `type:"path" placeholder:"FILE" help:"Also write the JSON to this file, with the figures of every chain."`
}

// report prints the result, and returns an error unless the ledger is correct.
func (o benchOutput) report(result *workload.Result) error {
	unwritten := o.write(result)
	if o.JSON {
		result.Chains = nil
		for _, later := range result.Then {
			later.Chains = nil
		}
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		unwritten = errors.Join(unwritten, out.Encode(result))
	} else {
		result.Print(os.Stdout)
	}
	return errors.Join(result.Ledger.Err(), unwritten)
}

func (o benchOutput) write(result *workload.Result) error {
	if o.Out == "" {
		return nil
	}
	data, err := json.Marshal(result)
	return errors.Join(err, os.WriteFile(o.Out, append(data, '\n'), 0o644))
}
