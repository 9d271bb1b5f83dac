package main

import (
	"context"
	"errors"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/transport"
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
