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

type incoming struct {
	request *command.Request
	reply   []byte
}

func (i *incoming) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	effects, i.reply = i.request.Execute(state, turn, command.RESP2, nil)
	return effects
}

func (*incoming) Done(error) {}

// carryAll runs the commands, and then a courier. The transfer "holder" reaches nobody for a while. It returns a way to ask for outcomes.
func carryAll(t *testing.T, outage time.Duration, commands ...string) (outcome func(homeAndID string) string) {
	return carryFar(t, outage, 0, commands...)
}

// carryFar is carryAll with tries that each take a while.
func carryFar(t *testing.T, outage, try time.Duration, commands ...string) (outcome func(homeAndID string) string) {
	h, began := &home{state: kv.NewMemory()}, time.Now()
	for _, words := range commands {
		h.run(t, fields(words))
	}
	courier := NewCourier("n1", h, slog.New(slog.DiscardHandler))
	courier.send = func(ctx context.Context, _ view.ChainID, words [][]byte) ([]byte, error) {
		if time.Since(began) < outage && slices.ContainsFunc(words, func(word []byte) bool { return command.Is(word, "holder") }) {
			return nil, chain.ErrNoLease
		} else if try > 0 && !wait.Sleep(ctx, try) {
			return nil, ctx.Err()
		}
		w := &incoming{request: parse(t, words)}
		h.Replica(0).Write(courier.Receive(w.request, w))
		return w.reply, nil
	}
	courier.Stirred(0)
	go courier.Run(t.Context())
	return func(homeAndID string) string {
		return strings.TrimSpace(string(h.run(t, fields("OUTCOME "+homeAndID))))
	}
}

var lastUnit = []string{
	"SET {rich}c 1000", "SET {drop}stock 1",
	"TRANSFER {drop} holder NOWAIT 4 GIVE {poor}c {drop}c 1 4 GIVE {drop}stock {poor}hats 1",
	"TRANSFER {rich} claim NOWAIT 4 GIVE {rich}c {drop}c 1 4 GIVE {drop}stock {rich}hats 1",
}

func TestAClaimOutwaitsAFailoverOfTheHoldersChain(t *testing.T) {
	for outage, want := range map[time.Duration]string{10 * time.Second: "+DONE", time.Hour: "may yet be refunded"} {
		synctest.Test(t, func(t *testing.T) {
			outcome := carryAll(t, outage, lastUnit...)
			time.Sleep(longestWait + time.Second)
			if got := outcome("{rich} claim"); !strings.Contains(got, want) {
				t.Errorf("with an outage of %v, the claim is %q", outage, got)
			}
		})
	}
}

func TestSwapsThatBlockEachOtherEndSoonAndAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcome := carryAll(t, 5*time.Second, append(slices.Clone(lastUnit), "SET {a}x 1", "SET {b}y 1",
			"TRANSFER {a} swap NOWAIT 4 GIVE {a}x {b}x 1 4 GIVE {b}y {a}y 1",
			"TRANSFER {b} swap NOWAIT 4 GIVE {b}y {a}y 1 4 GIVE {a}x {b}x 1")...)
		time.Sleep(outcomeWithin)
		if a, b := outcome("{a} swap"), outcome("{b} swap"); a == "+PENDING" || b == "+PENDING" {
			t.Errorf("the swaps are %q and %q", a, b)
		}
		time.Sleep(6 * time.Second)
		if got := outcome("{rich} claim"); got != "+DONE" {
			t.Errorf("the claim beside them is %q", got)
		}
	})
}

func TestBlockedSwapsEndInTimeThoughEachTryIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &home{state: kv.NewMemory()}
		for _, words := range []string{"SET {a}x 1", "SET {b}y 1",
			"TRANSFER {a} swap NOWAIT 4 GIVE {a}x {b}x 1 4 GIVE {b}y {a}y 1", "TRANSFER {b} swap NOWAIT 4 GIVE {b}y {a}y 1 4 GIVE {a}x {b}x 1"} {
			h.run(t, fields(words))
		}
		courier := NewCourier("n1", h, slog.New(slog.DiscardHandler))
		courier.send = func(ctx context.Context, _ view.ChainID, words [][]byte) ([]byte, error) {
			if !wait.Sleep(ctx, 100*time.Millisecond) {
				return nil, ctx.Err()
			}
			w := &incoming{request: parse(t, words)}
			h.Replica(0).Write(courier.Receive(w.request, w))
			return w.reply, nil
		}
		courier.Stirred(0)
		go courier.Run(t.Context())
		time.Sleep(outcomeWithin)
		for _, tag := range []string{"{a}", "{b}"} {
			if got := h.run(t, fields("OUTCOME "+tag+" swap")); string(got) == "+PENDING\r\n" {
				t.Errorf("the swap of %s is still pending", tag)
			}
		}
	})
}

