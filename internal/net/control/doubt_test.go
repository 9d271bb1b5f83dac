package control

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

func TestAnAddressIsBelievedWhicheverNodeReportsFromIt(t *testing.T) {
	hub, addr := newTestHub(t, nil)
	hub.Doubt()
	run(t, nodeOf("c", "b:1"), addr)
	eventually(t, "n1 reports from the address that n2 had", heardFrom(hub, "b:1", 0))
	m := newMap("c")
	m.Nodes = map[string]view.NodeInfo{"n1": {Addr: "a:1"}, "n2": {Addr: "b:1"}}
	hub.Publish(m)
	hub.mu.Lock()
	defer hub.mu.Unlock()
	if !slices.Equal(hub.intro.Doubted, []string{"a:1"}) {
		t.Errorf("it doubts %v", hub.intro.Doubted)
	}
}

func TestANodeThatNoManagerHearsIsDialledAndBelieved(t *testing.T) {
	hub, addr := newTestHub(t, nil)
	hub.Doubt()
	m := newMap("c")
	m.Nodes = map[string]view.NodeInfo{"n1": {Addr: "a:1"}, "n2": {Addr: "b:1"}}
	hub.Publish(m)
	var delivered atomic.Pointer[view.Map]
	session := NewSession(SessionOptions{Managers: []string{addr}, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler),
		Report: func() view.NodeReport { return nodeOf("c", "a:1") }, OnMap: func(m *view.Map) error { delivered.Store(m); return nil }})
	go session.Run(t.Context())
	eventually(t, "it has a map", func() bool { return delivered.Load() != nil })
	if listed, dialled := delivered.Load().Nodes["n2"].Addr, session.Locate("n2"); listed != "" || dialled != "b:1" {
		t.Fatalf("n2 is listed at %q, and dialled at %q", listed, dialled)
	}
	session.Believe("b:1")
	eventually(t, "it is listed", func() bool { return delivered.Load().Nodes["n2"].Addr == "b:1" })
}
