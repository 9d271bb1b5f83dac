package control

import (
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/arbiter"
)

// An answer from the wrong process would be counted for one that has made no promise, or holds no bar.
func TestAnArbiterAnswersOnlyForItself(t *testing.T) {
	n1, anyManager := view.Arbiter{Name: "n1"}, view.Arbiter{Manager: true}
	for _, test := range []struct {
		what    string
		self    view.Arbiter
		request ArbiterRequest
		answers bool
	}{
		{"an ask", n1, ArbiterRequest{Cluster: "ours", To: n1}, true},
		{"an ask from another cluster", n1, ArbiterRequest{Cluster: "theirs", To: n1}, false},
		{"an ask for another witness", n1, ArbiterRequest{Cluster: "ours", To: view.Arbiter{Name: "n2"}}, false},
		{"a node, asked as any manager", n1, ArbiterRequest{Cluster: "ours", To: anyManager}, false},
		{"a bar", n1, ArbiterRequest{Cluster: "ours", To: n1, Bar: true}, true},
		{"a bar for another witness", n1, ArbiterRequest{Cluster: "ours", To: view.Arbiter{Name: "n2"}, Bar: true}, false},
	} {
		a := NewArbiter(test.self)
		test.request.Views = []view.Ref{{Number: 1}}
		if reply, _ := a.Answer(t.Context(), test.request); len(reply.Views) > 0 {
			t.Errorf("%s: answered before the briefing", test.what)
		}
		a.cluster, a.logic = "ours", arbiter.New(arbiter.Briefing{Settings: view.DefaultSettings(), Bars: []view.Number{0}}, -time.Hour)
		if reply, _ := a.Answer(t.Context(), test.request); (len(reply.Views) > 0) != test.answers {
			t.Errorf("%s: the answer lists %v", test.what, reply.Views)
		}
	}
}

func TestAWitnessPromisesNothingToANodeThatItKnowsToBeRemoved(t *testing.T) {
	n1 := view.Arbiter{Name: "n1"}
	a := NewArbiter(n1)
	a.cluster, a.logic = "ours", arbiter.New(arbiter.Briefing{Settings: view.DefaultSettings(), Bars: []view.Number{3}}, -time.Hour)
	a.Newest = func(view.Ref) *view.View { return &view.View{Number: 5, Members: []view.Member{{Node: "n5"}}} }
	for _, test := range []struct {
		asker    string
		view     view.Number
		promised bool
	}{{"n2", 4, false}, {"n5", 4, true}, {"n2", 6, true}, {"", 4, true}} {
		reply, _ := a.Answer(t.Context(), ArbiterRequest{Cluster: "ours", To: n1, Asker: test.asker, Views: []view.Ref{{Number: test.view}}})
		if (len(reply.Views) > 0) != test.promised {
			t.Errorf("%+v: the answer lists %v", test, reply.Views)
		}
	}
}

func TestAPackedAskIsPromisedOnlyTheViewsThatAreNotBarred(t *testing.T) {
	m1 := view.Arbiter{Name: "m1", Manager: true}
	a := NewArbiter(m1)
	a.cluster, a.logic = "ours", arbiter.New(arbiter.Briefing{Settings: view.DefaultSettings(), Bars: []view.Number{3}}, -time.Hour)
	server := httptest.NewServer(Handle(a.Answer))
	defer server.Close()
	client := NewArbiterClient(t.Context(), transport.TCP{})
	for number, barred := range map[view.Number]int{3: 1, 4: 0} {
		views := []view.Ref{{Number: number}, {Chain: 300, Number: 1 << 40}}
		var promised atomic.Pointer[[]view.Ref]
		eventually(t, "it answers", func() bool {
			client.Call(server.Listener.Addr().String(), ArbiterRequest{Cluster: "ours", To: m1, Views: views}.Packed(), func(v []view.Ref) { promised.Store(&v) })
			return promised.Load() != nil
		})
		if got := *promised.Load(); !slices.Equal(got, views[barred:]) {
			t.Errorf("of %v, it promised %v", views, got)
		}
	}
}

// A witness that released a bar and then lost its power must not be briefed by managers that have forgotten it.
func TestAWitnessKnowsTheMapOfABarBeforeItReleasesIt(t *testing.T) {
	n1, dir := view.Arbiter{Name: "n1"}, t.TempDir()
	session := NewSession(SessionOptions{Dir: dir, Logger: slog.New(slog.DiscardHandler)})
	session.history = &view.History{Cluster: "ours", Version: 5}
	a := NewArbiter(n1)
	a.cluster, a.logic = "ours", arbiter.New(arbiter.Briefing{Settings: view.DefaultSettings(), Bars: []view.Number{0}}, -time.Hour)
	near, far := net.Pipe()
	defer near.Close()
	go a.Serve(far, session)

	var reply ArbiterReply
	leader := newStream(near, near)
	request := ArbiterRequest{Cluster: "ours", To: n1, Bar: true, Views: []view.Ref{{Number: 1}}, Knows: view.History{Cluster: "ours", Version: 6}}
	if err := errors.Join(leader.send(request), leader.receive(&reply, time.Minute)); err != nil || len(reply.Views) == 0 {
		t.Fatalf("it releases %v: %v", reply.Views, err)
	}
	if kept, _ := load[view.History](dir, historyFile); kept == nil || kept.Version != 6 {
		t.Errorf("its disk has %+v", kept)
	}
}

func TestAWitnessTakesANoticeOnlyOnceItIsStoredAndOnlyOfItsOwnLine(t *testing.T) {
	n1 := view.Arbiter{Name: "n1"}
	history := func(cluster string, version uint64, timeline uint32) view.History {
		return view.History{Cluster: cluster, Version: version, Timelines: []view.Timeline{{From: 1, ID: timeline}}}
	}
	for _, test := range []struct {
		what   string
		to     view.Arbiter
		sent   view.History
		stored uint64 // 0 if it is refused
	}{
		{"a later map", n1, history("ours", 6, 1), 6},
		{"an earlier map", n1, history("ours", 4, 1), 5},
		{"a map that has forked", n1, history("ours", 6, 2), 0},
		{"another cluster's map", n1, history("theirs", 6, 1), 0},
		{"a notice for another witness", view.Arbiter{Name: "n2"}, history("ours", 6, 1), 0},
	} {
		dir := t.TempDir()
		session := NewSession(SessionOptions{Dir: dir, Logger: slog.New(slog.DiscardHandler)})
		session.history = new(history("ours", 5, 1))
		near, far := net.Pipe()
		defer near.Close()
		go NewArbiter(n1).Serve(far, session)

		var reply ArbiterReply
		leader := newStream(near, near)
		request := ArbiterRequest{To: test.to, Notice: true, Views: []view.Ref{{Number: 1}}, Knows: test.sent}
		if err := errors.Join(leader.send(request), leader.receive(&reply, time.Minute)); err != nil {
			t.Fatal(err)
		}
		kept, _ := load[view.History](dir, historyFile)
		if taken := test.stored > 0; (len(reply.Views) > 0) != taken || (kept != nil) != taken || taken && kept.Version != test.stored {
			t.Errorf("%s: the answer lists %v, and the disk has %+v", test.what, reply.Views, kept)
		}
	}
}
