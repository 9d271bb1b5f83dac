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
	// shared says how many of its cores may each serve one other job too.
	shared int
	// quiet keeps the background off its cores.
	quiet bool
	// heavy marks a drill that takes so much of the disk that no other heavy one may run beside it.
	heavy bool
	usual cost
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
	// alone is for a job that measures the machine, or fills it. Only the background runs beside it.
	alone
	// background is for a job that writes nothing and keeps its own time. It runs during every stage, at idle priority,
	// on all the cores that no quiet job has. So it takes only what other jobs leave unused.
	background
)

// lanes is how many jobs of the drilling stage share the disk (journal/ci.md).
const lanes = 3

// queue decides when each job starts, and on which cores.
type queue struct {
	cores   []int
	waiting []*job         // by the time that must pass from their start to the end of all that needs them, longest first
	running map[*job][]int // with its cores, of which the shared ones come last; a job of the background has none
	passed  map[*job]bool  // of those that have ended
}

// newQueue takes jobs that come after those that they need, and ask for no more cores than there are.
func newQueue(jobs []*job, cores []int) *queue {
	ahead := map[*job]time.Duration{}
	for _, j := range slices.Backward(jobs) {
		if j.stage != background { // Its time depends on its neighbours, so the background keeps the order that it came in.
			ahead[j] += j.usual.took
		}
		for _, needed := range j.needs {
			ahead[needed] = max(ahead[needed], ahead[j])
		}
	}
	waiting := slices.Clone(jobs)
	slices.SortStableFunc(waiting, func(a, b *job) int { return cmp.Compare(ahead[b], ahead[a]) })
	return &queue{cores: cores, waiting: waiting, running: map[*job][]int{}, passed: map[*job]bool{}}
}

func (q *queue) empty() bool { return len(q.waiting)+len(q.running) == 0 }

// start returns a job that may start now and its cores, or else nil.
func (q *queue) start() (*job, []int) {
	threads := 0 // of the background
	for j := range q.running {
		if j.stage == background {
			threads += j.cores
		}
	}
	open := len(q.backgroundCores())
	if j := q.next(); j != nil { // No shorter job passes it, or a wide one would never find room.
		if j.quiet && j.cores == open && threads > 0 {
			return nil, nil // The background would have nowhere to go, so it must run dry first.
		}
		if cores := q.roomFor(j); cores != nil {
			return q.begin(j, cores)
		}
	}
	if j := q.firstReady(background); j != nil && threads < open {
		return q.begin(j, nil)
	}
	return nil, nil
}

func (q *queue) begin(j *job, cores []int) (*job, []int) {
	q.waiting = slices.DeleteFunc(q.waiting, func(other *job) bool { return other == j })
	q.running[j] = cores
	return j, cores
}

// next returns the job whose turn it is, outside the background.
func (q *queue) next() *job {
	now := q.stage()
	if now == background || now == drilling && q.runningIn(drilling) == lanes || now == alone && q.runningIn(alone) > 0 {
		return nil
	}
	return q.firstReady(now)
}

// roomFor returns cores for a job, the shared ones last, or nil if there are too few.
func (q *queue) roomFor(j *job) []int {
	const half, whole = 1, 2
	booked := map[int]int{}
	for other, cores := range q.running {
		for i, core := range cores {
			if i < other.cores-other.shared {
				booked[core] += whole
			} else {
				booked[core] += half
			}
		}
	}
	var free, halves []int
	for _, core := range q.cores {
		switch booked[core] {
		case 0:
			free = append(free, core)
		case half:
			halves = append(halves, core)
		}
	}
	halves = halves[:min(j.shared, len(halves))]
	if len(free)+len(halves) < j.cores {
		return nil
	}
	return slices.Concat(free[:j.cores-len(halves)], halves)
}

// backgroundCores returns the cores that no quiet job has.
func (q *queue) backgroundCores() []int {
	open := slices.Clone(q.cores)
	for j, cores := range q.running {
		if j.quiet {
			open = slices.DeleteFunc(open, func(core int) bool { return slices.Contains(cores, core) })
		}
	}
	return open
}

// stage is the earliest one that has a job which has not ended.
func (q *queue) stage() stage {
	earliest := background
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
