// Compare runs the store workload against Picket, Valkey and etcd in
// turn, each with five synced copies, and finds each one's highest rate within
// the latency limits. README.md describes the set-ups.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// copies is how many each system keeps of every write.
const copies = 5

type comparison struct {
	Systems       []string           `enum:"picket,valkey,etcd,kvrocks" default:"picket,valkey,etcd" help:"The systems to run."`
	Repeats       int                `default:"3" help:"Rounds. Each runs every system once, on a new cluster with new players."`
	Duration      time.Duration      `default:"5s" help:"How long each rate is measured."`
	Warmup        time.Duration      `default:"1s" help:"How long each rate runs before that."`
	Steps         int                `default:"7" help:"The most rates to try in one run."`
	Rate          map[string]float64 `placeholder:"SYSTEM=RATE;..." help:"The first rate to try. Later rounds start from the last one's result."`
	Players       int                `default:"20000" help:"Players to load, about 50 KB each."`
	SaveBytes     int                `default:"10500" help:"The mean size of a saved game."`
	ReadsPerWrite float64            `default:"24" help:"The mix. With 0 there are only writes."`
	IdlePercent   int                `help:"The share of the players who have no traffic."`
	CacheMiB      int                `name:"cache-mib" help:"For Picket and Kvrocks, each server's cache (default: its own)."`
	HotShift      time.Duration      `help:"Make other players the popular ones this often."`
	Lanes         int                `help:"Pipelined connections to each server, for reads and again for writes (default: to suit the rate)."`
	Clients       int                `help:"For Picket and Valkey, use so many connections with one request in flight each."`

	Picket        string `type:"path" default:"../bin/picket" help:"The picket executable."`
	Etcd          string `type:"path" default:"../bin/etcd" help:"The etcd executable."`
	Valkey        string `default:"valkey-server" help:"The Valkey executable. Redis's will do too."`
	ValkeyShards  int    `default:"${shards}" help:"Valkey's primaries, each with four replicas."`
	ValkeyThreads int    `default:"1" help:"The io-threads of each of those servers."`
	Kvrocks       string `default:"kvrocks" help:"The Kvrocks executable."`
	Host          string `default:"127.0.0.1" help:"The loopback address for every server. They use ports 16900 to 17999 and 27000 to 27999."`
	Dir           string `type:"path" help:"Where the data goes while a system runs; it needs a real disk (default: the temporary folder)."`
	Out           string `type:"path" default:"results" help:"The folder for table.md, chart.svg and runs.json."`
}

// A system is one contestant.
type system struct {
	title, promise string
	firstRate      float64 // a guess for 32 cores, which only saves steps
	start          func(ctx context.Context, c *comparison, dir string) (_ workload.Store, stop func(), _ error)
}

var systems = map[string]system{
	"picket":  {"Picket", "linearizable from every replica; on five disks before the reply", 625_000, startPicket},
	"valkey":  {"Valkey", "not linearizable: a pause or failover can serve stale reads and lose writes", 140_000, startValkey},
	"etcd":    {"etcd", "linearizable; on three of five disks before the reply; one group, no shards", 12_000, startEtcd},
	"kvrocks": {"Kvrocks", "not linearizable, like Valkey; it has no failover of its own", 12_000, startKvrocks},
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	log.SetFlags(log.Ltime)
	var c comparison
	cli := kong.Parse(&c, kong.Name("compare"), kong.Vars{"shards": strconv.Itoa(max(3, runtime.NumCPU()/2))},
		kong.Description("Find the highest rate within the store workload's limits for Picket, Valkey and etcd."))
	cli.FatalIfErrorf(c.run(ctx))
}

func (c *comparison) run(ctx context.Context) error {
	if c.Repeats < 1 || c.Duration <= 0 {
		return errors.New("--repeats and --duration must be above zero")
	}
	standings := make([]standing, len(c.Systems))
	for round := range c.Repeats {
		for i, name := range c.Systems {
			s := &standings[i]
			s.Title, s.Promise = systems[name].title, systems[name].promise
			rate := systems[name].firstRate
			if round > 0 {
				rate = s.Runs[round-1].Config.Rate
			} else if c.Rate[name] > 0 {
				rate = c.Rate[name]
			}
			log.Printf("round %d of %d: %s", round+1, c.Repeats, s.Title)
			result, err := c.measure(ctx, systems[name], rate)
			if err != nil {
				return fmt.Errorf("%s: %w", s.Title, err)
			}
			s.Runs = append(s.Runs, result)
		}
	}
	return c.report(standings)
}

// measure is one run: a new cluster, new players, a search, and the ledger check.
func (c *comparison) measure(ctx context.Context, s system, rate float64) (*workload.Result, error) {
	const patience = 10 * time.Minute // for each stage but the search
	dir, err := os.MkdirTemp(c.Dir, "picket-compare-")
	if err != nil {
		return nil, err
	}
	defer func() {
		os.RemoveAll(dir)
		syscall.Sync() // the next system must not wait for this one's writes
	}()
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	store, stop, err := s.start(starting, c, dir)
	if err != nil {
		return nil, err
	}
	defer stop()

	config := workload.DefaultConfig()
	config.Players, config.Rate, config.Warmup, config.Duration = c.Players, rate, c.Warmup, c.Duration
	config.SaveBytes, config.HotShift, config.Lanes, config.ReadsPerWrite = c.SaveBytes, c.HotShift, c.Lanes, c.ReadsPerWrite
	config.IdlePercent = c.IdlePercent
	log.Printf("loading %s players", workload.Grouped(c.Players))
	w, err := workload.Load(starting, store, config)
	if err != nil {
		return nil, err
	}
	syscall.Sync()
	log.Printf("searching from %s operations/s", workload.Grouped(rate))
	result := w.Search(ctx, c.Steps)
	checking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	result.Ledger = w.Check(checking)
	result.Print(os.Stderr)
	fmt.Fprintln(os.Stderr)
	result.Chains = nil
	return result, result.Ledger.Err()
}

const firstPort = 17000
