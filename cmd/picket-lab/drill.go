package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/drill"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

type drillCommands struct {
	Run    drillRunCommand    `cmd:"" default:"withargs" help:"Run a drill on a cluster of its own. 'run' may be left out."`
	List   drillListCommand   `cmd:"" help:"Name the drills."`
	Record drillRecordCommand `cmd:"" help:"Run the recording clients alone, against a cluster that you break yourself."`
	Check  drillCheckCommand  `cmd:"" help:"Check the records of one run against the promises."`
}

type drillRunCommand struct {
	Name   string        `arg:"" help:"The drill, as 'picket-lab drill list' names it."`
	Seed   uint64        `help:"Chooses the victims and the traffic (default: a new one)."`
	Noise  uint64        `placeholder:"SEED" help:"Also stall the cluster as a shared host does: freeze one process or all, and hold syncs, every few seconds."`
	For    time.Duration `default:"1m" help:"How long chaos goes on."`
	LoadOf int           `placeholder:"CORES" help:"Carry the load that suits so many cores, whatever this machine has: the default rate, and the threads of hot-key's nodes."`
	Rate   float64       `help:"The store workload's operations a second (default: the drill's own, or else 500 for each core, or 200 with fewer than 8)."`
	Size   float64       `default:"1" help:"Scale hot-key and catch-up down to this share of their real size, such as 0.1. At 1, catch-up needs 30 GB of disk."`
	Aims   *bool         `negatable:"" help:"Insist on our own time limits, such as 3 s where the promise is 10 s (default: with 8 cores or more)."`
	Report string        `placeholder:"FILE" help:"Where to write the HTML report (default: drill-NAME.html)."`
	Dir    string        `help:"Where to make the cluster's folder, which is kept if the drill fails (default: the temporary folder)."`

	Chains           int           `group:"Cluster" help:"How many chains (default: the drill's own)."`
	Lease            time.Duration `group:"Cluster" default:"1s" help:"The lease period."`
	MinReplicas      int           `group:"Cluster" default:"1" help:"The fewest members that may carry a chain on."`
	ShortChainWrites string        `group:"Cluster" default:"majority" enum:"majority,always" help:"When a chain that lacks a member takes writes: ${enum}."`
}

func (c *drillRunCommand) Run(ctx context.Context) error {
	d, err := drill.Find(c.Name)
	if err != nil {
		return err
	}
	if !(c.Size >= 0.01) {
		return errors.New("--size must be at least 0.01")
	}
	dir, err := os.MkdirTemp(c.Dir, "picket-drill-")
	if err != nil {
		return err
	}
	seed := cmp.Or(c.Seed, 1+rand.Uint64N(1e9))
	fmt.Printf("%s, seed %d: %s\n\n", d.Name, seed, d.Summary)
	result, err := d.Run(ctx, drill.Options{
		Seed: seed, Noise: c.Noise, Dir: dir, LoadOf: c.LoadOf, Rate: c.Rate, For: c.For, Size: c.Size, Log: os.Stdout, Aims: *cmp.Or(c.Aims, new(drill.Roomy())),
		Settings: view.Settings{Chains: c.Chains, Lease: c.Lease, MinReplicas: c.MinReplicas, ShortChainWrites: c.ShortChainWrites == "always"},
	})
	if ctx.Err() != nil {
		return errors.Join(errors.New("the drill was interrupted"), os.RemoveAll(dir))
	} else if err != nil {
		return fmt.Errorf("the drill could not begin; the logs are in %s: %w", dir, err)
	}

	fmt.Println()
	result.Print(os.Stdout)
	report := cmp.Or(c.Report, "drill-"+d.Name+".html")
	if err := result.WriteReport(report); err != nil {
		return err
	}
	fmt.Printf("\nThe timeline is in %s\n", report)
	if result.Findings.Hold() {
		return os.RemoveAll(dir)
	}
	fmt.Println()
	result.PrintFailures(os.Stdout)
	return errors.Join(fmt.Errorf("%s failed with seed %d; the logs, the data and the clients' record are in %s", d.Name, seed, dir),
		result.Record.Save(filepath.Join(dir, "record.jsonl")))
}

type drillListCommand struct{}

func (drillListCommand) Run() error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, d := range drill.All() {
		fmt.Fprintf(table, "%s\t%s\n", d.Name, d.Summary)
	}
	return table.Flush()
}

type drillRecordCommand struct {
	File       string        `arg:"" help:"Where to write the record."`
	Addrs      []string      `required:"" placeholder:"HOST:PORT" help:"The first ports of some nodes."`
	Name       string        `required:"" help:"Names the run and its keys: new to the cluster, and the same on every recording machine."`
	For        time.Duration `default:"1m" help:"How long to send traffic. An interrupt ends it early."`
	Pace       time.Duration `default:"500ms" help:"The mean time between writes to one chain."`
	ClockError time.Duration `default:"0" help:"How far this machine's clock may be from the true time, from the start of the run to its end. Needed if several machines record."`
	Patience   time.Duration `default:"2m" help:"How long the final audit waits for chains that are down."`
}

func (c *drillRecordCommand) Run(ctx context.Context) error {
	lasting := context.WithoutCancel(ctx) // The audit comes after an interrupt too.
	probe, err := history.Start(lasting, history.Config{
		Seeds: c.Addrs, Network: transport.TCP{}, Run: c.Name, Pace: c.Pace, ClockError: c.ClockError,
	})
	if err != nil {
		return err
	}
	fmt.Printf("recording for %v\n", c.For)
	wait.Sleep(ctx, c.For)
	audit, cancel := context.WithTimeout(lasting, c.Patience)
	defer cancel()
	record := probe.Finish(audit)
	fmt.Printf("recorded %d requests\n", len(record.Ops))
	return record.Save(c.File)
}

type drillCheckCommand struct {
	Files []string `arg:"" type:"existingfile" help:"The record of every machine that took part."`
}

func (c *drillCheckCommand) Run() (err error) {
	signal.Reset() // There is nothing to tidy up, so a signal may end the process at once.
	records := make([]history.Record, len(c.Files))
	for i, file := range c.Files {
		if records[i], err = history.Load(file); err != nil {
			return err
		}
	}
	merged, err := history.Merge(records...)
	if err != nil {
		return err
	}
	findings := history.Check(merged)
	findings.Print(os.Stdout)
	if !findings.Hold() {
		return errors.New("the record does not bear out every promise")
	}
	return nil
}
