package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// readTimes reads how long jobs usually take: a name and a duration on each line. They decide only the order of the queue.
func readTimes(path string) (map[string]time.Duration, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	times := map[string]time.Duration{}
	for line := range strings.Lines(string(text)) {
		name, took, _ := strings.Cut(strings.TrimSpace(line), " ")
		if times[name], err = time.ParseDuration(took); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return times, nil
}

func writeTimes(path string, times map[string]time.Duration) error {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(times)) {
		text = fmt.Appendln(text, name, max(times[name].Round(time.Second), time.Second))
	}
	return os.WriteFile(path, text, 0o644)
}
