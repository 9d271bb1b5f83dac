package courier

import (
	"slices"
	"sync"
)

// hands runs each job on a goroutine of its own, and may keep that goroutine for a later job.
// Running a write takes a deep stack, which a new goroutine would have to grow several times.
// The zero hands keeps none.
type hands struct {
	mu     sync.Mutex
	keeps  bool
	idle   []chan func()
	unused int // so many of the first have been idle since the last review
}

// do never waits for another job.
func (h *hands) do(job func()) {
	h.mu.Lock()
	last := len(h.idle) - 1
	if last < 0 {
		h.mu.Unlock()
		go h.work(job)
		return
	}
	jobs := h.idle[last] // Its stack is the likeliest to be in the processor's cache.
	h.idle, h.unused = h.idle[:last], min(h.unused, last)
	h.mu.Unlock()
	jobs <- job
}

func (h *hands) work(first func()) {
	jobs := make(chan func(), 1)
	jobs <- first
	for job := range jobs {
		job()
		if !h.keep(jobs) {
			return
		}
	}
}

func (h *hands) keep(jobs chan func()) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.keeps {
		h.idle = append(h.idle, jobs)
	}
	return h.keeps
}

// review ends the goroutines that have had no job since the last review. If none are to be kept from now on, it ends all idle ones.
func (h *hands) review(keeps bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !keeps {
		h.unused = len(h.idle)
	}
	for _, jobs := range h.idle[:h.unused] {
		close(jobs)
	}
	h.idle = slices.Delete(h.idle, 0, h.unused)
	h.keeps, h.unused = keeps, len(h.idle)
}
