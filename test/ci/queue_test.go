package main

import (
	"fmt"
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

// play runs a queue on a made-up clock, on which each job takes its usual time, and checks every start.
// It returns the jobs in the order of their starts.
func play(t *testing.T, jobs []*job, cores []int, fails func(*job) bool) (order []*job, took time.Duration) {
	q, ends, passed, over := newQueue(jobs, cores), map[*job]time.Duration{}, map[*job]bool{}, map[*job]bool{}
	owner := map[int]*job{}
	for !q.empty() {
		for j, given := q.start(); j != nil; j, given = q.start() {
			if len(given) != j.cores || slices.Contains(order, j) || slices.ContainsFunc(j.needs, func(n *job) bool { return !passed[n] }) {
				t.Fatalf("%s started on %v, for the second time or before what it needs", j.name, given)
			}
			for _, core := range given {
				if ends[owner[core]] > 0 || !slices.Contains(cores, core) {
					t.Fatalf("%s got core %d, which is not free", j.name, core)
				}
				owner[core] = j
			}
			drills := 1
			for other := range ends {
				if other.stage == drilling {
					drills++
				}
				if other.stage != j.stage && other.stage != anytime && j.stage != anytime || j.stage == drilling && drills > lanes || j.heavy && other.heavy {
					t.Fatalf("%s started beside %s", j.name, other.name)
				}
			}
			order, ends[j] = append(order, j), took+j.usual
		}
		var first *job
		for _, j := range order {
			if ends[j] > 0 && (first == nil || ends[j] < ends[first]) {
				first = j
			}
		}
		if first == nil {
			t.Fatalf("nothing runs, and %d jobs wait", len(q.waiting))
		}
		took, passed[first], over[first] = ends[first], !fails(first), true
		delete(ends, first)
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

func never(*job) bool { return false }

func TestRandomQueuesKeepJobsApartAndEnd(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := &plan{machine: machine{cores: numbered(1 + random.IntN(32))}}
		for i := range 60 {
			j := job{name: fmt.Sprint("seed ", seed, ", job ", i), stage: building + stage(random.IntN(5)), cores: 1 + random.IntN(12), usual: time.Duration(1 + random.IntN(100))}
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
	build := &job{name: "build", cores: 1, usual: 1}
	jobs := []*job{
		{name: "alone", stage: alone, cores: 1, usual: 900},
		{name: "seeds", stage: anytime, cores: 1, usual: 800},
		{name: "drill", stage: drilling, cores: 1, usual: 700},
		{name: "short", cores: 1, usual: 5},
		{name: "middling", cores: 1, usual: 50},
		build,
		{name: "long", cores: 1, usual: 60, needs: []*job{build}},
	}
	order, _ := play(t, jobs, numbered(1), never)
	var names []string
	for _, j := range order {
		names = append(names, j.name)
	}
	if want := []string{"build", "long", "middling", "short", "drill", "seeds", "alone"}; !slices.Equal(names, want) {
		t.Errorf("got %v, want %v", names, want)
	}
}

func TestSeedsTakeTheCoresThatTheLanesLeave(t *testing.T) {
	var jobs []*job
	for range 2 * lanes {
		jobs = append(jobs, &job{stage: drilling, cores: 6, usual: 100})
	}
	for range 4 * 2 {
		jobs = append(jobs, &job{stage: anytime, cores: 1, usual: 100})
	}
	if _, took := play(t, jobs, numbered(6*lanes+4), never); took != 200 {
		t.Errorf("it took %d, want 200", took)
	}
}

func TestSeedsLeaveRoomForTheFirstDrill(t *testing.T) {
	jobs := []*job{{cores: 1, usual: 1}, {stage: drilling, cores: 6, usual: 300}}
	for range 9 {
		jobs = append(jobs, &job{stage: anytime, cores: 1, usual: 100})
	}
	if _, took := play(t, jobs, numbered(9), never); took != 301 {
		t.Errorf("it took %d, want 301", took)
	}
}
