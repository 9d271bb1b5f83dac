package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func numbered(count int) (cores []int) {
	for i := range count {
		cores = append(cores, 100+i)
	}
	return cores
}

// play runs a queue on a made-up clock, and checks every start. It returns the jobs in the order of their starts.
// A job takes its usual time. But one of the background needs its usual work, and shares with its like what the others leave.
func play(t *testing.T, jobs []*job, cores []int, fails func(*job) bool) (order []*job, took time.Duration) {
	q, passed, over := newQueue(jobs, cores), map[*job]bool{}, map[*job]bool{}
	left, given := map[*job]float64{}, map[*job][]int{} // of those that run
	for stage := building; !q.empty(); {
		for j, its := q.start(); j != nil; j, its = q.start() {
			if slices.Contains(order, j) || slices.ContainsFunc(j.needs, func(n *job) bool { return !passed[n] }) {
				t.Fatalf("%s started for the second time, or before what it needs", j.name)
			}
			order, given[j], left[j] = append(order, j), its, float64(j.usual.took)
			if j.stage == background && j.usual.busy > 0 { // It was measured while others held it back.
				left[j] *= j.usual.busy / float64(j.cores)
			}
			checkNeighbours(t, j, given, cores, q.backgroundCores())
		}
		if q.stage() != stage && testing.Verbose() && len(jobs) > 100 {
			stage = q.stage()
			t.Logf("stage %d begins at %v", stage, took.Round(time.Second))
		}

		spare, wanted := float64(len(q.backgroundCores())), 0.0
		for j := range left {
			if j.stage == background {
				wanted += use(j)
			} else if !j.quiet {
				spare -= use(j)
			}
		}
		speed := func(j *job) float64 {
			if j.stage == background {
				return min(1, max(spare, 0.01)/wanted)
			}
			return 1
		}
		var first *job
		for _, j := range order {
			if _, runs := left[j]; runs && (first == nil || left[j]/speed(j) < left[first]/speed(first)) {
				first = j
			}
		}
		if first == nil {
			t.Fatalf("nothing runs, and %d jobs wait", len(q.waiting))
		}
		step := left[first] / speed(first)
		for j := range left {
			left[j] -= step * speed(j)
		}
		took, passed[first], over[first] = took+time.Duration(math.Round(step)), !fails(first), true
		delete(left, first)
		delete(given, first)
		for _, j := range q.end(first, passed[first]) {
			if over[j] = true; !slices.ContainsFunc(j.needs, func(n *job) bool { return over[n] && !passed[n] }) {
				t.Fatalf("%s was given up for no reason", j.name)
			}
		}
	}
	if len(over) != len(jobs) {
		t.Fatalf("%d jobs of %d were accounted for", len(over), len(jobs))
	}
	return order, took
}

// use is how many cores a job keeps busy when it is not held back. Tests that were not measured use 45% of theirs (journal/ci.md).
func use(j *job) float64 {
	switch {
	case j.stage == background || j.stage == building:
		return float64(j.cores)
	case j.usual.busy > 0:
		return j.usual.busy
	}
	return 0.45 * float64(j.cores)
}

// checkNeighbours checks a job that has just started against all that run.
func checkNeighbours(t *testing.T, j *job, given map[*job][]int, all, forBackground []int) {
	if want := j.cores; j.stage != background && len(slices.Compact(slices.Sorted(slices.Values(given[j])))) != want {
		t.Fatalf("%s got %v, and wants %d cores", j.name, given[j], want)
	}
	users, drills := map[int][]*job{}, 0
	for other, cores := range given {
		for _, core := range cores {
			users[core] = append(users[core], other)
		}
		if other.stage == drilling {
			drills++
		}
		if other.stage == background && len(forBackground) == 0 {
			t.Fatalf("%s has left %s no core", j.name, other.name)
		}
		apart := other.stage != j.stage || j.stage == alone || j.heavy && other.heavy
		if other != j && other.stage != background && j.stage != background && apart || drills > lanes {
			t.Fatalf("%s started beside %s", j.name, other.name)
		}
	}
	for other, cores := range given {
		shared := 0
		for _, core := range cores {
			if len(users[core]) > 2 || !slices.Contains(all, core) || other.quiet && slices.Contains(forBackground, core) {
				t.Fatalf("%s may not have core %d", other.name, core)
			}
			shared += len(users[core]) - 1
		}
		if shared > other.shared {
			t.Fatalf("%s shares %d cores, and may share %d", other.name, shared, other.shared)
		}
	}
}

