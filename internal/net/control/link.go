package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	redialDelay = 100 * time.Millisecond
	// redialPerNode is added for each node of the cluster, so that a manager which is down or starting gets at most 4,000 calls a second.
	redialPerNode = 250 * time.Microsecond
)

// link keeps a stream open to one manager. Its session's lock guards it.
type link struct {
	session *Session
	addr    string
	due     wait.Signal // there may be something to send
	term    uint64      // the term in which the manager says it leads, or 0
	intro   intro
	met     bool   // intro came on the stream that is open now
	learned bool   // the address came from a manager, not from the flags
	foreign bool   // the last stream ended because the manager runs another cluster, or may
	runs    string // the cluster that it last named, even if the node would not join it
	vouches bool   // on this stream it has sent a map with no alarm, which is the node's own or follows from it
}

var (
	errDuplicate = errors.New("another link leads to the same manager")
	errStranger  = errors.New("it knows no cluster, and this node's own has a leader")
)

// stranger reports whether the node has a cluster, and this manager has none (I1).
func (l *link) stranger() bool {
	return l.intro.Blank && l.intro.Cluster == "" && l.session.cluster() != ""
}

// misdirected reports whether most of the managers in the flags run another cluster, or have another node of this name. Fewer may have merely inherited addresses.
func (s *Session) misdirected() bool {
	foreign := 0
	for _, l := range s.links {
		if l.foreign && !l.learned {
			foreign++
		}
	}
	return foreign > len(s.options.Managers)/2
}

// meet takes a manager's intro, and opens links to the replacements that it names.
func (l *link) meet(intro intro) error {
	s := l.session
	if l.learned && slices.ContainsFunc(s.links, func(o *link) bool { return !o.learned && o.intro.Process == intro.Process }) {
		return errDuplicate
	}
	if err := s.checkCluster(intro.Cluster); err != nil {
		return err
	}
	if l.runs = intro.Cluster; s.cluster() == "" && l.runs != "" && !l.learned {
		if err := l.mayJoin(intro); err != nil {
			return err
		}
	}
	if l.copied(intro) {
		return fmt.Errorf("it is one of the managers %v, which are not this node's", intro.Peers)
	}
	// A manager with no map cannot tell that it is too old, and would leave out of a rebuild what it does not know (U3).
	if kept := s.mapSummary; intro.Blank && kept != nil && intro.Knows < kept.Settings.RequiredFormat {
		return fmt.Errorf("the cluster is at format %d, and that manager's release is too old for it; install one that knows format %[1]d", kept.Settings.RequiredFormat)
	}
	l.intro, l.met = intro, true
	// A node that knows better than the managers takes no map from them, and so halts its own (M4).
	if intro.Alarm && s.latest != nil && !s.halted {
		s.halted = true
		for _, o := range s.links {
			o.vouches = false
		}
		s.mapped.Wake()
	}
	for _, addr := range intro.Moved {
		if !slices.ContainsFunc(s.links, func(o *link) bool { return o.addr == addr }) {
			s.start(&link{session: s, addr: addr, due: wait.NewSignal(), learned: true})
		}
	}
	return nil
}

// watched reports whether this manager gets our reports and sends us maps.
// With no leader they all do, so that each can show the cluster's true state.
func (l *link) watched() bool { return l.session.leader == l || l.session.leader == nil }

func (l *link) run(ctx context.Context) error {
	s := l.session
	for complained := false; ; {
		greeted, err := l.converse(ctx)
		s.mu.Lock()
		l.met, l.vouches = false, false
		s.setTerm(l, 0)
		code := CodeOf(err)
		l.foreign = code == WrongCluster || code == NameTaken && !l.learned
		// A manager that was started wrongly must not stop nodes that serve.
		fatal := code == NameTaken && (l.learned || s.misdirected()) || code != Unavailable && s.latest == nil && (!l.foreign || s.misdirected())
		s.mu.Unlock()
		if ctx.Err() != nil || errors.Is(err, errDuplicate) {
			return nil
		}
		if fatal {
			return fmt.Errorf("manager at %s: %w", l.addr, err)
		}
		if errors.Is(err, errUndecided) {
			complained = false
		} else if greeted || !complained {
			complained = true
			s.options.Logger.Warn("cannot reach a manager; still trying", "manager", l.addr, "error", err)
		}
		if !wait.Sleep(ctx, redialDelay+s.forEachNode(redialPerNode)) {
			return nil
		}
	}
}

