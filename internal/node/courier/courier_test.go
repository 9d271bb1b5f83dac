package courier

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// home is a node that heads the only chain, and whose deliveries reach nobody.
type home struct {
	backend.Backend
	mu    sync.Mutex
	state *kv.Memory
	bad   map[command.Serial]bool
	dials atomic.Int64
	// doubts has it serve no slot, as after a restart amid a move.
	doubts atomic.Bool
}

func (h *home) Map() *view.Map {
	return &view.Map{Chains: view.Entries(view.Assignment{}), Settings: view.Settings{Chains: 1, Format: format.Known.Newest}}
}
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
func (homeReplica) Holds([][]byte) bool                             { return false }
func (homeReplica) Confirm(chain.Ticket) bool                       { return true }

func (r homeReplica) Served() view.Range {
	if r.home.doubts.Load() {
		return view.NoSlots
	}
	return view.EvenSlots(0, 1)
}

func (r homeReplica) State(...[]byte) kv.Reading {
	r.home.mu.Lock()
	return &holed{reading: reading{r.home.state, r.home.mu.Unlock}, bad: r.home.bad}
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
		courier.Stirred(0)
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

// C9
func TestATransferFromSlotsThatMayBeForfeitedWaitsUntilTheyAreServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, all := &home{state: kv.NewMemory()}, view.EvenSlots(0, 1)
		apply(h.state, parse(t, fields("SET {a}coins 5")))
		apply(h.state, parse(t, fields("TRANSFER {a} id NOWAIT 4 GIVE {a}coins {b}coins 1")))
		h.state.Apply(kv.MoveStep(view.Tenure{Slots: all, Stage: view.Acquired, Move: view.Move{Epoch: 1, From: 1, Slots: all}}, nil))
		h.doubts.Store(true)
		courier := NewCourier("n1", h, slog.New(slog.DiscardHandler))
		courier.Stirred(0)
		go courier.Run(t.Context())
		if time.Sleep(5 * time.Second); courier.Stats().Pending != 1 || h.dials.Load() != 0 {
			t.Fatalf("%d are pending, and there were %d tries", courier.Stats().Pending, h.dials.Load())
		}
		h.doubts.Store(false)
		if time.Sleep(5 * time.Second); h.dials.Load() == 0 {
			t.Error("the transfer has not set out")
		}
	})
}

// A parcel with no good copy ends a listing of the outbox, as a bad value does.
type holed struct {
	reading
	bad map[command.Serial]bool
	err error
}

func (h *holed) Err() error { return h.err }

func (h *holed) meets(field []byte) bool {
	bad := len(field) == 8 && h.bad[command.Serial(binary.BigEndian.Uint64(field))]
	if bad {
		h.err = chain.ErrDamaged
	}
	return bad
}

func (h *holed) Get(key, field []byte) ([]byte, bool) {
	if h.meets(field) {
		return nil, false
	}
	return h.Reader.Get(key, field)
}

func (h *holed) Fields(key, from []byte, yield func(field, value []byte) bool) {
	h.Reader.Fields(key, from, func(field, value []byte) bool { return !h.meets(field) && yield(field, value) })
}

func TestADamagedParcelHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &home{state: kv.NewMemory(), bad: map[command.Serial]bool{2: true, 5: true}}
		apply(h.state, parse(t, fields("SET {a}coins 100")))
		send := func(id int) {
			h.mu.Lock()
			defer h.mu.Unlock()
			apply(h.state, parse(t, fields(fmt.Sprintf("TRANSFER {a} %d NOWAIT 4 GIVE {a}coins {b}coins 1", id))))
		}
		for id := range 6 {
			send(id)
		}
		courier := NewCourier("n1", h, slog.New(slog.DiscardHandler))
		courier.Stirred(0)
		go courier.Run(t.Context())
		want := func(underWay int, floor command.Serial) {
			t.Helper()
			time.Sleep(2 * time.Second)
			if got := courier.Stats().Pending; got != underWay {
				t.Fatalf("%d transfers are under way, want %d", got, underWay)
			}
			courier.mu.Lock()
			defer courier.mu.Unlock()
			o := courier.outboxes[0]
			o.mu.Lock()
			defer o.mu.Unlock()
			if got := command.Serial(binary.BigEndian.Uint64(o.queue.Request(Delivery{})[2])); got != floor {
				t.Fatalf("the floor is %d, want %d", got, floor)
			}
		}
		want(4, 0) // The other chain must not take the damaged ones for settled.
		send(6)
		want(5, 0)
		h.mu.Lock()
		clear(h.bad)
		h.mu.Unlock()
		want(7, 1)
	})
}
