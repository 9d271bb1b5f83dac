package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/echo"
)

// echoing gives each node an echo.Watch (A1), and the ways of being late. Only the story of stepping aside has one.
// Its methods do nothing on nil.
type echoing struct {
	watchers map[*node]*watcher
	ailments map[*node]ailment
}

// ailment is what makes a node late. It outlasts a restart.
type ailment struct {
	stalledUntil         time.Duration
	syncTakes, linksTake time.Duration // beyond the usual
	// In each second it uses a core for usesCore beyond the usual, and waits for one for awaitsCore.
	usesCore, awaitsCore time.Duration
	losesCores           time.Duration // to its hypervisor, in each second
}

// watcher is the echo.Host of one process.
type watcher struct {
	*node
	watch      *echo.Watch
	told       view.Lateness
	due        time.Duration
	log, probe timedSync
	last       echo.Disk
	// It has used a core, waited for one, and been robbed of its cores for so long, until countedAt.
	used, queued, stolen, countedAt time.Duration
}

// timedSync is the newest sync of a file, in true time.
type timedSync struct{ began, ends time.Duration }

func (e *echoing) start(n *node) {
	if e == nil {
		return
	}
	w := &watcher{node: n}
	w.watch, e.watchers[n] = echo.New(w), w
	w.lookWithin(n.upTo(100 * ms))
}

func (e *echoing) lateness(n *node) view.Lateness {
	if e == nil {
		return view.Lateness{}
	}
	return e.watchers[n].told
}

// linkDelay is what sick nodes add to a message between them. A nil node is the manager.
func (e *echoing) linkDelay(from, to *node) time.Duration {
	if e == nil {
		return 0
	}
	return e.ailments[from].linksTake + e.ailments[to].linksTake
}

// beginSync returns how long a sync of the node's log takes, given what a sound disk would.
func (e *echoing) beginSync(n *node, usual time.Duration) time.Duration {
	if e == nil {
		return usual
	}
	w := e.watchers[n]
	w.last.Entries++
	return w.begin(&w.log, usual)
}

func (w *watcher) begin(s *timedSync, usual time.Duration) time.Duration {
	ailment := w.echoing.ailments[w.node]
	takes := usual + ailment.syncTakes + max(ailment.stalledUntil-w.now, 0)
	*s = timedSync{w.now, w.now + takes}
	w.after(takes, func() { w.last.Took, w.last.Ended = takes, w.time() })
	return takes
}

func (w *watcher) lookWithin(d time.Duration) {
	due := w.now + d
	w.due = due
	w.after(d, func() {
		if w.due == due {
			w.look()
		}
	})
}

func (w *watcher) look() {
	if w.latest != nil {
		w.meet(w.latest)
	}
	w.countCores()
	next := w.watch.Look(w.time())
	if w.watch.WantsQueued(w.time()) {
		w.watch.NoteQueued(w.time(), w.queued)
		w.watch.NoteStolen(w.time(), w.stolen)
	}
	if late := w.watch.Lateness(); late != w.told {
		w.tracef("%v says of itself: %q, %v against %v", w.node, late.Cause, late.Takes, late.Peers)
		w.told = late
		w.report()
	}
	w.lookWithin((next - w.time()) * 102 / 100) // long enough for the slowest clock
}

func (w *watcher) countCores() {
	const usual = 100 * ms
	ailment, passed := w.echoing.ailments[w.node], (w.now - w.countedAt).Seconds()
	w.used += time.Duration(passed * float64(usual+ailment.usesCore))
	w.queued += time.Duration(passed * float64(ailment.awaitsCore))
	w.stolen += time.Duration(passed * float64(ailment.losesCores))
	w.countedAt = w.now
}

func (w *watcher) meet(m *view.Map) {
	self, names, learning := w.info.Name, map[string]bool{}, false
	for id := range m.Chains {
		if a := m.Chain(view.ChainID(id)); w.isNamedIn(a) {
			learning = learning || !a.View.Names(self)
			for _, member := range a.View.Members {
				names[member.Node] = true
			}
		}
	}
	delete(names, self)
	var peers []echo.Peer
	for _, name := range slices.Sorted(maps.Keys(names)) {
		peers = append(peers, echo.Peer{Name: name, Distance: m.RoundTrip(self, name)})
	}
	w.watch.Meet(peers, m.Timing(), learning)
}

func (w *watcher) Send(name string, e echo.Echo) {
	to := w.byName[name]
	w.transmit(w.node, to, func() {
		if peer := w.echoing.watchers[to]; peer.watch.Receive(to.time(), w.info.Name, e) {
			peer.lookWithin(0)
		}
	})
}

func (w *watcher) Disk() echo.Disk {
	disk := w.last
	disk.Backlog = int64(len(w.disk.appends))
	for _, s := range []timedSync{w.log, w.probe} {
		if w.now < s.ends {
			disk.Waiting = max(disk.Waiting, w.now-s.began)
		}
	}
	return disk
}

func (w *watcher) Probe() {
	if w.now >= w.probe.ends {
		w.begin(&w.probe, w.disk.delay(w.shape.syncTime))
	}
}

func (w *watcher) CPU() time.Duration { return w.used }
