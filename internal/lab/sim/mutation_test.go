package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// mutantSeeds is how many seeds the simulator gets to catch a broken rule.
const mutantSeeds = 30_000

// Seeds that are storiesRepeat apart play the same stories. So if a mutant's seed is stale, alikeSeeds of its kind are
// tried first. For a mutant that only a rare story catches, each of those is worth a hundred others.
const storiesRepeat, alikeSeeds = 256, 2000

// catchingSeeds has a seed that once caught each mutant. It only saves time, and may be stale or lack some.
const catchingSeeds = "testdata/catching-seeds"

var remember = flag.Bool("remember", false, "note in "+catchingSeeds+" the seed that catches each mutant")

var caught = regexp.MustCompile(`seed (\d+): caught by \[(.*)\]`)

// TestEachBrokenRuleIsCaught proves that the checks can fail. It breaks one rule
// at a time in a copy of the shipped source, which the compiler reads in place of
// the original, so the product needs no switches. Without -long it checks only
// that each mutant still fits the source.
func TestEachBrokenRuleIsCaught(t *testing.T) {
	var mutants []*mutant
	var mu sync.Mutex
	known := readCatchingSeeds(t)
	if *remember {
		t.Cleanup(func() { writeCatchingSeeds(t, known) })
	}
	dir := t.TempDir()
	together := sync.OnceValues(func() (string, error) { return buildTogether(dir, mutants) })
	// Each search uses every core. A second fills the gaps that the first leaves as it starts and ends.
	running := make(chan struct{}, 2)
	for i, e := range edits {
		if slices.ContainsFunc(edits[:i], func(earlier edit) bool { return earlier.rule == e.rule }) {
			continue
		}
		t.Run(e.rule, func(t *testing.T) {
			m, err := breakRule(e.rule, i+1)
			orFail(t, err)
			mutants = append(mutants, m)
			if !*long {
				return
			}
			t.Parallel() // It goes on once every mutant is in the list.
			running <- struct{}{}
			defer func() { <-running }()
			build := together
			if m.switches == nil {
				build = func() (string, error) { return buildSimulator(t.TempDir(), m.files) }
			}
			binary, err := build()
			orFail(t, err)

			began := time.Now()
			mu.Lock()
			likely, isKnown := known[m.rule]
			mu.Unlock()
			seed, check, output := searchSeeds(t, binary, m.number, likely, 1, 1)
			if check == "" && isKnown {
				seed, check, output = searchSeeds(t, binary, m.number, likely%storiesRepeat, alikeSeeds, storiesRepeat)
			}
			if check == "" {
				seed, check, output = searchSeeds(t, binary, m.number, 0, mutantSeeds, 1)
			}
			if check == "" {
				t.Fatalf("not caught:\n%s", output)
			}
			if failure := Run(seed, Options{}).Failure; failure != nil {
				t.Fatalf("seed %d proves nothing, since it fails with no rule broken: %v", seed, failure)
			}
			t.Logf("seed %d, after %v: %s", seed, time.Since(began).Round(time.Second), check)
			mu.Lock()
			known[m.rule] = seed
			mu.Unlock()
		})
	}
}

// searchSeeds plays seeds with a mutant switched on, until one fails a check.
func searchSeeds(t *testing.T, binary string, mutant int, first, count, stride uint64) (seed uint64, check string, output []byte) {
	cmd := exec.CommandContext(t.Context(), binary, "-test.run=^TestSeeds$", fmt.Sprint("-first=", first), fmt.Sprint("-seeds=", count), fmt.Sprint("-stride=", stride))
	cmd.Env = append(os.Environ(), fmt.Sprint(mutantVariable, "=", mutant), "GOGC=400")
	output, _ = cmd.CombinedOutput()
	found := caught.FindSubmatch(output)
	if found == nil {
		return 0, "", output
	}
	seed, err := strconv.ParseUint(string(found[1]), 10, 64)
	orFail(t, err)
	return seed, string(found[2]), output
}

func readCatchingSeeds(t *testing.T) map[string]uint64 {
	text, err := os.ReadFile(catchingSeeds)
	orFail(t, err)
	seeds := map[string]uint64{}
	for line := range strings.Lines(string(text)) {
		seed, rule, _ := strings.Cut(strings.TrimSpace(line), " ")
		seeds[rule], err = strconv.ParseUint(seed, 10, 64)
		orFail(t, err)
	}
	return seeds
}

func writeCatchingSeeds(t *testing.T, seeds map[string]uint64) {
	var text []byte
	for _, rule := range slices.Sorted(maps.Keys(seeds)) {
		if slices.ContainsFunc(edits, func(e edit) bool { return e.rule == rule }) {
			text = fmt.Appendf(text, "%5d %s\n", seeds[rule], rule)
		}
	}
	orFail(t, os.WriteFile(catchingSeeds, text, 0o644))
}

func orFail(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
