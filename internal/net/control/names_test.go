package control

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/dial"
	"github.com/tallow-arcade/picket/internal/net/dial/dialtest"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/arbiter"
)

const rightHost, wrongHost = "127.0.0.1", "127.0.0.2"

// staleName serves two processes on one port, and has the name m1 lead to the wrong one.
func staleName(t *testing.T, right, wrong http.Handler) (dns *dialtest.Resolver, network transport.Network, addr string) {
	port := "0"
	for i, host := range []string{rightHost, wrongHost} {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
		if err != nil {
			t.Fatal(err)
		}
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		server := &http.Server{Handler: []http.Handler{right, wrong}[i]}
		go server.Serve(listener)
		t.Cleanup(func() { server.Close() })
	}
	dns = new(dialtest.Resolver)
	dns.Set("m1", wrongHost)
	return dns, transport.TCP{Names: dial.NewNames(dns.Lookup)}, "m1:" + port
}

func statusOf(manager string) http.Handler {
	return Handle(func(context.Context, StatusRequest) (Status, error) { return Status{From: manager}, nil })
}

func TestANameThatWasStaleDoesNotStickToARefusal(t *testing.T) {
	takes := Handle(func(context.Context, struct{}) (reply struct{}, _ error) { return reply, nil })
	refuses := Handle(func(context.Context, struct{}) (reply struct{}, _ error) {
		return reply, Errorf(Unavailable, "m2 is at this address, not m1")
	})
	dns, network, addr := staleName(t, takes, refuses)
	client := NewClient(nil, network)
	defer client.Close()
	call := func() error { return client.Call(t.Context(), addr, NotesPath, struct{}{}, new(struct{})) }
	for range 3 {
		if call() == nil {
			t.Fatal("the wrong manager took the note")
		}
	}
	dns.Set("m1", rightHost)
	eventually(t, "the right manager takes the note", func() bool { return call() == nil })
}

func TestANameThatWasStaleDoesNotStickToAStatus(t *testing.T) {
	dns, network, addr := staleName(t, statusOf("m1"), statusOf("m2"))
	client := NewClient([]string{addr}, network)
	defer client.Close()
	from := func(manager string) func() bool {
		return func() bool {
			status, err := client.Status(t.Context())
			return err == nil && status.From == manager
		}
	}
	for range 3 {
		eventually(t, "the wrong manager answers", from("m2"))
	}
	dns.Set("m1", rightHost)
	eventually(t, "the right manager answers", from("m1"))
}

func TestANameThatWasStaleDoesNotStickToAnArbiter(t *testing.T) {
	m1 := view.Arbiter{Name: "m1", Manager: true}
	right := NewArbiter(m1)
	right.cluster, right.logic = "ours", arbiter.New(arbiter.Briefing{Settings: view.DefaultSettings(), Bars: []view.Number{0}}, -time.Hour)
	var misdirected, released atomic.Int32
	dns, network, addr := staleName(t, Handle(right.Answer), Handle(func(context.Context, ArbiterRequest) (ArbiterReply, error) {
		misdirected.Add(1)
		return ArbiterReply{}, nil
	}))
	client := NewArbiterClient(t.Context(), network)
	bar := func(count *atomic.Int32) func() bool {
		return func() bool {
			client.Call(addr, ArbiterRequest{Cluster: "ours", To: m1, Bar: true, Views: []view.Ref{{Number: 1}}}, func([]view.Ref) { released.Add(1) })
			return count.Load() >= 3
		}
	}
	eventually(t, "the wrong arbiter is asked", bar(&misdirected))
	dns.Set("m1", rightHost)
	eventually(t, "the right arbiter answers", bar(&released))
}

func TestASlowResolverKeepsOutNeitherANodeNorACommand(t *testing.T) {
	hub := NewHub(HubOptions{OnReport: func() {}})
	manager := http.NewServeMux()
	manager.Handle(SessionPath, hub)
	manager.Handle(StatusPath, statusOf("m1"))
	dns, network, addr := staleName(t, manager, http.NotFoundHandler())
	dns.Set("m1", rightHost)
	dns.Trouble(callTimeout+dialTimeout, nil)

	session := NewSession(SessionOptions{Managers: []string{addr}, Network: transport.TCP{Names: dial.NewNames(dns.Lookup)},
		Logger: slog.New(slog.DiscardHandler), Report: func() view.NodeReport { return nodeAt("a:1") }})
	go session.Run(t.Context())
	client := NewClient([]string{addr}, network)
	defer client.Close()
	if _, err := client.Status(t.Context()); err != nil {
		t.Errorf("a command's one try: %v", err)
	}
	eventually(t, "the node reports", heardFrom(hub, "a:1", 0))
}
