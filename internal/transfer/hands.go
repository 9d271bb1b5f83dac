package transfer

import "sync"

// hands runs each job on a goroutine of its own, and may keep that goroutine for a later job.
// Running a write takes a deep stack, which a new goroutine would have to grow several times.
// The zero hands keeps none.
type hands struct {
	mu    sync.Mutex
	keeps bool
	idle  []chan func()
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
	h.idle = h.idle[:last]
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

// dismissIdle ends the goroutines that have no job, and says whether to keep any from now on.
func (h *hands) dismissIdle(keepLater bool) {
	h.mu.Lock()
	idle := h.idle
	h.idle, h.keeps = nil, keepLater
	h.mu.Unlock()
	for _, jobs := range idle {
		close(jobs)
	}
}
