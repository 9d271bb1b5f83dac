package control

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// reportGap is the least time between two reports, and gatherDelay lets the
	// changes that one event causes in many replicas share the first.
	reportGap   = 10 * time.Millisecond
	gatherDelay = 2 * time.Millisecond
	// reportGapPerNode is added for each node of the cluster, so that the leader gets at most 20,000 reports a second.
	reportGapPerNode = 50 * time.Microsecond
	// reportHangsAfter is how long a node stands by its last report while the next is being taken.
	reportHangsAfter = 5 * time.Second

	longestBeat     = 500 * time.Millisecond
	trafficPeriod   = 900 * time.Millisecond
	questionTimeout = time.Second
)

// ErrNoMajority means that no manager confirmed that it leads a majority.
var ErrNoMajority = errors.New("no manager has confirmed a majority")

// SessionOptions say whom a Session talks to, and for whom.
type SessionOptions struct {
	Managers []string
	Network  transport.Network
	Logger   *slog.Logger
	// Report is called for each report that is sent. It may overlap with OnMap.
	Report func() view.NodeReport
	// OnMap is called with one map at a time. Versions never fall. An error ends Run.
	OnMap func(*view.Map) error
	// OnNearby answers AskNearby. It must not block.
	OnNearby func(question uint64)
	// Dir, if set, is where the node's view.MapSummary and view.History are kept.
	Dir string
	// Traffic, if set, is called about once a second.
	Traffic func() Traffic
}

// Session is a node's side of its talk with the managers.
type Session struct {
	options  SessionOptions
	changed  wait.Signal // the report is out of date
	mapped   wait.Signal // latest has not been handed to OnMap
	followed wait.Signal // history is not on disk yet
	unled    wait.Signal // the leader has gone
	led      wait.Signal // one has come
	start    func(*link) // set by Run
	began    time.Time   // likewise

	saving       sync.Mutex // held while the history is written
	savedVersion atomic.Uint64

	mu         sync.Mutex
	links      []*link
	leader     *link // the link that claims the highest term, or nil
	latest     *view.Map
	halted     bool     // a manager has raised M4's alarm, which latest may not have
	doubted    []string // addresses that are left out of the maps delivered (I8); replaced, never changed
	returned   bool     // see intro
	hello      hello
	report     *encodedReport  // the newest
	taken      view.NodeReport // what that encodes
	late       view.Lateness   // see SetLate
	reportAt   time.Time       // when that was finished
	beats      uint64          // counts the reports taken, changed or not
	traffic    *Traffic
	trafficAt  time.Time
	mapSummary *view.MapSummary
	history    *view.History // of the newest map of any run; replaced, never changed

	// Calls of ConfirmMajority are numbered, and an answer covers all up to its number.
	asked, confirmed, denied uint64
	answered                 chan struct{} // closed and replaced at each answer
	askedNearby              uint64
	confirmedVersion         uint64 // of the leader's map, at the last confirmation
}

// NewSession returns a session that does nothing until Run.
func NewSession(options SessionOptions) *Session {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	return &Session{options: options, changed: wait.NewSignal(), mapped: wait.NewSignal(), followed: wait.NewSignal(),
		unled: wait.NewSignal(), led: wait.NewSignal(), answered: make(chan struct{})}
}

// Run keeps in touch with the managers until ctx ends, and then returns nil.
// It returns early only for what retrying cannot mend.
func (s *Session) Run(parent context.Context) error {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	if err := s.loadSaved(); err != nil {
		return err
	}
	s.began = time.Now()
	s.takeReport()
	var running sync.WaitGroup
	s.start = func(l *link) {
		s.links = append(s.links, l)
		running.Go(func() {
			if err := l.run(ctx); err != nil {
				fail(err)
			}
		})
	}
	s.mu.Lock()
	for _, addr := range s.options.Managers {
		s.start(&link{session: s, addr: addr, due: wait.NewSignal()})
	}
	s.mu.Unlock()
	running.Go(func() { fail(s.deliverMaps(ctx)) })
	running.Go(func() { fail(s.keepHistory(ctx)) })
	s.takeReports(ctx)
	running.Wait()
	if parent.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

// Changed has a report sent soon. It never blocks.
func (s *Session) Changed() { s.changed.Wake() }

// HasLeader reports whether the node is in touch with a manager that claims to lead.
func (s *Session) HasLeader() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leader != nil
}

