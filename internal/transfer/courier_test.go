package transfer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/view"
)

// home is a node that heads the only chain, and whose deliveries reach nobody.
type home struct {
	backend.Backend
	mu    sync.Mutex
	state *kv.Memory
	dials atomic.Int64
}

func (h *home) Map() *view.Map                       { return &view.Map{Chains: make([]view.Assignment, 1)} }
func (h *home) View(view.ChainID) *view.View         { return &view.View{Members: []view.Member{{Node: "n1"}}} }
func (h *home) Replica(view.ChainID) backend.Replica { return homeReplica{home: h} }

func (h *home) DialForward(context.Context, string) (net.Conn, error) {
	h.dials.Add(1)
	return nil, errors.New("connection refused")
}

type homeReplica struct {
	backend.Replica
	home *home
}

func (homeReplica) Status() chain.Status                            { return chain.Status{Role: chain.Head} }
func (homeReplica) Admit([][]byte, chain.Time) (chain.Ticket, bool) { return 1, true }
func (homeReplica) Confirm(chain.Ticket) bool                       { return true }

func (r homeReplica) State(...[]byte) kv.Reading {
	r.home.mu.Lock()
	return reading{r.home.state, r.home.mu.Unlock}
}

type reading struct {
	kv.Reader
	close func()
}

func (reading) Err() error { return nil }
func (r reading) Close()   { r.close() }

func parse(t *testing.T, words [][]byte) *command.Request {
	request := new(command.Request)
	if err := request.Parse(words); err != nil {
		t.Fatal(err)
	}
	return request
}

func fields(words string) [][]byte { return bytes.Fields([]byte(words)) }

func apply(state *kv.Memory, request *command.Request) []byte {
	effects, reply := request.Execute(state, kv.Turn{}, command.RESP2, nil)
	state.Apply(effects)
	return reply
}

// deliverNewest returns the newest transfer's settlement.
func deliverNewest(t *testing.T, state *kv.Memory) *command.Request {
	parcel, _ := command.ParcelIn(state, command.LastSerial(state))
	request, err := parcel.Settlement(apply(state, parse(t, parcel.Delivery(0, 0))))
	if err != nil {
		t.Fatal(err)
	}
	return request
}

func TestASettledTransferIsNotSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &home{state: kv.NewMemory()}
		apply(h.state, parse(t, fields("SET {a}coins 5")))
		apply(h.state, parse(t, fields("TRANSFER {a} id NOWAIT 4 GIVE {a}coins {b}coins 1")))
		courier := NewCourier("n1", h, slog.New(slog.DiscardHandler))
		go courier.Run(t.Context())
		if time.Sleep(5 * time.Second); courier.Stats().Pending != 1 || h.dials.Load() == 0 {
			t.Fatal("the transfer has not set out")
		}

		h.mu.Lock()
		apply(h.state, deliverNewest(t, h.state)) // An earlier settlement commits late.
		h.mu.Unlock()
		time.Sleep(time.Second)
		dials := h.dials.Load()
		if time.Sleep(5 * time.Second); courier.Stats().Pending != 0 || h.dials.Load() != dials {
			t.Errorf("%d are pending, and there were %d more tries", courier.Stats().Pending, h.dials.Load()-dials)
		}
	})
}
