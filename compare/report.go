package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// A standing is all the runs of one system.
type standing struct {
	Title   string             `json:"system"`
	Promise string             `json:"promise"`
	Runs    []*workload.Result `json:"runs"`
}

// rateWithinLimits is 0 for a run in which no rate passed.
func rateWithinLimits(r *workload.Result) float64 {
	if !r.WithinLimits {
		return 0
	}
	return r.OpsPerSecond
}

// ranked returns the slowest, the median and the fastest run. Of an even number, the median is the slower one.
func (s standing) ranked() (slowest, median, fastest *workload.Result) {
	runs := slices.SortedFunc(slices.Values(s.Runs), func(a, b *workload.Result) int {
		return cmp.Compare(rateWithinLimits(a), rateWithinLimits(b))
	})
	return runs[0], runs[(len(runs)-1)/2], runs[len(runs)-1]
}

// rateText says so if the search ended without finding the limit on both sides.
func rateText(r *workload.Result) string {
	switch {
	case !r.WithinLimits:
		return "under " + workload.Grouped(r.Config.Rate)
	case !slices.ContainsFunc(r.Search, func(s workload.Step) bool { return !s.WithinLimits }):
		return "at least " + workload.Grouped(r.OpsPerSecond)
	}
	return workload.Grouped(r.OpsPerSecond)
}

func (c *comparison) report(standings []standing) error {
	caption := fmt.Sprintf("Five synced copies each; p99 within %v for reads and %v for writes. Median run of %d, %v a rate, %s players, %d cores shared with the load.",
		workload.ReadLimit, workload.WriteLimit, c.Repeats, c.Duration, workload.Grouped(c.Players), runtime.NumCPU())
	table := table(standings, caption)
	fmt.Print(table)
	runs, err := json.Marshal(standings)
	write := func(name, text string) error { return os.WriteFile(filepath.Join(c.Out, name), []byte(text), 0o644) }
	return errors.Join(err, os.MkdirAll(c.Out, 0o755),
		write("table.md", table), write("chart.svg", chart(standings, caption)), write("runs.json", string(runs)))
}

func table(standings []standing, caption string) string {
	var out strings.Builder
	out.WriteString("| System | Highest operations/s | Range of the runs | Per server CPU second | p99 ms, reads / writes | Promise |\n")
	out.WriteString("|---|--:|--:|--:|--:|---|\n")
	for _, s := range standings {
		slowest, median, fastest := s.ranked()
		fmt.Fprintf(&out, "| %s | %s | %s to %s | %s | %.1f / %.1f | %s |\n", s.Title, rateText(median), rateText(slowest), rateText(fastest),
			workload.Grouped(median.OpsPerCPUSecond), median.Reads.P99Ms, median.Writes.P99Ms, s.Promise)
	}
	return out.String() + "\n" + caption + "\n"
}
