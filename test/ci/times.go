package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// cost is what a job took. Its time decides its place in the queue, and its use how many of its cores it shares.
type cost struct {
	took time.Duration
	busy float64 // how many cores its processes kept at work, on average; 0 if that was not measured
}

// readTimes reads what jobs usually cost. Each line has a name, a duration and, if they are known, the busy cores.
func readTimes(path string) (map[string]cost, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	times := map[string]cost{}
	for line := range strings.Lines(string(text)) {
		name, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		took, busy, measured := strings.Cut(rest, " ")
		var c cost
		c.took, err = time.ParseDuration(took)
		if err == nil && measured {
			c.busy, err = strconv.ParseFloat(busy, 64)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %s: %w", path, name, err)
		}
		times[name] = c
	}
	return times, nil
}

func writeTimes(path string, times map[string]cost) error {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(times)) {
		c := times[name]
		text = fmt.Appendf(text, "%s %v", name, max(c.took.Round(time.Second), time.Second))
		if c.busy > 0 {
			text = fmt.Appendf(text, " %.2f", c.busy)
		}
		text = append(text, '\n')
	}
	return os.WriteFile(path, text, 0o644)
}