// No head lasts for half a second here, and the first takes the transfers up long after their take.
func TestARingOfSwapsEndsThoughItsHeadsKeepMoving(t *testing.T) {
	for size := 2; size <= 3; size++ {
		synctest.Test(t, func(t *testing.T) {
			h := &home{state: kv.NewMemory()}
			for i := range size {
				h.run(t, fields(fmt.Sprintf("SET {%d}own 1", i)))
				h.run(t, fields(fmt.Sprintf("TRANSFER {%d} swap NOWAIT 4 GIVE {%[1]d}own {%[2]d}got 1 4 GIVE {%[2]d}own {%[1]d}got 1", i, (i+1)%size)))
			}
			time.Sleep(2 * time.Second)
			for range 3 {
				courier := NewCourier("n1", h, slog.New(slog.DiscardHandler))
				courier.send = func(_ context.Context, _ view.ChainID, words [][]byte) ([]byte, error) {
					w := &incoming{request: parse(t, words)}
					h.Replica(0).Write(courier.Receive(w.request, w))
					return w.reply, nil
				}
				courier.lookSoon(0)
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				courier.Run(ctx)
				cancel()
			}
			done := 0
			for i := range size {
				switch got := string(h.run(t, fields(fmt.Sprintf("OUTCOME {%d} swap", i)))); got {
				case "+PENDING\r\n":
					t.Errorf("swap %d of %d is still pending", i, size)
				case "+DONE\r\n":
					done++
				}
			}
			if done != 1 {
				t.Errorf("%d of %d swaps are done", done, size)
			}
		})
	}
}

// The younger swap's deliveries go to the older's home, which stands still from some try on, before or after that has run.
func TestTheOlderSwapIsDoneThoughItsHomeFailsOver(t *testing.T) {
	for stalledTry := 1; stalledTry <= 2; stalledTry++ {
		for _, runsFirst := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				h := &home{state: kv.NewMemory()}
				for _, words := range []string{"SET {a}x 1", "SET {b}y 1",
					"TRANSFER {a} older NOWAIT 4 GIVE {a}x {b}x 1 4 GIVE {b}y {a}y 1", "TRANSFER {b} younger NOWAIT 4 GIVE {b}y {a}y 1 4 GIVE {a}x {b}x 1"} {
					h.run(t, fields(words))
				}
				courier, tries := NewCourier("n1", h, slog.New(slog.DiscardHandler)), 0
				courier.send = func(_ context.Context, _ view.ChainID, words [][]byte) ([]byte, error) {
					stalls := false
					if slices.ContainsFunc(words, func(word []byte) bool { return command.Is(word, "younger") }) {
						tries++
						stalls = tries == stalledTry
					}
					if stalls && !runsFirst {
						time.Sleep(3 * time.Second)
					}
					w := &incoming{request: parse(t, words)}
					h.Replica(0).Write(courier.Receive(w.request, w))
					if stalls && runsFirst {
						time.Sleep(3 * time.Second)
					}
					return w.reply, nil
				}
				courier.Stirred(0)
				go courier.Run(t.Context())
				time.Sleep(5 * time.Second)
				if got := string(h.run(t, fields("OUTCOME {a} older"))); got != "+DONE\r\n" {
					t.Errorf("with try %d stalled (it runs first: %v), the older is %q", stalledTry, runsFirst, got)
				}
			})
		}
	}
}

func TestAWaitingTransferSoonGivesUpForAYoungerThatGoesOnWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcome := carryAll(t, time.Hour, append(slices.Clone(lastUnit),
			"TRANSFER {shop} younger NOWAIT 4 GIVE {rich}c {shop}c 1000")...)
		time.Sleep(outcomeWithin)
		if claim, younger := outcome("{rich} claim"), outcome("{shop} younger"); !strings.HasPrefix(claim, "-HELD") || younger != "+DONE" {
			t.Errorf("the claim is %q, and the younger %q", claim, younger)
		}
	})
}

func TestAWaitingTransferGivesUpForAYoungerBetweenRegionsToo(t *testing.T) {
	for _, try := range []time.Duration{600 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			outcome := carryFar(t, time.Hour, try, append(slices.Clone(lastUnit),
				"TRANSFER {shop} younger NOWAIT 4 GIVE {rich}c {shop}c 1000")...)
			time.Sleep(8 * try)
			if claim, younger := outcome("{rich} claim"), outcome("{shop} younger"); !strings.HasPrefix(claim, "-HELD") || younger != "+DONE" {
				t.Errorf("with tries of %v, the claim is %q, and the younger %q", try, claim, younger)
			}
		})
	}
}