// LostFolder reports whether the node came with an empty folder, in the place of one that had another. It knows from the first map on.
func (s *Session) LostFolder() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.returned
}

// AwaitNoLeader waits while the node has a leader, and reports whether ctx goes on. Only one goroutine may call it.
func (s *Session) AwaitNoLeader(ctx context.Context) bool {
	for s.HasLeader() && s.unled.Wait(ctx, time.Hour) {
	}
	return ctx.Err() == nil
}

// AwaitLeader waits until the node has a leader, or ctx ends. Only one goroutine may call it.
func (s *Session) AwaitLeader(ctx context.Context) {
	for !s.HasLeader() && s.led.Wait(ctx, time.Hour) {
	}
}

// ConfirmMajority returns nil once the leader, asked after this call began, has
// confirmed its majority (W5). It fails at once while no manager claims to lead.
func (s *Session) ConfirmMajority(ctx context.Context) error {
	s.mu.Lock()
	timeout := time.NewTimer(s.latest.Timing().Confirmation(questionTimeout))
	defer timeout.Stop()
	if s.leader == nil {
		s.mu.Unlock()
		return ErrNoMajority
	}
	s.asked++
	question := s.asked
	s.leader.due.Wake()
	for s.confirmed < question && s.denied < question {
		answered := s.answered
		s.mu.Unlock()
		select {
		case <-answered:
		case <-timeout.C:
			return ErrNoMajority
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mu.Lock()
	}
	defer s.mu.Unlock()
	if s.confirmed < question {
		return ErrNoMajority
	}
	return nil
}

// NewestVersion returns a version that no node's map was past when the call began. It fails as ConfirmMajority does.
func (s *Session) NewestVersion(ctx context.Context) (uint64, error) {
	err := s.ConfirmMajority(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.confirmedVersion, err
}

func (s *Session) takeReports(ctx context.Context) {
	for last := time.Now(); ; last = time.Now() {
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
			gap := reportGap + s.forEachNode(reportGapPerNode)
			wait.Sleep(ctx, max(gap-time.Since(last), 0)+gatherDelay)
		case <-time.After(s.beat()):
		}
		s.takeReport()
	}
}

// forEachNode multiplies a time by the number of nodes in the map.
func (s *Session) forEachNode(d time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil {
		return 0
	}
	return d * time.Duration(len(s.latest.Nodes))
}

func (s *Session) beat() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest == nil {
		return longestBeat
	}
	return min(s.latest.Settings.Lease/3, longestBeat)
}

func (s *Session) takeReport() {
	select {
	case <-s.changed: // This report covers it.
	default:
	}
	report := s.options.Report()
	encoded := encodeReport(report)
	traffic := s.traffic
	if s.options.Traffic != nil && time.Since(s.trafficAt) >= trafficPeriod {
		traffic, s.trafficAt = new(s.options.Traffic()), time.Now()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.traffic = traffic
	s.taken, s.hello = report, hello{Node: report.Node, Cluster: report.Cluster, Knows: format.Known}
	s.reportAt = time.Now()
	s.publishReport(encoded)
}

// SetLate puts the node's word on itself into this and all later reports (A2). It sends the last report again with that
// word, since taking a new one waits for every replica, and one of them may be waiting for the disk.
func (s *Session) SetLate(late view.Lateness) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.late = late
	if s.report != nil {
		s.publishReport(s.report)
	}
}

// publishReport sends the encoding of the report that was last taken. The caller holds the lock.
func (s *Session) publishReport(encoded *encodedReport) {
	if s.taken.Late != s.late {
		s.taken.Late = s.late
		encoded = &encodedReport{node: encodeNode(&s.taken), replicas: encoded.replicas}
	}
	if !encoded.equal(s.report) { // Otherwise the links can tell at a glance.
		s.report = encoded
	}
	s.beats++
	for _, l := range s.links {
		if l.watched() {
			l.due.Wake()
		}
	}
}

// deliverMaps runs apart from the links, so that a slow OnMap delays no heartbeat.
func (s *Session) deliverMaps(ctx context.Context) error {
	var delivered, shown *view.Map // the last, as it came and as OnMap saw it
	var deliveredHalted bool
	var deliveredDoubts int
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.mapped:
		}
		s.mu.Lock()
		latest, halted, doubted := s.latest, s.halted, s.doubted
		s.mu.Unlock()
		if latest == delivered && halted == deliveredHalted && len(doubted) == deliveredDoubts {
			continue
		}
		delivered, deliveredHalted, deliveredDoubts = latest, halted, len(doubted)
		latest = without(latest, doubted)
		if halted {
			latest = latest.Alarmed()
		}
		if err := format.Known.Check("the cluster", latest.Settings.RequiredFormat); err != nil {
			return err
		}
		if err := s.saveMapSummary(latest, shown); err != nil {
			return err
		}
		if err := s.options.OnMap(latest); err != nil {
			return err
		}
		if s.concerns(latest, shown) {
			s.Changed()
		}
		shown = latest
	}
}

