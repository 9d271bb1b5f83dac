package courier

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

func homeTime() kv.Timestamp { return kv.Timestamp(time.Now().UnixMilli()) }

func (homeReplica) TimeOfDay() (kv.Timestamp, kv.Doubt) { return homeTime().TimeOfDay() }

func (r homeReplica) Write(w chain.Write) {
	r.home.mu.Lock()
	defer r.home.mu.Unlock()
	r.home.state.Apply(w.Execute(r.home.state, kv.Turn{Time: homeTime()}))
	w.Done(nil)
}

func (h *home) run(t *testing.T, words [][]byte) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	effects, reply := parse(t, words).Execute(h.state, kv.Turn{Time: homeTime()}, command.RESP2, nil)
	h.state.Apply(effects)
	return reply
}

// claimHeldUnit has the last unit of a drop held by one who cannot pay, and claimed by others. No delivery of theirs
// arrives for 3 s, and the holder's takes so much longer. It returns the claims' outcomes, so long after the first arrived.
func claimHeldUnit(t *testing.T, claims int, holderLater, after time.Duration) (outcomes []string) {
	h, began := &home{state: kv.NewMemory()}, time.Now()
	h.run(t, fields(fmt.Sprint("SET {rich}c ", claims)))
	h.run(t, fields("SET {drop}stock 1"))
	h.run(t, fields("TRANSFER {drop} holder NOWAIT 4 GIVE {poor}c {drop}c 1 4 GIVE {drop}stock {poor}hats 1"))
	for id := range claims {
		h.run(t, fields(fmt.Sprintf("TRANSFER {rich} %d NOWAIT 4 GIVE {rich}c {drop}c 1 4 GIVE {drop}stock {rich}hats 1", id)))
	}
	courier := NewCourier("n1", h, slog.New(slog.DiscardHandler))
	courier.send = func(ctx context.Context, _ view.ChainID, words [][]byte) ([]byte, error) {
		if time.Since(began) < 3*time.Second {
			return nil, chain.ErrNoLease
		}
		if slices.ContainsFunc(words, func(word []byte) bool { return command.Is(word, "holder") }) && !wait.Sleep(ctx, holderLater) {
			return nil, ctx.Err()
		}
		return h.run(t, words), nil
	}
	courier.Stirred(0)
	go courier.Run(t.Context())
	time.Sleep(3*time.Second + after)
	for id := range claims {
		outcomes = append(outcomes, strings.TrimSpace(string(h.run(t, fields(fmt.Sprint("OUTCOME {rich} ", id))))))
	}
	return outcomes
}

func TestAClaimThatAFailoverHasDelayedWaitsForARefund(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := claimHeldUnit(t, 3, 300*time.Millisecond, 2*time.Second)
		if slices.Sort(outcomes); outcomes[0] != "+DONE" || !strings.HasPrefix(outcomes[2], "-REFUSED") {
			t.Errorf("the claims end in %q", outcomes)
		}
	})
}

// The lane has no room for these to wait aside, so they give up together.
func TestQueuedClaimsWaitForARefundTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := slices.DeleteFunc(claimHeldUnit(t, maxAside+10*window, time.Hour, 2*time.Second), func(outcome string) bool {
			return outcome == "+PENDING"
		})
		for _, outcome := range outcomes {
			if !strings.Contains(outcome, "may yet be refunded") {
				t.Fatalf("a claim is %q", outcome)
			}
		}
		if len(outcomes) < 10*window {
			t.Fatalf("only %d claims have ended", len(outcomes))
		}
	})
}

// Promise 6 gives those that wait aside 15 s. The last try may come a pause later.
//
//ci:long
func TestClaimsThatWaitAsideAllEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for id, outcome := range claimHeldUnit(t, maxAside+10*window, time.Hour, longestWait+2*time.Second) {
			if !strings.Contains(outcome, "may yet be refunded") {
				t.Fatalf("claim %d is %q", id, outcome)
			}
		}
	})
}

func TestACrowdOfClaimsOutwaitsAFailoverAndHoldsUpNoOtherTransfer(t *testing.T) {
	const claims = 10 * window
	commands := []string{fmt.Sprint("SET {p}c ", claims), fmt.Sprint("SET {drop}stock ", claims+1),
		fmt.Sprintf("TRANSFER {p} holder NOWAIT 4 GIVE {p}c {market}c %d 4 GIVE {market}gone {p}swords 1", claims)}
	for id := range claims {
		commands = append(commands, fmt.Sprintf("TRANSFER {drop} %d NOWAIT 4 GIVE {p}c {drop}c 1 4 GIVE {drop}stock {p}hats 1", id))
	}
	commands = append(commands, "TRANSFER {drop} gift NOWAIT 4 GIVE {drop}stock {p}hats 1")
	for outage, want := range map[time.Duration]string{10 * time.Second: "+DONE", time.Hour: "may yet be refunded"} {
		synctest.Test(t, func(t *testing.T) {
			outcome := carryAll(t, outage, commands...)
			time.Sleep(outcomeWithin)
			if got := outcome("{drop} gift"); got != "+DONE" {
				t.Errorf("the gift behind the claims is %q", got)
			}
			time.Sleep(longestWait)
			for id := range claims {
				if got := outcome(fmt.Sprint("{drop} ", id)); !strings.Contains(got, want) {
					t.Fatalf("with an outage of %v, a claim is %q", outage, got)
				}
			}
		})
	}
}
