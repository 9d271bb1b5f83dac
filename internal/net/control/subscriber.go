package control

import (
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// quietAnswers is the least time between answers to heartbeats. They only show
// that the stream is alive, and each costs both sides a wake-up.
const quietAnswers = 750 * time.Millisecond

// subscriber is one node's stream. The hub's lock guards it.
type subscriber struct {
	hello
	stream *stream
	due    wait.Signal      // there may be something to send
	asking wait.Signal      // question has grown
	report *view.NodeReport // the last on this stream; only the goroutine that receives uses it

	spoke, answered             time.Time
	watch, introduced, reported bool
	returned                    bool   // see intro
	version                     uint64 // the newest map that the node has or was sent
	question, confirmed, denied uint64
	nearby                      []nearbyQuestion // unanswered, oldest first
	stood                       uint64           // the answer to those that is still to be sent
}

// ServeHTTP turns a request for SessionPath into a stream, and serves it
// until it fails or the request's context ends.
func (h *Hub) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	serveStream(w, r, func(s *stream, input *io.LimitedReader) { h.serve(r.Context(), s, input) })
}

func (h *Hub) serve(ctx context.Context, s *stream, input *io.LimitedReader) {
	sub := &subscriber{stream: s, due: wait.NewSignal(), asking: wait.NewSignal(), spoke: time.Now()}
	if s.receive(&sub.hello, silenceLimit) != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := h.admit(ctx, sub); err != nil {
		sub.stream.send(fromManager{Refusal: Errorf(CodeOf(err), "%v", err)})
		return
	}
	defer h.remove(sub)
	input.N = math.MaxInt64
	go h.speak(ctx, sub)
	go h.answerQuestions(ctx, sub)
	for {
		var message fromNode
		if sub.stream.receive(&message, silenceLimit) != nil || h.receive(sub, message) != nil {
			return
		}
	}
}

// admit makes sub the one stream of its node. Only that stream's reports count,
// so a late report never replaces a newer one.
func (h *Hub) admit(ctx context.Context, sub *subscriber) error {
	arrived := time.Now()
	for {
		admitted, err := h.tryAdmit(sub, arrived)
		if admitted || err != nil {
			return err
		}
		if !wait.Sleep(ctx, redialDelay) {
			return ctx.Err()
		}
	}
}

func (h *Hub) tryAdmit(sub *subscriber, arrived time.Time) (bool, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.checkCluster(sub.Node.Name, sub.Cluster); err != nil {
		return false, err
	}
	if h.feed.latest != nil {
		if err := CheckFormat("node "+sub.Node.Name, sub.Knows, h.feed.latest.Settings.RequiredFormat); err != nil {
			return false, err
		}
	}
	if sub.Cluster == "" {
		for _, other := range h.subscribers {
			if err := checkSpelling(sub.Node, other.Node); err != nil && other.Node.Name != sub.Node.Name {
				return false, err
			}
		}
	}
	if old := h.subscribers[sub.Node.Name]; old != nil {
		// Either may turn out to be a stranger, so neither is told to stop.
		if h.intro.Cluster == "" && old.Cluster != sub.Cluster && old.Node.Addr != sub.Node.Addr {
			return false, Errorf(Unavailable, "this manager knows no cluster yet, and a node named %s of another has reached it from %s",
				sub.Node.Name, old.Node.Addr)
		}
		// At the same address, the old process must be gone. Elsewhere it may be
		// running: wait until it speaks again, or its stream times out.
		if old.Node.Addr != sub.Node.Addr {
			if old.spoke.Sub(arrived) < longestBeat {
				return false, nil
			}
			return false, Errorf(NameTaken, "a node named %s is already running at %s; stop it, or give this one another --name",
				sub.Node.Name, old.Node.Addr)
		}
		old.stream.Close()
	}
	sub.returned = sub.Cluster == "" && h.knows(sub.Node) // Its report comes later, so this process has not made itself known.
	h.subscribers[sub.Node.Name] = sub
	if _, owes := h.owesReport[sub.Node.Name]; !owes && h.term != 0 {
		h.owesReport[sub.Node.Name] = time.Now()
	}
	sub.due.Wake()
	return true, nil
}

