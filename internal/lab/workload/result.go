package workload

import (
	"errors"
	"fmt"
	"time"
)

// maxExamples bounds the lists of slow requests and of wrong answers.
const maxExamples = 10

// Result is the figures of a run. Results of different releases are compared,
// so its JSON may gain fields, but none may change.
type Result struct {
	Config  Config    `json:"config"`
	Store   string    `json:"store"`
	Started time.Time `json:"started"` // the end of the warm-up
	Seconds float64   `json:"seconds"`
	// LoadSeconds is how long it took to load the players.
	LoadSeconds float64 `json:"load_seconds"`

	// Operations counts those that got a final reply within Seconds, and no repeats.
	// The latencies also cover those that were open at the end.
	Operations   int64   `json:"operations"`
	OpsPerSecond float64 `json:"ops_per_second"`
	// OpsPerCPUSecond divides those by the CPU time of nodes and managers; 0 if that is unknown.
	OpsPerCPUSecond float64 `json:"ops_per_cpu_second"`
	// WithinLimits says that at most 1% of reads, and of writes, were late.
	WithinLimits bool `json:"within_limits"`

	Reads    Latency `json:"reads"`
	Writes   Latency `json:"writes"`
	Declines int64   `json:"declines"`
	Repeats  int64   `json:"repeats"`
	// LateRepeats counts those that were sent Config.LateRepeat after their first reply, during the run.
	LateRepeats int64 `json:"late_repeats,omitempty"`
	// Errors counts failed attempts by the first word of the error.
	Errors map[string]int64 `json:"errors"`
	// Reasons counts the refusals among them by their whole text.
	Reasons map[string]int64 `json:"reasons,omitempty"`

	// WorstChain has the 99th percentile that is highest against its limit.
	WorstChain Chain      `json:"worst_chain"`
	Chains     []Chain    `json:"chains,omitempty"`
	Slowest    []Request  `json:"slowest"`
	Timeline   []Interval `json:"timeline"`
	// Minutes is the timeline in whole minutes, for a run that has a duration and a single part.
	Minutes []Interval `json:"minutes,omitempty"`

	Job       *JobResult `json:"job,omitempty"`
	Server    Server     `json:"server"`
	Generator Generator  `json:"generator"`
	// Search lists the steps of a search. The other figures are those of its best step.
	Search []Step `json:"search,omitempty"`
	// Then holds the later runs on the same players. This result's Ledger covers them too.
	Then   []*Result `json:"then,omitempty"`
	Ledger Ledger    `json:"ledger"`
}

// Latency sums up a set of operations, each timed from when it was due. One that
// met an error other than MOVED is late, and counts as taking at least twice its limit.
type Latency struct {
	Count  int64   `json:"count"`
	Late   int64   `json:"late"`
	Failed int64   `json:"failed"` // got no final reply
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
	// Histogram is in microseconds, in HdrHistogram's compressed form. Only one of several parts has it.
	Histogram string `json:"histogram,omitempty"`
}

// Chain is the figures of one chain.
type Chain struct {
	ID     int     `json:"id"`
	Reads  Latency `json:"reads"`
	Writes Latency `json:"writes"`
}

// Interval is the operations and errors that ended in one step of the timeline.
type Interval struct {
	AtSeconds float64          `json:"at_seconds"` // when it began, from Result.Started
	Seconds   float64          `json:"seconds"`
	Reads     Latency          `json:"reads"`
	Writes    Latency          `json:"writes"`
	Errors    map[string]int64 `json:"errors,omitempty"`
}

// Request is one slow operation.
type Request struct {
	AtSeconds float64 `json:"at_seconds"` // when it was due, from Result.Started
	Ms        float64 `json:"ms"`
	Kind      string  `json:"kind"`
	Chain     int     `json:"chain"`
	Node      string  `json:"node"`
	Attempts  int     `json:"attempts"`
	Error     string  `json:"error,omitempty"`
}

// Failure is one failed attempt.
type Failure struct {
	At    time.Time
	Kind  Kind
	Chain int
	Node  string
	Error string
}

// Server is what the store's processes used.
type Server struct {
	Nodes    Processes `json:"nodes"`
	Managers Processes `json:"managers"`
	// Restarts counts those that were noticed. Each hides up to a few seconds' CPU time.
	Restarts int `json:"restarts"`
}

// Processes is what a group of processes used.
type Processes struct {
	Processes    int     `json:"processes"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSBytes int64   `json:"peak_rss_bytes"` // of any one of them
}

// Generator says how well the generator itself kept up.
type Generator struct {
	Lanes      int     `json:"lanes"`
	TickMs     float64 `json:"tick_ms"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// Lag is how long after they were due the operations were handed to a connection. It is part of their latency.
	Lag Latency `json:"lag"`
}

// Ledger is the verdict on every answer, and on the data at the end.
type Ledger struct {
	Correct bool `json:"correct"`
	// Players is how many were read back in full.
	Players  int      `json:"players"`
	Wrong    int64    `json:"wrong_answers"`
	Examples []string `json:"examples,omitempty"`
	// Unresolved counts the writes that never got a final reply.
	Unresolved int `json:"unresolved_writes"`
	// Unfinished says why the check could not be finished.
	Unfinished string `json:"unfinished,omitempty"`
}

// Err returns nil for a correct ledger.
func (l Ledger) Err() error {
	switch {
	case l.Correct:
		return nil
	case l.Wrong > 0:
		return fmt.Errorf("the store gave %d wrong answers; the first: %s", l.Wrong, l.Examples[0])
	case l.Unfinished != "":
		return fmt.Errorf("the ledger could not be checked, and %d writes are in doubt; %s", l.Unresolved, l.Unfinished)
	}
	return errors.New("the ledger was not checked")
}

// derive works out the figures that follow from the others.
func (r *Result) derive() {
	answered := float64(r.Operations)
	if r.Seconds > 0 {
		r.OpsPerSecond = answered / r.Seconds
	}
	if cpu := r.Server.Nodes.CPUSeconds + r.Server.Managers.CPUSeconds; cpu > 0 {
		r.OpsPerCPUSecond = answered / cpu
	}
	r.WithinLimits = answered > 0 && 100*r.Reads.Late <= r.Reads.Count && 100*r.Writes.Late <= r.Writes.Count
	strain := func(c Chain) float64 { return max(c.Reads.P99Ms/ms(ReadLimit), c.Writes.P99Ms/ms(WriteLimit)) }
	for _, chain := range r.Chains {
		if strain(chain) > strain(r.WorstChain) {
			r.WorstChain = chain
		}
	}
}
