package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Observations is what one leader has heard since it took the lead. A new leader
// starts afresh (M1). It is not safe for concurrent use.
type Observations struct {
	began           time.Time
	heldUpUntil     time.Time // when a very slow commit last ended
	scannedAt       time.Time // when a node last reported a scan
	nodes           map[string]*heard
	histories       map[string]view.History
	regionOutAt     map[string]time.Time // when most of a region's nodes were last away
	cellsReviewedAt time.Time
	arbitration
	weights
	rest
	focus focus
	desk  desk
}

// longestGap is more than ever passes between two hearings of a node that runs, whatever the
// lease. A node's count of stalls is not enough: its first word on waking may not have it yet.
const longestGap = 1200 * time.Millisecond

// heard is the latest word from one node.
type heard struct {
	report      *view.NodeReport
	reports     int // how many this process has sent
	at          time.Time
	startedAt   time.Time // when this leader first heard from this process
	stalledAt   time.Time // when it last restarted, woke from a stall, or got back in touch
	copyingAt   time.Time // when it last reported a snapshot on its way in, or keys on their way into memory
	busyAt      time.Time // when it last reported that it was short of CPU
	diskStallAt time.Time // when it last reported a write that was waiting for its disk
	// It has reported that it is late since lateSince, and was last late at lateAt.
	lateSince, lateAt time.Time
	disconnected      bool
	hasLost           bool           // packets, at some time
	replicas          []testimony    // sorted by chain
	ids               []view.ChainID // of the replicas, side by side for a quick search
	logs              []*view.Report // those of the replicas that are not members, and tell where their logs end
	diverged          []view.ChainID
	vettedAt          uint64 // the version of a State that has every view which the replicas know (M4), or 0
	eventful          bool   // some replica complains, copies or is behind, so each report adds to its story
	episodes          map[grievance]episode
}

// testimony is a replica's report, and when it has been complaining.
type testimony struct {
	*view.Report
	silentSince  time.Time // since when it has been calling someone silent in that view
	complainedAt time.Time // when it last called anyone silent or slow, in any view
	// closest is the fewest entries that this learner has been behind, mostGained its best in bytes, and gainedAt
	// when it last bettered either. One that only keeps its distance would never join.
	closest    view.Seq
	mostGained int64
	gainedAt   time.Time
}

func (t *testimony) noteGain(now time.Time) {
	switch {
	case t.Behind == 0:
	case t.closest == 0:
		t.closest, t.mostGained, t.gainedAt = t.Behind, t.Gained, now
	case t.Behind < t.closest || t.Gained > t.mostGained:
		t.closest, t.mostGained, t.gainedAt = min(t.closest, t.Behind), max(t.mostGained, t.Gained), now
	}
}

// grievance is what any of a node's replicas says of another node.
type grievance struct {
	about string
	fault Fault
}

// episode is the latest unbroken run of reports that had a grievance.
type episode struct {
	began, ended time.Time // the first and the last of them
	latest       int       // the count of reports at the last of them
}

// NewObservations returns the observations of a manager that takes the lead now.
func NewObservations(now time.Time) *Observations {
	o := &Observations{began: now, nodes: map[string]*heard{}, histories: map[string]view.History{}, regionOutAt: map[string]time.Time{}}
	o.released, o.declaredLost = map[string]map[view.ChainID]view.Number{}, map[string]time.Time{}
	o.stored = map[string]*State{}
	o.usages = map[string]*view.Usage{}
	return o
}

