package test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

// ledger has each of some players earn one coin at a time through the Go
// client. Only one goroutine writes each wallet, so every answer is known in advance.
type ledger struct {
	t       testing.TB
	cluster *cluster.Cluster
	store   *client.Client
	coins   []int64 // by player
}

func newLedger(t testing.TB, c *cluster.Cluster) *ledger {
	return &ledger{t: t, cluster: c, store: dial(t, c), coins: make([]int64, max(32, c.Config().Settings.Chains))}
}

// earn commits a player's n'th coin, perhaps not for the first time.
func (l *ledger) earn(ctx context.Context, p int, n int64) error {
	replies, err := l.store.Commit(ctx, client.NewTxnWithID(fmt.Sprint("coin-", p, "-", n)).IncrBy(player(p), 1))
	if err != nil {
		return fmt.Errorf("coin %d of %s: %w", n, player(p), err)
	}
	if got := replies[0].Int(); got != n {
		return fmt.Errorf("coin %d of %s made it %d", n, player(p), got)
	}
	l.coins[p] = max(l.coins[p], n)
	return nil
}

// payEveryone gives each player one more coin.
func (l *ledger) payEveryone() {
	l.t.Helper()
	ctx := clustertest.Context(l.t)
	for p := range l.coins {
		must(l.t, l.earn(ctx, p, l.coins[p]+1))
	}
}

// during keeps every player earning and reading while the events happen.
// No request may fail. It returns how long the slowest write took.
func (l *ledger) during(events func()) (slowest time.Duration) {
	var mu sync.Mutex
	var wg sync.WaitGroup
	over := make(chan struct{})
	defer wg.Wait()
	defer close(over)
	for p := range l.coins {
		wg.Go(func() {
			for {
				took, err := l.earnAndRead(p)
				if err != nil {
					l.t.Error(err)
					return
				}
				mu.Lock()
				slowest = max(slowest, took)
				mu.Unlock()
				select {
				case <-over:
					return
				case <-time.After(50 * time.Millisecond):
				}
			}
		})
	}
	events()
	return
}

func (l *ledger) earnAndRead(p int) (write time.Duration, err error) {
	ctx, cancel := context.WithTimeout(l.t.Context(), clustertest.Patience)
	defer cancel()
	start := time.Now()
	if err := l.earn(ctx, p, l.coins[p]+1); err != nil {
		return 0, err
	}
	write = time.Since(start)
	if got, err := l.store.GetInt(ctx, player(p)); got != l.coins[p] || err != nil {
		return 0, fmt.Errorf("%s reads as %d (%v) after coin %d", player(p), got, err, l.coins[p])
	}
	return write, nil
}

// check repeats each player's first and last request, which must change
// nothing, and then asks every replica for every wallet.
func (l *ledger) check() {
	l.t.Helper()
	ctx := clustertest.Context(l.t)
	for p, coins := range l.coins {
		must(l.t, l.earn(ctx, p, 1))
		must(l.t, l.earn(ctx, p, coins))
		expectOnEveryReplica(l.t, l.cluster, player(p), strconv.FormatInt(coins, 10))
	}
}

// expectOnEveryReplica tries again when a member refuses to answer, never when it answers wrongly.
func expectOnEveryReplica(t testing.TB, c *cluster.Cluster, key, want string) {
	t.Helper()
	eventually(t, func(ctx context.Context) error {
		members, err := c.Members(ctx, key)
		must(t, err)
		for _, member := range members {
			conn := direct(c, member)
			got, err := conn.Get(ctx, key).Result()
			conn.Close()
			if err != nil && err != redis.Nil {
				return fmt.Errorf("reading %s from %s: %w", key, member.Name, err)
			}
			if got != want {
				t.Errorf("%s has %s = %q, want %q", member.Name, key, got, want)
			}
		}
		return nil
	})
}
