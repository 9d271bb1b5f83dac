package main

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file ends a failed run with why it failed, since a service may keep only the last of the output.

// recapRoom, in bytes, leaves room for the count within the last 2,000. fullRoom is for whoever has the whole output.
const recapRoom, fullRoom = 1900, 30_000

// failure is one thing that went wrong in a job: a claim, a test or a crash.
type failure struct {
	head    string
	details []string
}

var (
	// crashMark begins what the runtime, the race detector or the audit has to say.
	crashMark = regexp.MustCompile(`^(panic:|fatal error:|WARNING: DATA RACE|FAILED)`)
	// testMessage begins what a test has logged, and logTail the part of that which only quotes a process's log.
	testMessage = regexp.MustCompile(`^\s*\S+\.go:\d+: `)
	logTail     = regexp.MustCompile(`^\s*\S+\.go:\d+: the end of \S+ log:`)
)

// failuresIn reads a failed job's output. If nothing there is marked as a failure, its last lines stand in.
func failuresIn(lines []string) (found []failure) {
	const few = 8
	var messages []string // since the last verdict
	for i, line := range lines {
		verdict := testVerdict.FindStringSubmatch(line)
		switch {
		case strings.Contains(line, "✗"):
			found = append(found, failure{line, indentedUnder(lines, i)})
		case crashMark.MatchString(line):
			found = append(found, failure{line, lines[i+1 : min(i+few, len(lines))]})
		case verdict != nil:
			if verdict[1] == "FAIL" {
				found = append(found, failure{line, messages})
			}
			messages = nil
		case strings.Contains(line, ": [rapid] draw "): // A failed property lists hundreds of these, after its cause.
		case testMessage.MatchString(line) && !logTail.MatchString(line):
			// A test's last words are the likeliest to be its failure, so they come first.
			more := indentedUnder(lines, i)
			messages = slices.Concat(lines[i:i+1], more[:min(len(more), 2)], messages)
		}
	}
	if len(found) == 0 {
		for _, line := range lines[max(len(lines)-few, 0):] {
			found = append(found, failure{head: line})
		}
	}
	return found
}

// indentedUnder returns the lines that follow line i and are indented further, up to the next claim.
func indentedUnder(lines []string, i int) []string {
	indent := func(line string) int { return len(line) - len(strings.TrimLeft(line, " \t")) }
	end := i + 1
	for end < len(lines) && indent(lines[end]) > indent(lines[i]) && !strings.ContainsAny(lines[end], "✓✗") {
		end++
	}
	return lines[i+1 : end]
}

// recap tells the failures in full, and then again in short if the last of the output would not hold that.
func recap(failed []outcome) string {
	full := fit(failed, fullRoom)
	if len(full) <= recapRoom {
		return full
	}
	return full + "in short:\n" + fit(failed, recapRoom)
}

// fit gives up width and details until the text has room. It never leaves out a job or a failure.
func fit(failed []outcome, room int) (text string) {
	for _, size := range []struct{ details, width int }{
		{20, 1000}, {8, 400}, {4, 300}, {3, 240}, {2, 200}, {1, 200}, {1, 160}, {1, 120}, {1, 90}, {0, 90}, {0, 60},
	} {
		var b strings.Builder
		line := func(indent, s string) { fmt.Fprintf(&b, "%s%.*s\n", indent, size.width, strings.TrimSpace(s)) }
		for _, o := range failed {
			fmt.Fprintf(&b, "failed: %s\n", o.name)
			line(" ", o.waits.host())
			if size.details > 1 || len(o.output) == 0 {
				line(" ", o.err.Error())
			}
			for _, f := range failuresIn(o.output) {
				line(" ", f.head)
				for _, detail := range f.details[:min(len(f.details), size.details)] {
					line("  ", detail)
				}
			}
		}
		if text = b.String(); len(text) <= room {
			break
		}
	}
	return text
}

// host tells the job's longest stalls.
func (w waits) host() string {
	const few = 4
	if len(w.stalls) == 0 {
		return fmt.Sprintf("host: no stall over %v; %.2f cores stolen", briefStall, w.stolen)
	}
	longest := slices.SortedStableFunc(slices.Values(w.stalls), func(a, b stall) int { return cmp.Compare(b.length, a.length) })
	var told []string
	for _, s := range longest[:min(len(longest), few)] {
		told = append(told, s.String())
	}
	return fmt.Sprintf("host: %s; %d stalls in all; %.2f cores stolen", strings.Join(told, ", "), len(longest), w.stolen)
}
