package duty

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// head is a chain whose entries commit at once.
type head struct {
	*expiry
	state *kv.Memory
	turn  kv.Turn
}

func newHead(pacer *Pacer) *head {
	return &head{expiry: newExpiry(pacer, InMemory), state: kv.NewMemory()}
}

func (h *head) log(effects kv.Batch) {
	h.state.Apply(effects)
	h.Logged(kv.Entry{Position: h.turn.Position, Effects: effects})
	h.turn.Position.Seq++
}

func (h *head) set(t *testing.T, keys int, deadline kv.Timestamp) {
	for i := range keys {
		var r command.Request
		if err := r.Parse(bytes.Fields(fmt.Appendf(nil, "SET %d-%d 1 PXAT %d", deadline, i, deadline))); err != nil {
			t.Fatal(err)
		}
		effects, _ := r.Execute(h.state, h.turn, command.RESP2, nil)
		h.log(effects)
	}
}

// step gives the duty its turn in that millisecond.
func (h *head) step(now kv.Timestamp) {
	if h.turn.Time, h.turn.Steady = now, time.Duration(now)*time.Millisecond; h.Due(h.turn) {
		h.log(h.Execute(h.state, h.turn))
	}
}

func TestHeadsShareTheRateOfExpiry(t *testing.T) {
	var pacer Pacer
	crowded, other := newHead(&pacer), newHead(&pacer)
	crowded.step(1)
	other.step(1)
	crowded.set(t, 6000, 1000)
	other.set(t, 1, 1050)
	for now := range kv.Timestamp(100) {
		crowded.step(1000 + now)
		other.step(1000 + now)
	}
	// 100 ms, and the 25 before them, are worth 5,000 keys at the fastest pace. The climb to that costs about 1,900.
	if gone := 6000 - command.Size(crowded.state); gone < 3100-largestBatch || gone > 3100+largestBatch || command.Size(other.state) > 0 {
		t.Errorf("%d keys have gone from the crowded chain, and %d are left in the other", gone, command.Size(other.state))
	}
}

func TestExpiryKeepsUpWithFasterWrites(t *testing.T) {
	h := newHead(new(Pacer))
	const perMillisecond = int(3 * time.Millisecond / timePerKey)
	for now := kv.Timestamp(1); now < 200; now++ {
		h.step(now)
		h.set(t, perMillisecond, now+1)
	}
	if left := command.Size(h.state); left > 4*largestBatch {
		t.Errorf("%d keys are left", left)
	}
}

// keysRead is a state that notes which keys are looked up.
type keysRead struct {
	kv.Reader
	keys map[string]bool
}

func (r keysRead) Get(key, field []byte) ([]byte, bool) {
	r.keys[string(key)] = true
	return r.Reader.Get(key, field)
}

func TestExpiryReadsOnlyWhatItHasFetched(t *testing.T) {
	var dryRuns []func(kv.Reader)
	h := newHead(new(Pacer))
	h.fetch = func(dryRun func(kv.Reader)) { dryRuns = append(dryRuns, dryRun) }
	h.set(t, firstBatch, 1000)
	h.step(1000)
	h.step(1001)
	if left := command.Size(h.state); left != firstBatch || len(dryRuns) != 1 {
		t.Fatalf("%d keys are left, with %d dry runs under way", left, len(dryRuns))
	}
	outside, inside := keysRead{h.state, map[string]bool{}}, keysRead{h.state, map[string]bool{}}
	dryRuns[0](outside)
	h.log(h.Execute(inside, h.turn))
	if left := command.Size(h.state); left != 0 || !maps.Equal(outside.keys, inside.keys) {
		t.Errorf("%d keys are left; %d were fetched, and %d read", left, len(outside.keys), len(inside.keys))
	}
}

// holed is a reading that finds nothing of the keys whose names end in its suffix, and then says so.
type holed struct {
	kv.Reader
	suffix string
	err    error
}

func (h *holed) Err() error { return h.err }
func (h *holed) Close()     {}

func (h *holed) Get(key, field []byte) ([]byte, bool) {
	if key[0] == kv.SpaceData && bytes.HasSuffix(key, []byte(h.suffix)) {
		h.err = chain.ErrDamaged
		return nil, false
	}
	return h.Reader.Get(key, field)
}

func TestExpiryPassesOverAKeyThatItCannotRead(t *testing.T) {
	h, damaged := newHead(new(Pacer)), "-7"
	h.fetch = func(dryRun func(kv.Reader)) { dryRun(&holed{Reader: h.state, suffix: damaged}) }
	h.set(t, 20, 1000)
	h.set(t, 20, 2500)
	runUntil := func(end kv.Timestamp) {
		for ; h.turn.Time < end; h.turn.Time, h.turn.Steady = h.turn.Time+25, h.turn.Steady+chain.TickEvery {
			if state := (&holed{Reader: h.state, suffix: damaged}); h.Due(h.turn) {
				if effects := h.Execute(state, h.turn); state.err == nil {
					h.log(effects)
				} else { // as the replica does
					h.expiry = newExpiry(h.pacer, h.fetch)
				}
			}
		}
	}
	if runUntil(4000); command.Size(h.state) != 2 || !h.Due(h.turn) {
		t.Fatalf("%d keys are left, and writes look for what is overdue: %t", command.Size(h.state), h.Due(h.turn))
	}
	damaged = "mended"
	if runUntil(6000); command.Size(h.state) != 0 || h.Due(h.turn) {
		t.Errorf("%d keys are left once the damage is mended", command.Size(h.state))
	}
}

func TestExpirySlowsDownWhenItsBatchesDo(t *testing.T) {
	var pacer Pacer
	for _, c := range []struct{ took, perKey time.Duration }{
		{time.Millisecond, leastTimePerKey},
		{keysUnderWay * 60 * time.Microsecond, 60 * time.Microsecond},
		{time.Second, timePerKey},
	} {
		for range 64 {
			pacer.noteBatch(c.took)
		}
		start := pacer.book(0, 1)
		if got := pacer.book(0, 1) - start; (got - c.perKey).Abs() > time.Microsecond {
			t.Errorf("after batches of %v, a key takes %v", c.took, got)
		}
	}
}