// converse runs one stream until it fails.
func (l *link) converse(ctx context.Context) (greeted bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := l.open(ctx)
	if err != nil {
		return false, err
	}
	// The first answer may wait for an earlier process of our name to fall silent.
	for patience := 2 * silenceLimit; ; patience = silenceLimit {
		var message fromManager
		if err := stream.receive(&message, patience); err != nil {
			return greeted, err
		}
		if u := message.Update; u != nil {
			if u.patch, err = stream.receiveBytes(u.PatchSize); err != nil {
				return greeted, err
			}
		}
		if message.Intro != nil {
			l.compare(ctx, message.Intro)
		}
		if err := l.session.receive(l, message); err != nil {
			return greeted, err
		}
		// Reports follow only the manager's answer, so a stream that waited in a
		// paused manager's backlog never brings one that is out of date.
		if !greeted {
			greeted = true
			stopped := make(chan struct{})
			go func() { l.speak(ctx, stream); stream.Close(); close(stopped) }()
			defer func() { cancel(); <-stopped }()
		}
	}
}

// open returns a stream that is closed when ctx ends.
func (l *link) open(ctx context.Context) (*stream, error) {
	stream, err := openStream(ctx, l.session.options.Network, l.addr, SessionPath)
	if err != nil {
		return nil, err
	}
	l.session.mu.Lock()
	hello := l.session.hello
	hello.Doubtless = l.session.latest != nil && len(l.session.doubted) == 0
	l.session.mu.Unlock()
	return stream, stream.send(hello)
}

// told is what one stream has carried so far.
type told struct {
	term, beats, question, nearby uint64
	watch                         bool
	report                        *encodedReport
	traffic                       *Traffic
}

func (l *link) speak(ctx context.Context, stream *stream) {
	var told told
	// The timer keeps the stream alive if it is not watched, or taking a report is slow.
	idle := time.NewTimer(silenceLimit / 2)
	defer idle.Stop()
	for overdue := false; ; {
		for _, message := range l.compose(&told, overdue) {
			if stream.send(message) != nil {
				return
			}
			if message.Question == 0 && message.Nearby == 0 {
				idle.Reset(silenceLimit / 2)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-l.due:
			overdue = false
		case <-idle.C:
			overdue = true
		}
	}
}

func (l *link) compose(told *told, overdue bool) (messages []fromNode) {
	s := l.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leader == l && s.asked > max(told.question, s.confirmed, s.denied) {
		told.question = s.asked
		messages = append(messages, fromNode{Question: s.asked})
	}
	if s.askedNearby > told.nearby && l.isNearby() {
		told.nearby = s.askedNearby
		messages = append(messages, fromNode{Nearby: s.askedNearby})
	}
	// Each message that watches says that the last report still holds. A node whose report hangs,
	// as on a replica that is stuck, cannot know that, and must come to count as away.
	watch := l.watched() && time.Since(s.reportAt) < reportHangsAfter
	turned := told.term != l.term || told.watch != watch
	if !turned && !overdue && told.beats == s.beats {
		return messages
	}
	message := fromNode{Term: l.term, Watch: watch, CPUSeconds: CPUSeconds()}
	if s.latest != nil && !s.halted { // A halted node needs to see each manager's map, even if it is no newer.
		message.Have = s.latest.Version
	}
	if message.Watch && (turned || !s.report.equal(told.report)) {
		s.report.tell(&message, told.report)
		told.report = s.report
	}
	if message.Watch && told.traffic != s.traffic {
		message.Traffic, told.traffic = s.traffic, s.traffic
	}
	if turned && message.Watch {
		message.History = s.history
	}
	if turned && l.term > 0 && l.intro.Blank {
		message.MapSummary = s.mapSummary
	}
	told.term, told.watch, told.beats = message.Term, message.Watch, s.beats
	return append(messages, message)
}
