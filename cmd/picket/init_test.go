package main

import (
	"context"
	"errors"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

func TestARebuildDoesNotWaitForALostChain(t *testing.T) {
	var asked atomic.Int32
	manager := httptest.NewServer(control.Handle(func(context.Context, control.StatusRequest) (control.Status, error) {
		return control.Status{Leader: "m1", Problems: []control.Problem{{What: "its members' disks are all empty"}},
			Chains: []control.ChainStatus{{Lost: true}, {Writable: asked.Add(1) >= 3}}}, nil
	}))
	defer manager.Close()
	client := control.NewClient([]string{manager.Listener.Addr().String()}, transport.TCP{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := awaitChains(ctx, client); !errors.Is(err, errNeedsRestore) || asked.Load() < 3 {
		t.Errorf("after %d looks, got %v", asked.Load(), err)
	}
}

func TestInitDoesNotTrustTheFirstRoundTrip(t *testing.T) {
	var asked atomic.Int32
	manager := httptest.NewServer(control.Handle(func(context.Context, control.StatusRequest) (control.Status, error) {
		trip := 220 * time.Millisecond
		if asked.Add(1) == 1 {
			trip = 322 * time.Millisecond
		}
		return control.Status{Leader: "m1", Settings: view.Settings{Lease: time.Second, Distance: view.Distance{Trip: trip}},
			RoundTrips: view.RoundTrips{{From: "a", To: "b", Takes: trip}}, Chains: []control.ChainStatus{{Writable: true}}}, nil
	}))
	defer manager.Close()
	client := control.NewClient([]string{manager.Listener.Addr().String()}, transport.TCP{})
	defer client.Close()
	if err := awaitChains(t.Context(), client); err != nil {
		t.Error(err)
	}
}
