package manager

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// observer hands the nodes' reports to the planner. It fetches them when they are
// needed, so that no node's stream ever waits for a round of planning.
type observer struct {
	hub     *control.Hub
	machine *machine

	mu       sync.Mutex
	term     uint64 // the term in which this manager leads, or 0
	timeline uint32 // drawn anew for each term (M4)
	seen     *plan.Observations
	heard    map[string]control.Heard // what seen has been given
}

func newObserver(hub *control.Hub, machine *machine) *observer {
	o := &observer{hub: hub, machine: machine}
	o.lead(0)
	return o
}

// lead forgets everything: a new leader has heard nothing yet (M2).
func (o *observer) lead(term uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.term, o.seen, o.heard = term, plan.NewObservations(time.Now()), map[string]control.Heard{}
	o.timeline = max(rand.Uint32(), 1)
}

func (o *observer) hearReleased(by string, views []view.Ref) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.seen.HearReleased(by, views)
}

func (o *observer) hearStored(by string, s *plan.State) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.seen.HearStored(by, s)
}

func (o *observer) committed(s *plan.State, began time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.seen.Committed(s, began, time.Now())
}

// sight is the observer's knowledge, lent for the length of one call.
type sight struct {
	seen     *plan.Observations
	heard    map[string]control.Heard
	now      time.Time
	leading  bool
	timeline uint32
}

func (o *observer) look(use func(*state, sight)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// In the other order, a report could know a view that the state does not (M4).
	reports := o.hub.Heard()
	current := o.machine.state()
	s := current.Plan
	o.seen.Appoint(current.Witnesses)
	for _, heard := range reports {
		name, cluster := heard.Report.Node.Name, heard.Report.Cluster
		stranger := s.Initialized() && cluster != "" && cluster != s.Settings.Cluster
		if stranger || o.term != 0 && heard.Term != o.term || heard == o.heard[name] {
			continue
		}
		o.heard[name] = heard
		o.seen.Hear(heard.Report, heard.At)
		if heard.Traffic != nil {
			o.seen.HearUsage(name, heard.Traffic.Usage)
		}
		if heard.History != nil {
			o.seen.HearHistory(name, *heard.History)
		}
		if !heard.Connected {
			o.seen.Disconnect(name)
		}
	}
	use(current, sight{seen: o.seen, heard: o.heard, now: time.Now(), leading: o.term != 0, timeline: o.timeline})
}
