package workload

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Print writes the result for a person to read.
func (r *Result) Print(out io.Writer) {
	r.printSearch(out)
	r.printFigures(out)
	for _, later := range r.Then {
		fmt.Fprintf(out, "\nthen, with %s:\n", later.Store)
		later.printFigures(out)
	}
	r.printLedger(out)
}

// labelled returns a function that prints a line with a label in the margin.
func labelled(out io.Writer) func(label, format string, args ...any) {
	return func(label, format string, args ...any) {
		fmt.Fprintf(out, "%-13s%s\n", label, fmt.Sprintf(format, args...))
	}
}

func (r *Result) printFigures(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tcount\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tlate\tfailed\t")
	for _, row := range []struct {
		name string
		Latency
	}{{"reads ", r.Reads}, {"writes", r.Writes}} {
		fmt.Fprintf(table, "%s\t%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f%%\t%s\t\n", row.name, Grouped(row.Count),
			row.P50Ms, row.P99Ms, row.P999Ms, row.MaxMs, 100*float64(row.Late)/float64(max(row.Count, 1)), Grouped(row.Failed))
	}
	table.Flush()
	fmt.Fprintln(out)

	line := labelled(out)
	line("throughput", "%s operations/s for %.0f s, %s the limits (p99 of %v for reads, %v for writes)",
		Grouped(r.OpsPerSecond), r.Seconds, withinOrNot(r.WithinLimits), ReadLimit, WriteLimit)
	line("worst chain", "%d: p99 %.2f ms for reads, %.2f ms for writes", r.WorstChain.ID, r.WorstChain.Reads.P99Ms, r.WorstChain.Writes.P99Ms)
	for i, slow := range r.Slowest[:min(len(r.Slowest), 3)] {
		line([...]string{"slowest", "", ""}[i], "%.1f ms: %s at %.2f s, chain %d, %s, attempt %d",
			slow.Ms, slow.Kind, slow.AtSeconds, slow.Chain, slow.Node, slow.Attempts)
	}
	line("errors", "%s", errorCounts(r.Errors))
	for _, reason := range slices.Sorted(maps.Keys(r.Reasons)) {
		line("", "%s %s", Grouped(r.Reasons[reason]), reason)
	}
	line("writes", "%s declined, %s sent twice", Grouped(r.Declines), Grouped(r.Repeats))
	if job := r.Job; job != nil {
		line("job", "%s, counted apart: %s turns in %.1f s; p99 %.2f ms for reads, %.2f ms for writes; errors: %s",
			r.Config.Job, Grouped(job.Turns), job.Seconds, job.Reads.P99Ms, job.Writes.P99Ms, errorCounts(job.Errors))
	}
	if nodes, managers := r.Server.Nodes, r.Server.Managers; nodes.Processes > 0 {
		line("servers", "%s operations per CPU second; %d nodes used %.2f cores and up to %s MB each, %d managers %.2f cores",
			Grouped(r.OpsPerCPUSecond), nodes.Processes, r.perSecond(nodes.CPUSeconds), Grouped(nodes.PeakRSSBytes/1e6),
			managers.Processes, r.perSecond(managers.CPUSeconds))
	}
	line("generator", "%.2f cores; its lag, included above: p50 %.2f ms, p99 %.2f ms",
		r.perSecond(r.Generator.CPUSeconds), r.Generator.Lag.P50Ms, r.Generator.Lag.P99Ms)
}

func (r *Result) printLedger(out io.Writer) {
	line := labelled(out)
	if r.Ledger.Correct {
		line("ledger", "correct: every answer, and all the data of %s players (seed %d)", Grouped(r.Ledger.Players), r.Config.Seed)
		return
	}
	line("ledger", "NOT CORRECT: %s wrong answers, %s writes in doubt (seed %d)", Grouped(r.Ledger.Wrong), Grouped(r.Ledger.Unresolved), r.Config.Seed)
	for _, example := range r.Ledger.Examples {
		line("", "%s", example)
	}
}

func (r *Result) printSearch(out io.Writer) {
	for _, step := range r.Search {
		fmt.Fprintf(out, "%10s/s: p99 %.2f ms for reads, %.2f ms for writes: %s the limits\n",
			Grouped(step.Rate), step.ReadP99Ms, step.WriteP99Ms, withinOrNot(step.WithinLimits))
	}
	if len(r.Search) > 0 {
		fmt.Fprintln(out)
	}
}

// String is the interval on one line.
func (i Interval) String() string {
	rate := func(l Latency) string { return Grouped(float64(l.Count-l.Failed) / i.Seconds) }
	return fmt.Sprintf("%4.0f s  %9s reads/s, p99 %6.2f ms  %7s writes/s, p99 %7.2f ms  errors: %s",
		i.AtSeconds+i.Seconds, rate(i.Reads), i.Reads.P99Ms, rate(i.Writes), i.Writes.P99Ms, errorCounts(i.Errors))
}

func (r *Result) perSecond(total float64) float64 {
	if r.Seconds == 0 {
		return 0
	}
	return total / r.Seconds
}

func withinOrNot(within bool) string {
	if within {
		return "within"
	}
	return "OUTSIDE"
}

func errorCounts(errors map[string]int64) string {
	if len(errors) == 0 {
		return "none"
	}
	var counts []string
	for _, kind := range slices.Sorted(maps.Keys(errors)) {
		counts = append(counts, Grouped(errors[kind])+" "+kind)
	}
	return strings.Join(counts, ", ")
}

// Grouped rounds a number that is not negative, and puts commas between its thousands.
func Grouped[N int | int64 | float64](n N) string {
	text := fmt.Sprintf("%.0f", float64(n))
	for i := len(text) - 3; i > 0; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}
