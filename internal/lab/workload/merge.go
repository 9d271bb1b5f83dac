package workload

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"
)

// Merge joins the results of all the parts of one run, as if one generator had made them.
func Merge(parts []*Result) (*Result, error) {
	parts = slices.SortedFunc(slices.Values(parts), func(a, b *Result) int { return cmp.Compare(a.Config.Part, b.Config.Part) })
	if err := oneRun(parts); err != nil {
		return nil, err
	}
	first := parts[0]
	m := merger{parts: parts}
	all := &Result{
		Config:  first.Config,
		Store:   first.Store,
		Started: first.Started,
		Seconds: first.Seconds,
		Reads:   m.latency(totalDigits, func(r *Result) Latency { return r.Reads }),
		Writes:  m.latency(totalDigits, func(r *Result) Latency { return r.Writes }),
		Errors:  m.errors(func(r *Result) map[string]int64 { return r.Errors }),
		Reasons: m.errors(func(r *Result) map[string]int64 { return r.Reasons }),
		Server:  first.Server,
		Ledger:  Ledger{Correct: true},
	}
	all.Generator.Lag = m.latency(intervalDigits, func(r *Result) Latency { return r.Generator.Lag })
	for id := range first.Chains {
		all.Chains = append(all.Chains, Chain{
			ID:     id,
			Reads:  m.latency(chainDigits, func(r *Result) Latency { return r.Chains[id].Reads }),
			Writes: m.latency(chainDigits, func(r *Result) Latency { return r.Chains[id].Writes }),
		})
	}
	for i, interval := range first.Timeline {
		interval.Reads = m.latency(intervalDigits, func(r *Result) Latency { return r.Timeline[i].Reads })
		interval.Writes = m.latency(intervalDigits, func(r *Result) Latency { return r.Timeline[i].Writes })
		interval.Errors = m.errors(func(r *Result) map[string]int64 { return r.Timeline[i].Errors })
		all.Timeline = append(all.Timeline, interval)
	}
	for _, part := range parts {
		all.LoadSeconds = max(all.LoadSeconds, part.LoadSeconds)
		all.Operations += part.Operations
		all.Declines += part.Declines
		all.Repeats += part.Repeats
		all.LateRepeats += part.LateRepeats
		all.Slowest = slowest(append(all.Slowest, part.Slowest...))
		all.Generator.Lanes += part.Generator.Lanes
		all.Generator.TickMs = max(all.Generator.TickMs, part.Generator.TickMs)
		all.Generator.CPUSeconds += part.Generator.CPUSeconds
		all.Ledger.add(part.Ledger)
	}
	all.derive()
	return all, m.err
}

// oneRun checks that sorted parts are all those of one run, and ran side by side.
func oneRun(parts []*Result) error {
	const greatestSkew = time.Second
	if len(parts) == 0 {
		return errors.New("there are no results to merge")
	}
	first := parts[0]
	if len(parts) != first.Config.Parts {
		return fmt.Errorf("the run had %d parts, and %d were given", first.Config.Parts, len(parts))
	}
	for i, part := range parts {
		config := part.Config
		config.Part = first.Config.Part
		switch skew := part.Started.Sub(first.Started).Abs(); {
		case part.Config.Part != i:
			return fmt.Errorf("part %d is missing or was given twice", i)
		case !reflect.DeepEqual(config, first.Config) || part.Store != first.Store || len(part.Chains) != len(first.Chains):
			return fmt.Errorf("parts 0 and %d had different seeds, flags or clusters", i)
		case len(part.Timeline) != len(first.Timeline):
			return fmt.Errorf("parts 0 and %d ran for different times", i)
		case skew > greatestSkew:
			return fmt.Errorf("parts 0 and %d started %v apart, so their rates do not add up; allow more time for loading", i, skew)
		}
	}
	return nil
}

func (l *Ledger) add(part Ledger) {
	l.Correct = l.Correct && part.Correct
	l.Players += part.Players
	l.Wrong += part.Wrong
	l.Unresolved += part.Unresolved
	l.Unfinished = cmp.Or(l.Unfinished, part.Unfinished)
	l.Examples = append(l.Examples, part.Examples[:min(len(part.Examples), maxExamples-len(l.Examples))]...)
}

// A merger adds up one figure of every part, and keeps the first error.
type merger struct {
	parts []*Result
	err   error
}

func (m *merger) latency(digits int, of func(*Result) Latency) Latency {
	sum := newGauge(digits)
	for i, part := range m.parts {
		if err := sum.absorb(of(part)); err != nil && m.err == nil {
			m.err = fmt.Errorf("part %d: %w", i, err)
		}
	}
	return sum.summary(false)
}

func (m *merger) errors(of func(*Result) map[string]int64) map[string]int64 {
	sum := map[string]int64{}
	for _, part := range m.parts {
		for kind, count := range of(part) {
			sum[kind] += count
		}
	}
	return sum
}
