package main

import (
	"fmt"
	"html"
	"strings"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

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
