package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// tick is the timeline's step.
const tick = 500 * time.Millisecond

// timeline is what happened during a run, beside the probes' record.
type timeline struct {
	start, end history.Time
	// hostStalls were seen by the probes on the cores, and noise was made on purpose.
	hostStalls, noise stalls

	mu        sync.Mutex
	events    []event
	samples   []sample
	intervals []interval
	failures  map[view.ChainID]failure // the store workload's last on each chain
	newest    []control.ChainStatus    // from the last leader that answered
	views     history.Finding
}

type event struct {
	at   history.Time
	kind eventKind
	text string
}

type eventKind string

const (
	harm   eventKind = "harm"
	cure   eventKind = "cure"
	remark eventKind = "remark"
)

// sample is the managers' view of the cluster at one time.
type sample struct {
	at                 history.Time
	majority           bool
	views, short, down int // views issued so far, and chains
}

type interval struct {
	at history.Time // its end
	workload.Interval
}

type failure struct {
	at   history.Time
	text string
}

func newTimeline() *timeline { return &timeline{failures: map[view.ChainID]failure{}} }

func (r *run) note(format string, args ...any) { r.event(remark, format, args...) }

func (r *run) event(kind eventKind, format string, args ...any) {
	e := event{history.Now(), kind, fmt.Sprintf(format, args...)}
	fmt.Fprintf(r.options.Log, "%6.1fs  %s\n", e.at.Sub(r.timeline.start).Seconds(), e.text)
	r.timeline.mu.Lock()
	defer r.timeline.mu.Unlock()
	r.timeline.events = append(r.timeline.events, e)
}

func (t *timeline) addInterval(i workload.Interval) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.intervals = append(t.intervals, interval{history.Now(), i})
}

func (t *timeline) addFailure(f workload.Failure) {
	if strings.HasPrefix(f.Error, "MOVED") {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failures[view.ChainID(f.Chain)] = failure{history.Now().Add(-time.Since(f.At)), f.Node + ": " + f.Error}
}

func (t *timeline) lastFailure(chain view.ChainID) failure {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failures[chain]
}

func (r *run) watchManagers(ctx context.Context) {
	for ticks := time.Tick(tick); ; {
		status, _ := r.cluster.Status(ctx) // There is none while every manager is down.
		r.timeline.addSample(status)
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (t *timeline) addSample(status *control.Status) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := sample{at: history.Now(), majority: status != nil && status.Leader != ""}
	if s.majority {
		for _, was := range t.newest {
			var now control.ChainStatus
			if c := status.Chain(was.ID); c != nil { // A retired chain is listed for longer than a drill lasts.
				now = *c
			}
			t.views.Case(now.View > was.View || now.View == was.View && slices.Equal(now.Members, was.Members),
				"chain %d had view %d %v, and at %v %s gave view %d %v", was.ID, was.View, was.Members, s.at, status.Leader, now.View, now.Members)
		}
		t.newest = status.Chains
	}
	if status != nil {
		for _, c := range status.Chains {
			s.views += int(c.View)
			if !c.Writable {
				s.down++
			}
			if len(c.Members) < status.Settings.Replicas {
				s.short++
			}
		}
	}
	t.samples = append(t.samples, s)
}
