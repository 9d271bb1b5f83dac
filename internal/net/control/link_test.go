package control

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

func TestANodeWhoseReportHangsStopsStandingByTheLast(t *testing.T) {
	t.Parallel()
	hub, addr := newTestHub(t, nil)
	hub.Publish(newMap("c"))
	hub.Lead(1)
	var replica sync.Mutex
	report := func() view.NodeReport {
		replica.Lock()
		defer replica.Unlock()
		return nodeAt("a:1")
	}
	session := NewSession(SessionOptions{Managers: []string{addr}, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler),
		Report: report, OnMap: func(*view.Map) error { return nil }})
	go session.Run(t.Context())
	eventually(t, "the leader hears the node", heardFrom(hub, "a:1", 1))

	replica.Lock()
	eventually(t, "the report grows old, though the stream lives", func() bool {
		hub.mu.Lock()
		defer hub.mu.Unlock()
		sub := hub.subscribers["n1"]
		return sub != nil && sub.reported && sub.spoke.After(hub.heard["n1"].At)
	})
	freed := time.Now()
	replica.Unlock()
	eventually(t, "the node reports again", func() bool { return hub.Heard()[0].At.After(freed) })
}
