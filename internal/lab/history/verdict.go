package history

import (
	"fmt"
	"io"
	"slices"
)

// Promise is something that the store, or a fair test of it, must keep.
type Promise string

const (
	Durable      Promise = "No acknowledged write is lost"
	Linearizable Promise = "Each key is linearizable"
	Fenced       Promise = "No replica acts on an old view, or reads without a lease"
	Frozen       Promise = "Without a manager majority membership is frozen, and writes resume after it"
	AtMostOnce   Promise = "A request ID is applied at most once"
	Conserved    Promise = "A transfer takes effect on both sides once, or on neither"
	// Recovers and Tested are not in docs/use/promises.md, but no drill passes without them.
	Recovers Promise = "The cluster rides out the faults and repairs itself"
	Tested   Promise = "The test did what it set out to"
)

var promises = []Promise{Durable, Linearizable, Fenced, Frozen, AtMostOnce, Conserved, Recovers, Tested}

// Finding is one claim, held against every case that bears on it.
type Finding struct {
	Promise  Promise
	Claim    string
	Cases    int
	Failures int
	Examples []string // of the first few failures
}

const maxExamples = 5

// Case counts a case, and describes it if it fails.
func (f *Finding) Case(holds bool, format string, args ...any) {
	f.Cases++
	if holds {
		return
	}
	if f.Failures++; f.Failures <= maxExamples {
		f.Examples = append(f.Examples, fmt.Sprintf(format, args...))
	}
}

// Holds reports whether the claim was tested and never failed.
func (f *Finding) Holds() bool { return f.Cases > 0 && f.Failures == 0 }

// Tally counts the cases in words.
func (f *Finding) Tally() string {
	switch {
	case f.Cases == 0:
		return "never put to the test"
	case f.Failures > 0:
		return fmt.Sprintf("%d of %d failed", f.Failures, f.Cases)
	case f.Cases == 1:
		return "checked"
	}
	return fmt.Sprintf("%d checked", f.Cases)
}

// Findings are the outcome of a test.
type Findings []*Finding

// Claim returns the Finding for a claim, which it adds if it is new.
func (fs *Findings) Claim(promise Promise, claim string) *Finding {
	for _, f := range *fs {
		if f.Promise == promise && f.Claim == claim {
			return f
		}
	}
	f := &Finding{Promise: promise, Claim: claim}
	*fs = append(*fs, f)
	return f
}

// Hold reports whether every claim holds.
func (fs Findings) Hold() bool {
	return !slices.ContainsFunc(fs, func(f *Finding) bool { return !f.Holds() })
}

// Verdict is the Findings about one promise.
type Verdict struct {
	Promise  Promise
	Findings Findings
}

// Word is PASS or FAIL, or N/A if the test had no bearing on the promise.
func (v Verdict) Word() string {
	switch {
	case len(v.Findings) == 0:
		return "N/A"
	case v.Findings.Hold():
		return "PASS"
	}
	return "FAIL"
}

// Verdicts returns one for each promise.
func (fs Findings) Verdicts() []Verdict {
	verdicts := make([]Verdict, len(promises))
	for i, p := range promises {
		verdicts[i] = Verdict{p, slices.DeleteFunc(slices.Clone(fs), func(f *Finding) bool { return f.Promise != p })}
	}
	return verdicts
}

// Print writes the verdicts for a terminal.
func (fs Findings) Print(w io.Writer) {
	for _, v := range fs.Verdicts() {
		fmt.Fprintf(w, "%-4s  %s\n", v.Word(), v.Promise)
		for _, f := range v.Findings {
			mark := "✓"
			if !f.Holds() {
				mark = "✗"
			}
			fmt.Fprintf(w, "      %s %s (%s)\n", mark, f.Claim, f.Tally())
			for _, example := range f.Examples {
				fmt.Fprintf(w, "          %s\n", example)
			}
		}
	}
}
