package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"html"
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

// chart draws two panels of bars that start at zero. It has a background of its own, to suit light and dark pages.
func chart(standings []standing, caption string) string {
	const (
		width, labelWidth, panelWidth, longestBar = 860, 120, 370, 240
		top, rowHeight, barHeight                 = 48, 34, 22
	)
	panels := []struct {
		title string
		value func(*workload.Result) float64
		text  func(*workload.Result) string
	}{
		{"Highest operations per second", rateWithinLimits, rateText},
		{"Operations per second of server CPU", func(r *workload.Result) float64 { return r.OpsPerCPUSecond },
			func(r *workload.Result) string { return workload.Grouped(r.OpsPerCPUSecond) }},
	}
	height := top + rowHeight*len(standings) + 30
	var out strings.Builder
	text := func(x, y int, attributes, s string) {
		fmt.Fprintf(&out, "<text x=\"%d\" y=\"%d\" %s>%s</text>\n", x, y, attributes, html.EscapeString(s))
	}
	fmt.Fprintf(&out, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" viewBox="0 0 %[1]d %[2]d" role="img" `+
		`font-family="system-ui, sans-serif" font-size="14" fill="#1f2328">`+"\n", width, height)
	out.WriteString("<title>The store workload on each system</title>\n<rect width=\"100%\" height=\"100%\" rx=\"6\" fill=\"#fff\"/>\n")
	for i, panel := range panels {
		x, most := labelWidth+i*panelWidth, 1.0
		text(x, top-16, `font-weight="600"`, panel.title)
		for _, s := range standings {
			_, median, _ := s.ranked()
			most = max(most, panel.value(median))
		}
		for row, s := range standings {
			_, median, _ := s.ranked()
			y, length, colour := top+row*rowHeight, max(1, int(longestBar*panel.value(median)/most)), "#9aa4af"
			if s.Title == systems["picket"].title {
				colour = "#0969da"
			}
			if i == 0 {
				text(labelWidth-10, y+16, `text-anchor="end"`, s.Title)
			}
			fmt.Fprintf(&out, "<rect x=\"%d\" y=\"%d\" width=\"%d\" height=\"%d\" fill=\"%s\"/>\n", x, y, length, barHeight, colour)
			text(x+length+8, y+16, "", panel.text(median))
		}
	}
	text(width/2, height-14, `text-anchor="middle" font-size="10" fill="#59636e"`, caption)
	return out.String() + "</svg>\n"
}