// concerns reports whether what has changed since the map before, which is nil at first, may show in the node's report.
func (s *Session) concerns(m, before *view.Map) bool {
	s.mu.Lock()
	name, report := s.hello.Node.Name, s.report
	s.mu.Unlock()
	for id, entry := range m.ChangedSince(before) {
		if report.replica(id) != nil || entry.Names(name) {
			return true
		}
	}
	return before == nil || m.Settings != before.Settings
}

// receive takes a manager's message.
func (s *Session) receive(from *link, message fromManager) error {
	if message.Refusal != nil {
		return message.Refusal
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if message.Intro != nil {
		if err := from.meet(*message.Intro); err != nil {
			return err
		}
	}
	// The stream would keep this node's name from a namesake that does belong there.
	if s.leader != nil && from.stranger() && len(from.intro.Peers) > 0 {
		return errStranger
	}
	if u := message.Update; u != nil {
		if err := s.take(u, from.intro); err != nil {
			return err
		}
		sent := u.Map.History()
		from.vouches = s.history != nil && !u.Map.Alarm && !s.history.Forked(sent) && !s.history.Ahead(sent)
	}
	s.reviewDoubts()
	if !from.stranger() {
		s.confirmedVersion = cmp.Or(message.Version, s.confirmedVersion)
		s.answer(message.Confirmed, message.Denied)
	}
	if message.Stood > 0 && from.isNearby() {
		s.options.OnNearby(message.Stood)
	}
	s.setTerm(from, message.Term)
	// The managers that raised the alarm are gone, and those that lead now know all that this node does.
	if s.halted && s.leader != nil && s.leader.vouches && !s.leader.intro.Alarm {
		s.halted = false
		s.mapped.Wake()
	}
	return nil
}

// take moves to an update's map, if that is newer and may be followed. The intro counts only with a first map. The caller holds the lock.
func (s *Session) take(u *update, from intro) error {
	if err := s.checkCluster(u.Map.Settings.Cluster); err != nil {
		return err
	}
	if s.latest != nil && u.Map.Version <= s.latest.Version || !s.follow(u.Map.History()) {
		return nil
	}
	next, err := u.apply(s.latest)
	if err != nil {
		return err
	}
	if s.latest == nil {
		s.doubted, s.returned = from.Doubted, from.Returned
	}
	next.Index(s.latest)
	s.latest = next
	s.mapped.Wake()
	return nil
}

func (s *Session) checkCluster(theirs string) error {
	return checkCluster(s.hello.Node.Name, s.cluster(), theirs)
}

func checkCluster(node, nodes, managers string) error {
	if nodes == "" || managers == "" || nodes == managers {
		return nil
	}
	return Errorf(WrongCluster, "node %s holds data of cluster %s, but the manager runs cluster %s; "+
		"nothing was changed; correct --managers, or use an empty --dir to join as a new node", node, nodes, managers)
}

func (s *Session) answer(confirmed, denied uint64) {
	if confirmed > s.confirmed || denied > s.denied {
		s.confirmed, s.denied = max(s.confirmed, confirmed), max(s.denied, denied)
		close(s.answered)
		s.answered = make(chan struct{})
	}
}

// setTerm notes what a manager claims, and turns to whichever now claims the most. That is never a stranger,
// which gets reports only as all do while there is no leader: enough for a rebuild (M5).
func (s *Session) setTerm(of *link, term uint64) {
	changed := of.term != term
	of.term = term
	var leader *link
	for _, l := range s.links {
		if l.term > 0 && !l.stranger() && (leader == nil || l.term > leader.term) {
			leader = l
		}
	}
	if !changed && leader == s.leader {
		return
	}
	s.leader = leader
	for _, l := range s.links {
		l.due.Wake()
	}
	if s.leader == nil {
		s.answer(0, s.asked)
		s.unled.Wake()
	} else {
		s.led.Wake()
	}
}
