package main

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// job is one command that must succeed.
type job struct {
	name  string
	argv  []string
	dir   string   // relative to the root of the repository
	env   []string // beside the runner's own
	needs []*job   // These must have passed before it starts.
	stage stage
	cores int
	// heavy marks a drill that takes so much of the disk that no other heavy one may run beside it.
	heavy bool
	usual time.Duration
	// tests, if set, says that argv prints what `go test -v` does, and names the tests that must be among those that ran.
	tests []string
	// leftOut says why this machine cannot run it.
	leftOut string
}

func (j *job) command() string {
	words := slices.Concat(j.env, j.argv)
	for i, word := range words {
		if strings.ContainsAny(word, " |$()^*'") {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	if j.dir != "" {
		words = append([]string{"cd", j.dir, "&&"}, words...)
	}
	return strings.Join(words, " ")
}

// stage says which jobs may run at the same time. Cores can be divided, but the disk cannot: one job's writes delay
// every other's syncs. So each stage begins only when the one before it has ended.
type stage int

const (
	// building is for builds and lints. When the kernel writes out what they leave, a sync can take most of a second.
	building stage = iota - 1
	// checking is for tests, whose limits are wide.
	checking
	// drilling is for clusters under load, which are held to time limits. Only a few run at once.
	drilling
	// alone is for a job that measures the machine, or fills it. It gets every core.
	alone
	// showing is for the scripts of known bugs. Some fill the disk or the memory, so they come after all that must pass.
	showing
	// anytime is for a job that writes nothing and keeps its own time. It takes the cores that the other stages leave.
	anytime
)

// lanes is how many jobs of the drilling stage share the disk (journal/ci.md).
const lanes = 3

// queue decides when each job starts, and on which cores.
type queue struct {
	waiting []*job // by the time that must pass from their start to the end of all that needs them, longest first
	running map[*job][]int
	passed  map[*job]bool // of those that have ended
	free    []int
	cores   int
}

// newQueue takes jobs that come after those that they need, and ask for no more cores than there are.
func newQueue(jobs []*job, cores []int) *queue {
	ahead := map[*job]time.Duration{}
	for _, j := range slices.Backward(jobs) {
		ahead[j] += j.usual
		for _, needed := range j.needs {
			ahead[needed] = max(ahead[needed], ahead[j])
		}
	}
	waiting := slices.Clone(jobs)
	slices.SortStableFunc(waiting, func(a, b *job) int { return cmp.Compare(ahead[b], ahead[a]) })
	return &queue{waiting: waiting, running: map[*job][]int{}, passed: map[*job]bool{}, free: slices.Clone(cores), cores: len(cores)}
}

func (q *queue) empty() bool { return len(q.waiting)+len(q.running) == 0 }

// start returns a job that may start now and its cores, or else nil.
func (q *queue) start() (*job, []int) {
	j := q.next()
	if j == nil || j.cores > len(q.free) { // No shorter job passes it, or a wide one would never find room.
		return nil, nil
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(other *job) bool { return other == j })
	q.running[j], q.free = slices.Clone(q.free[:j.cores]), q.free[j.cores:]
	return j, q.running[j]
}

func (q *queue) next() *job {
	now := q.stage()
	if now == alone || now == drilling && q.runningIn(drilling) == lanes {
		if j := q.firstReady(anytime); j != nil || now == drilling {
			return j
		}
	}
	// As the last tests end, seeds would take every core, and keep the first drills waiting for minutes.
	if now == checking && q.runningIn(anytime) >= q.cores/3 && q.firstReady(drilling) != nil {
		return q.firstReady(now)
	}
	return cmp.Or(q.firstReady(now), q.firstReady(anytime))
}

// stage is the earliest one that has a job which has not ended.
func (q *queue) stage() stage {
	earliest := anytime
	for _, j := range q.waiting {
		earliest = min(earliest, j.stage)
	}
	for j := range q.running {
		earliest = min(earliest, j.stage)
	}
	return earliest
}

func (q *queue) runningIn(s stage) (count int) {
	for j := range q.running {
		if j.stage == s {
			count++
		}
	}
	return count
}

func (q *queue) firstReady(s stage) *job {
	heavyRuns := false
	for j := range q.running {
		heavyRuns = heavyRuns || j.heavy
	}
	for _, j := range q.waiting {
		if j.stage == s && !(j.heavy && heavyRuns) && !slices.ContainsFunc(j.needs, func(needed *job) bool { return !q.passed[needed] }) {
			return j
		}
	}
	return nil
}

// end frees a job's cores. It returns the jobs that can now never start, because they need one that failed.
func (q *queue) end(j *job, passed bool) (doomed []*job) {
	q.free = append(q.free, q.running[j]...)
	slices.Sort(q.free)
	delete(q.running, j)
	q.passed[j] = passed
	if passed {
		return nil
	}
	for {
		i := slices.IndexFunc(q.waiting, func(other *job) bool { return slices.Contains(other.needs, j) })
		if i < 0 {
			return doomed
		}
		other := q.waiting[i]
		q.waiting = slices.Delete(q.waiting, i, i+1)
		doomed = append(append(doomed, other), q.end(other, false)...)
	}
}
