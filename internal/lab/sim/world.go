package sim

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// world is one run.
type world struct {
	shape   shape
	options Options
	rand    *rand.Rand
	now     time.Duration // true time, which no simulated process can read
	queue   queue
	result  Result

	nodes   []*node
	byName  map[string]*node
	network network
	manager manager
	chains  []*oracle
	clients clients
	nemesis nemesis
}

func newWorld(seed uint64, options Options) *world {
	w := &world{options: options, rand: rand.New(rand.NewPCG(seed, 0)), byName: map[string]*node{}}
	w.result.Seed = seed
	w.shape = w.drawShape(options)
	return w
}

// boot starts the processes and the clients.
func (w *world) boot() {
	w.tracef("%v", w.shape)
	w.manager.world = w
	for id := range w.shape.settings.Chains {
		w.chains = append(w.chains, newOracle(w, id))
	}
	for i := range w.shape.nodes {
		w.addNode(i % w.shape.machines)
	}
	w.newAccounts()
	w.manager.create()
	w.startClients()
}

// event is something that will happen. If it belongs to a node, it waits while
// that is paused, and is dropped if the process that it was meant for has ended.
type event struct {
	at   time.Duration
	node *node
	life int
	run  func()
}

const anyLife = 0

func (w *world) after(d time.Duration, run func()) { w.queue.push(event{at: w.now + d, run: run}) }

// runUntil reports whether done came true within the limit. It asks every few simulated milliseconds.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); w.run(20 * ms) {
		if w.now >= end {
			return false
		}
	}
	return true
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.queue) > 0 && w.queue[0].at <= end {
		e := w.queue.pop()
		w.now = e.at
		w.result.Events++
		switch n := e.node; {
		case n == nil:
			e.run()
		case !n.up || e.life != anyLife && e.life != n.life:
		case n.paused:
			n.deferred = append(n.deferred, e)
		default:
			e.run()
		}
	}
	w.now = end
}

// queue is a binary heap by time. container/heap would box every event.
type queue []event

func (q *queue) push(e event) {
	*q = append(*q, e)
	h, i := *q, len(*q)-1
	for ; i > 0 && h[(i-1)/2].at > e.at; i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i] = e
}

func (q *queue) pop() event {
	h := *q
	first, last := h[0], h[len(h)-1]
	*q = h[:len(h)-1]
	i := 0
	for child := 1; child < len(*q); child = 2*i + 1 {
		if child+1 < len(*q) && h[child+1].at < h[child].at {
			child++
		}
		if h[child].at >= last.at {
			break
		}
		h[i], i = h[child], child
	}
	h[i] = last
	return first
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

// upTo returns a time in [0, d].
func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// about returns a time within half of d.
func (w *world) about(d time.Duration) time.Duration { return d/2 + w.upTo(d) }

func (w *world) leases(count float64) time.Duration {
	return time.Duration(count * float64(w.shape.settings.Lease))
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

func (w *world) tracef(format string, args ...any) {
	if w.options.Trace != nil {
		fmt.Fprintf(w.options.Trace, "%10.6f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// fail ends the run.
func (w *world) fail(check Check, format string, args ...any) {
	w.result.Failure = &Failure{check, w.now, fmt.Sprintf(format, args...)}
	panic(w.result.Failure)
}