func never(*job) bool { return false }

func TestRandomQueuesKeepJobsApartAndEnd(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := &plan{machine: machine{cores: numbered(1 + random.IntN(32))}}
		for i := range 60 {
			j := job{name: fmt.Sprint("seed ", seed, ", job ", i), stage: building + stage(random.IntN(5)), cores: 1 + random.IntN(12), usual: cost{took: time.Duration(1 + random.IntN(100))}}
			j.shared, j.quiet = random.IntN(4), j.stage == checking && random.IntN(5) == 0
			j.heavy = j.stage == drilling && random.IntN(3) == 0
			for _, earlier := range p.jobs {
				if earlier.stage <= min(j.stage, checking) && random.IntN(10) == 0 {
					j.needs = append(j.needs, earlier)
				}
			}
			p.add(j)
		}
		play(t, p.jobs, p.cores, func(*job) bool { return random.IntN(20) == 0 })
	}
}

func TestWhatHasMostAheadOfItStartsFirst(t *testing.T) {
	build := &job{name: "build", cores: 1, usual: cost{took: 1}}
	jobs := []*job{
		{name: "alone", stage: alone, cores: 1, usual: cost{took: 900}},
		{name: "drill", stage: drilling, cores: 1, usual: cost{took: 700}},
		{name: "short", cores: 1, usual: cost{took: 5}},
		{name: "middling", cores: 1, usual: cost{took: 50}},
		build,
		{name: "long", cores: 1, usual: cost{took: 60}, needs: []*job{build}},
	}
	order, _ := play(t, jobs, numbered(1), never)
	var names []string
	for _, j := range order {
		names = append(names, j.name)
	}
	if want := []string{"build", "long", "middling", "short", "drill", "alone"}; !slices.Equal(names, want) {
		t.Errorf("got %v, want %v", names, want)
	}
}

func TestSeedsTakeWhatTestsLeaveButNothingOfADrill(t *testing.T) {
	for stage, want := range map[stage]time.Duration{checking: 100, drilling: 175} {
		p := &plan{machine: machine{cores: numbered(4)}}
		p.add(job{stage: stage, cores: 3, usual: cost{100, 0.01}})
		for range 4 {
			p.add(job{stage: background, cores: 1, usual: cost{took: 99}})
		}
		if _, took := play(t, p.jobs, p.cores, never); (took - want).Abs() > 25 {
			t.Errorf("beside a job of stage %d it took %d, want about %d", stage, took, want)
		}
	}
}

func TestATestBooksCoresByItsUse(t *testing.T) {
	for busy, want := range map[float64]time.Duration{0.5: 400, 0: 400, 1.1: 400, 2.5: 600} {
		p := &plan{machine: machine{cores: numbered(12)}}
		for range 24 {
			p.add(job{cores: testCores, shared: sharedCores(cost{busy: busy}), usual: cost{took: 100}})
		}
		if _, took := play(t, p.jobs, p.cores, never); took != want {
			t.Errorf("tests that keep %v cores busy took %d, want %d", busy, took, want)
		}
	}
}

// TestTheWholeQueue plays the project's own jobs with their usual times. With -v it tells when each stage begins.
//
//ci:long
func TestTheWholeQueue(t *testing.T) {
	t.Chdir("../..")
	usual, err := readTimes(".ci/times")
	if err != nil {
		t.Fatal(err)
	}
	jobs, err := catalogue(machine{cores: numbered(32)}, false, usual)
	if err != nil {
		t.Fatal(err)
	}
	_, took := play(t, jobs, numbered(32), never)
	t.Log(len(jobs), "jobs take", took.Round(time.Second))
}
