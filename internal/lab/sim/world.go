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

	nodes     []*node
	byName    map[string]*node
	network   network
	geography geography
	manager   manager
	panel     panel
	group     *group // nil unless the managers have disks
	chains    []*oracle
	clients   clients
	market    market
	moves     *moves     // nil unless chains split and merge
	echoing   *echoing   // nil unless nodes step aside
	fullLinks *fullLinks // nil unless links fill
	nemesis   nemesis
	// dayShift is how far every machine's time of day is ahead of the true time, beside its own error.
	dayShift time.Duration
	// crept says that small steps of all clocks may have taken the trusted time ahead.
	// startedInDoubt says that all nodes have started among wrong clocks, so that their trusted time lacks the outage.
	crept, startedInDoubt bool
	// relapsed says that promise 1 no longer holds; see relapsing.
	relapsed bool
	// forgetsGaps has the nodes told of no gap, as if the chains had restarted many times since.
	forgetsGaps bool
	// watched says that most crashes are of the process alone, and that its watcher proves them (L13).
	watched bool
	// pairsFrom is when promises may begin to stand.
	pairsFrom time.Duration
	work      work
}

// newWorld gives each story of a seed its own stream of random draws.
func newWorld(seed, story uint64, options Options) *world {
	w := &world{options: options, rand: rand.New(rand.NewPCG(seed, story)), byName: map[string]*node{}}
	w.result.Seed = seed
	w.shape = w.drawShape(options)
	w.pairsFrom = [...]time.Duration{0, 0, 0, 3 * time.Second, time.Hour}[seed%5]
	return w
}

func (w *world) startProcesses() {
	w.tracef("%v", w.shape)
	w.manager.world = w
	for id := range w.shape.settings.Chains {
		w.chains = append(w.chains, newOracle(w, id))
	}
	for i := range w.shape.nodes {
		w.addNode(i % w.shape.machines)
	}
	w.appointWitnesses()
	w.after(200*ms, w.keepWritingOff)
}

// boot starts the processes and the clients.
func (w *world) boot() {
	w.startProcesses()
	if w.moves != nil { // That story brings its own clients.
		w.manager.create()
		return
	}
	w.newAccounts()
	w.manager.create()
	w.startClients()
	w.openMarket()
}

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

func (w *world) leases(count float64) time.Duration {
	return time.Duration(count * float64(w.shape.settings.Lease))
}

func (w *world) tracef(format string, args ...any) {
	if w.options.Trace != nil {
		fmt.Fprintf(w.options.Trace, "%10.6f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// fail ends the run.
func (w *world) fail(check Check, format string, args ...any) {
	if w.relapsed && check != LastCopyKept && check != HeirsHalt && check != ChainsEnd {
		return
	}
	w.result.Failure = &Failure{check, w.now, fmt.Sprintf(format, args...)}
	panic(w.result.Failure)
}

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

const ms = time.Millisecond