// knows reports whether the cluster has a node of that name or at that address, which is all that a client's map says of it.
func (h *Hub) knows(node view.NodeInfo) bool {
	nodes := h.recalled
	if h.feed.latest != nil {
		nodes = h.feed.latest.Nodes
	}
	for name, known := range nodes {
		if name == node.Name || known.Addr == node.Addr {
			return true
		}
	}
	return false
}

func (h *Hub) checkCluster(node, cluster string) error {
	return checkCluster(node, cluster, h.intro.Cluster)
}

func (h *Hub) remove(sub *subscriber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if name := sub.Node.Name; h.subscribers[name] == sub {
		delete(h.subscribers, name)
		if heard, ok := h.heard[name]; ok {
			heard.Connected = false
			h.heard[name] = heard
			h.options.OnReport()
		}
	}
}

func (h *Hub) receive(sub *subscriber, message fromNode) error {
	var report *view.NodeReport
	if message.Report != nil {
		var err error
		if report, err = decodeReport(&message, sub.report); err != nil {
			return err
		}
		report.Node, sub.report = sub.Node, report
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	name := sub.Node.Name
	if h.subscribers[name] != sub {
		return io.EOF
	}
	if message.Question > 0 {
		sub.question = message.Question
		sub.asking.Wake()
		return nil
	}
	if message.Nearby > 0 {
		h.askNearby(sub, message.Nearby)
		return nil
	}
	if !sub.reported {
		sub.reported = true
		h.believe(sub.Node.Addr)
	}
	turned := message.Watch != sub.watch
	sub.spoke, sub.watch, sub.version = time.Now(), message.Watch, max(sub.version, message.Have)
	if h.behind(sub) && turned || sub.spoke.Sub(sub.answered) >= quietAnswers {
		sub.answered = sub.spoke
		sub.due.Wake()
	}
	heard := h.heard[name]
	if report != nil {
		heard.Report = report
		delete(h.owesReport, name)
		defer h.options.OnReport()
	}
	if !message.Watch || heard.Report == nil {
		return nil
	}
	// The node may have been admitted before this manager had a map.
	if err := h.checkCluster(name, heard.Report.Cluster); err != nil {
		delete(h.heard, name)
		return err
	}
	h.heard[name] = Heard{Report: heard.Report, Term: message.Term, At: sub.spoke, Connected: true,
		CPUSeconds: message.CPUSeconds, Traffic: cmp.Or(message.Traffic, heard.Traffic),
		MapSummary: cmp.Or(message.MapSummary, heard.MapSummary), History: cmp.Or(message.History, heard.History)}
	return nil
}

func (h *Hub) speak(ctx context.Context, sub *subscriber) {
	defer sub.stream.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case <-sub.due:
		}
		for _, line := range h.compose(sub) {
			if sub.stream.sendLine(line) != nil {
				return
			}
		}
	}
}

func (h *Hub) compose(sub *subscriber) (lines [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if sub.confirmed > 0 || sub.denied > 0 || sub.stood > 0 || !sub.introduced || !h.behind(sub) {
		message := fromManager{Term: h.term, Confirmed: sub.confirmed, Denied: sub.denied, Stood: sub.stood}
		if sub.confirmed > 0 && h.feed.latest != nil {
			message.Version = h.feed.latest.Version
		}
		if !sub.introduced {
			message.Intro = new(h.intro)
			message.Intro.Returned = sub.returned
			if sub.Doubtless {
				message.Intro.Doubted = nil
			}
		}
		lines = append(lines, encodeLine(message))
		sub.confirmed, sub.denied, sub.stood, sub.introduced = 0, 0, 0, true
	}
	if h.behind(sub) {
		if h.updates[sub.version] == nil {
			u := h.feed.since(sub.version)
			h.updates[sub.version] = append(encodeLine(fromManager{Term: h.term, Update: u}), u.patch...)
		}
		lines = append(lines, h.updates[sub.version])
		sub.version = h.feed.latest.Version
	}
	return lines
}

// answerQuestions has one question of the node in hand at a time. Those that
// arrive meanwhile share the next confirmation, never the one begun (W5, R3).
func (h *Hub) answerQuestions(ctx context.Context, sub *subscriber) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-sub.asking:
		}
		h.mu.Lock()
		question := sub.question
		h.mu.Unlock()
		err := h.options.Confirm(ctx)
		h.mu.Lock()
		if err == nil {
			sub.confirmed = question
		} else {
			sub.denied = question
		}
		h.mu.Unlock()
		sub.due.Wake()
	}
}