// Hear records a node's report, which must not be changed afterwards.
func (o *Observations) Hear(report *view.NodeReport, now time.Time) {
	before := o.nodes[report.Node.Name]
	if o.isNews(before, report, now) {
		o.newsOf(report.Node.Name)
		// Another history may be of any chain (C5).
		if len(report.Damaged) > 0 || slices.ContainsFunc(report.Replicas, func(r view.Report) bool { return r.Diverged }) {
			o.news()
		}
	}
	restarted := before != nil && before.report.Process != report.Process
	if before == nil || restarted {
		before = &heard{report: report, at: now, startedAt: now, episodes: map[grievance]episode{}}
	}
	h := new(*before)
	h.report, h.at, h.disconnected = report, now, false
	h.reports++
	if report.Loading {
		h.copyingAt = now
	}
	if report.DiskStall > 0 {
		h.diskStallAt = now
	}
	if report.Scanning {
		o.scannedAt = later(o.scannedAt, now)
	}
	if wasLate := before.report.Late.Cause != ""; wasLate || report.Late.Cause != "" {
		h.lateAt = now
		if !wasLate || h.reports == 1 {
			h.lateSince = now
		}
	}
	if report.Busy {
		h.busyAt = now
	}
	if restarted || report.Stalls != before.report.Stalls || now.Sub(before.at) > longestGap {
		h.stalledAt = now
	}
	note := func(fault Fault, names []string) {
		for _, name := range names {
			e, known := h.episodes[grievance{name, fault}]
			if !known || e.latest < before.reports {
				e.began = now
			}
			h.episodes[grievance{name, fault}] = episode{e.began, now, h.reports}
		}
	}
	note(Lossy, report.Lossy)
	h.hasLost = h.hasLost || len(report.Lossy) > 0
	o.nodes[report.Node.Name] = h
	if n := len(report.Replicas); n > 0 && n == len(h.replicas) && &report.Replicas[0] == &before.report.Replicas[0] && !h.eventful && !report.Loading {
		return
	}
	h.replicas, h.ids, h.eventful = make([]testimony, len(report.Replicas)), make([]view.ChainID, len(report.Replicas)), false
	for i := range report.Replicas {
		t := testimony{Report: &report.Replicas[i], silentSince: now}
		if was := before.replica(t.Chain); was != nil {
			t.complainedAt = was.complainedAt
			if was.View == t.View && overlap(was.Silent, t.Silent) {
				t.silentSince = was.silentSince
			}
			if was.Incarnation == t.Incarnation && !report.Loading { // It may fall back while it loads.
				t.closest, t.mostGained, t.gainedAt = was.closest, was.mostGained, was.gainedAt
			}
		}
		t.noteGain(now)
		if len(t.Silent)+len(t.Slow) > 0 {
			t.complainedAt = now
			note(Silent, t.Silent)
			note(Slow, t.Slow)
		}
		if t.Copy != nil {
			h.copyingAt = now
		}
		h.replicas[i] = t
		h.eventful = h.eventful || len(t.Silent)+len(t.Slow) > 0 || t.Copy != nil || t.Behind > 0
	}
	slices.SortFunc(h.replicas, func(a, b testimony) int { return cmp.Compare(a.Chain, b.Chain) })
	h.logs, h.diverged, h.vettedAt = nil, nil, 0
	for i, t := range h.replicas {
		h.ids[i] = t.Chain
		if t.Log != nil {
			h.logs = append(h.logs, t.Report)
		}
		if t.Diverged {
			h.diverged = append(h.diverged, t.Chain)
		}
	}
}

// HearHistory records the newest map that a node has known, in this run or an earlier one (M4).
// It must come no later than the node's first report to this leader.
func (o *Observations) HearHistory(node string, h view.History) {
	o.idle = o.idle && o.histories[node].Version == h.Version
	o.histories[node] = h
}

// Committed records how long a decision took to commit. No node could act on it meanwhile, so a long wait must not count against a learner.
func (o *Observations) Committed(s *State, began, ended time.Time) {
	if ended.Sub(began) >= (stuckAfter / 2).of(s.Settings.Lease) {
		o.heldUpUntil = ended
	}
}

// Disconnect records that the node's connection to the leader has closed. Calling
// it is optional: it spares the planner the wait for the last report to grow old.
func (o *Observations) Disconnect(node string) {
	if h := o.nodes[node]; h != nil && !h.disconnected {
		h.disconnected = true
		o.newsOf(node)
	}
}

// Reaches reports whether the leader is in touch with the node.
func (o *Observations) Reaches(s *State, node string, now time.Time) bool {
	h := o.nodes[node]
	return h != nil && !h.disconnected && now.Sub(h.at) < cmp.Or(s.Settings.Lease, view.DefaultSettings().Lease)
}

// IsFresh reports whether the leader is so new that a node which it has not heard may well be running.
func (o *Observations) IsFresh(s *State, now time.Time) bool {
	return now.Sub(o.began) < awayAfter.of(s.Settings.Lease)
}

// quietFor is how long this leader has not heard from the node.
func (o *Observations) quietFor(node string, now time.Time) time.Duration {
	if h := o.nodes[node]; h != nil {
		return now.Sub(h.at)
	}
	return now.Sub(o.began)
}

func (h *heard) replica(chain view.ChainID) *testimony {
	i, ok := slices.BinarySearch(h.ids, chain)
	if !ok {
		return nil
	}
	return &h.replicas[i]
}

func overlap(a, b []string) bool {
	return slices.ContainsFunc(a, func(name string) bool { return slices.Contains(b, name) })
}
