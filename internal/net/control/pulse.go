package control

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Between regions, asking the leader to ask its followers would cost a short chain's write two round trips (W5). So each manager
// keeps asking the others where they stand, many times a trip, and a node need only ask the manager in its own region.

// Stance is where a manager stands in Raft.
type Stance struct {
	Manager string `json:"manager"`
	Group   string `json:"group"`
	// Term is that in which it leads or has a leader, or 0.
	Term  uint64 `json:"term,omitempty"`
	Leads bool   `json:"leads,omitempty"`
}

// pulse goes out with the caller's time, and comes back with the other's stance too.
type pulse struct {
	Sent   time.Duration `json:"sent"`
	Stance Stance        `json:"stance,omitzero"`
}

// tripsToMeasure is how many round trips it takes to know the quickest. They must not overlap, or one stall would lengthen them all.
const tripsToMeasure = 4

// wayOut learns how long a question takes to reach the other manager, at least.
type wayOut struct {
	quickest, lastEnded time.Duration
	trips               int
}

// after takes one round trip, and returns zero until there have been enough.
func (w *wayOut) after(sent, answered time.Duration) time.Duration {
	if took := answered - sent; w.trips == 0 || took < w.quickest {
		w.quickest = took
	}
	if sent >= w.lastEnded {
		w.trips, w.lastEnded = w.trips+1, answered
	}
	if w.trips < tripsToMeasure {
		return 0
	}
	return w.quickest/2 - w.quickest/64 // The two ways are never quite alike.
}

// AnswerPulses serves PulsePath.
func AnswerPulses(stance func() Stance) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serveStream(w, r, func(s *stream, input *io.LimitedReader) {
			for p := (pulse{}); s.receive(&p, silenceLimit) == nil && s.send(pulse{p.Sent, stance()}) == nil; {
				input.N = maxHello
			}
		})
	})
}

// Pulse asks a manager for its stance after each gap, until the connection fails or ctx ends.
// It dates each answer half of the quickest round trip after its question left, which is the earliest that it was given.
func Pulse(ctx context.Context, network transport.Network, addr string, gap func() time.Duration, heard func(Stance, time.Time)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, err := openStream(ctx, network, addr, PulsePath)
	if err != nil {
		return err
	}
	began := time.Now()
	go func() {
		for s.send(pulse{Sent: time.Since(began)}) == nil && wait.Sleep(ctx, gap()) {
		}
	}()
	var way wayOut
	for {
		var p pulse
		if err := s.receive(&p, silenceLimit); err != nil {
			return err
		}
		heard(p.Stance, began.Add(p.Sent+way.after(p.Sent, time.Since(began))))
	}
}

// AskNearby asks the managers of the node's region whether a majority follows a leader, now (W5).
// If so, SessionOptions.OnNearby is called with this number or a higher one. There is no other answer.
func (s *Session) AskNearby() (question uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.askedNearby++
	for _, l := range s.links {
		if l.isNearby() {
			l.due.Wake()
		}
	}
	return s.askedNearby
}

func (l *link) isNearby() bool {
	return l.met && !l.stranger() && l.intro.Region != "" && l.intro.Region == l.session.hello.Node.Region
}

// nearbyQuestion is one of Session.AskNearby, at the manager.
type nearbyQuestion struct {
	number uint64
	came   time.Time
}

// askNearby notes a question, and forgets those that their node has given up. The caller holds the lock.
func (h *Hub) askNearby(sub *subscriber, number uint64) {
	h.askedAt = time.Now()
	sub.nearby = append(sub.nearby, nearbyQuestion{number, h.askedAt})
	for h.askedAt.Sub(sub.nearby[0].came) > silenceLimit {
		sub.nearby = sub.nearby[1:]
	}
}

// IsAsked reports whether some node has lately called Session.AskNearby.
func (h *Hub) IsAsked() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.askedAt) < silenceLimit
}

// MajorityStood answers the questions of Session.AskNearby that came before a majority last followed its leader.
func (h *Hub) MajorityStood(at time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, sub := range h.subscribers {
		for ; len(sub.nearby) > 0 && sub.nearby[0].came.Before(at); sub.nearby = sub.nearby[1:] {
			sub.stood = sub.nearby[0].number
			sub.due.Wake()
		}
	}
}
