package courier

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// midEntry is a home that stands still amid an entry. Like the store, it shows the entry's keys one by one,
// and only a reading that names a key which has changed waits for the others.
type midEntry struct {
	*home
	changed []byte
	rest    kv.Batch
}

func (h *midEntry) Replica(id view.ChainID) backend.Replica {
	return midEntryReplica{h.home.Replica(id), h}
}

// begin applies only the first of the effects.
func (h *midEntry) begin(effects kv.Batch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var first kv.Batch
	first.Add(effects.First())
	h.state.Apply(first)
	h.changed, h.rest = effects.First().Key, effects[len(first):]
}

type midEntryReplica struct {
	backend.Replica
	home *midEntry
}

func (r midEntryReplica) State(together ...[]byte) kv.Reading {
	h, state := r.home, r.Replica.State(together...) // The reading holds the home's lock.
	if slices.ContainsFunc(together, func(key []byte) bool { return bytes.Equal(key, h.changed) }) {
		h.state.Apply(h.rest)
		h.rest = nil
	}
	return state
}

// C9. The entry that calls a move off first ends the doubt, and then forgets the transfers from the move's slots.
func TestATransferDoesNotSetOutAmidTheEntryThatForfeitsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, all := &midEntry{home: &home{state: kv.NewMemory()}}, view.EvenSlots(0, 1)
		apply(h.state, parse(t, fields("SET {a}coins 5")))
		apply(h.state, parse(t, fields("TRANSFER {a} id NOWAIT 4 GIVE {a}coins {b}coins 1")))
		h.state.Apply(kv.MoveStep(view.Tenure{Slots: all, Stage: view.Acquired, Move: view.Move{Epoch: 1, From: 1, Slots: all}}, nil))
		forgotten, _ := command.ForgetTransfersFrom(h.state, all)
		calledOff := kv.MoveStep(view.Tenure{Slots: view.NoSlots}, forgotten)
		h.doubts.Store(true)
		courier := NewCourier("n1", h, slog.New(slog.DiscardHandler))
		courier.Stirred(0)
		go courier.Run(t.Context())
		if time.Sleep(5 * time.Second); courier.Stats().Pending != 1 {
			t.Fatal("the courier does not hold the transfer")
		}

		h.begin(calledOff)
		if time.Sleep(5 * time.Second); courier.Stats().Pending != 0 || h.dials.Load() != 0 {
			t.Errorf("%d are pending, and there were %d tries", courier.Stats().Pending, h.dials.Load())
		}
	})
}
