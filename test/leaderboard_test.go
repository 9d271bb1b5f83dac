package test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const leaderboardKey = "{season:9}:top"

// leaderboard is what a sorted set should hold. One goroutine at a time changes each player's score.
type leaderboard []redis.Z

// newLeaderboard stores one that is too large for the store to keep as one record.
func newLeaderboard(t *testing.T, conn redis.Cmdable) leaderboard {
	board := make(leaderboard, 5000)
	for p := range board {
		board[p] = redis.Z{Score: float64(p%700) / 4, Member: fmt.Sprint("player:", p)}
	}
	must(t, conn.ZAdd(t.Context(), leaderboardKey, board...).Err())
	return board
}

func (b leaderboard) best() []redis.Z {
	return slices.SortedFunc(slices.Values(b), func(x, y redis.Z) int {
		return cmp.Or(cmp.Compare(y.Score, x.Score), cmp.Compare(y.Member.(string), x.Member.(string)))
	})
}

// play has a player win once, and then reads their score from any replica.
func (b leaderboard) play(ctx context.Context, store *client.Client, p int) error {
	name, points := b[p].Member.(string), float64(1+rand.N(400))/4
	replies, err := store.Commit(ctx, client.NewTxn().ZIncrBy(leaderboardKey, name, points))
	if b[p].Score += points; err != nil || replies[0].Float() != b[p].Score {
		return fmt.Errorf("the win that takes %s to %v got %v (%v)", name, b[p].Score, replies, err)
	}
	if score, err := store.ZScore(ctx, leaderboardKey, name); score != b[p].Score || err != nil {
		return fmt.Errorf("%s reads as %v (%v), want %v", name, score, err, b[p].Score)
	}
	return nil
}

// expectOnEveryReplica tries again when a member refuses to answer, never when it answers wrongly.
func (b leaderboard) expectOnEveryReplica(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	members, err := c.Members(clustertest.Context(t), leaderboardKey)
	must(t, err)
	want, place := b.best(), rand.N(len(b))
	for _, member := range members {
		conn := direct(c, member)
		defer conn.Close()
		var all *redis.ZSliceCmd
		var rank *redis.IntCmd
		eventually(t, func(ctx context.Context) error {
			all, rank = conn.ZRevRangeWithScores(ctx, leaderboardKey, 0, -1), conn.ZRevRank(ctx, leaderboardKey, want[place].Member.(string))
			return errors.Join(all.Err(), rank.Err())
		})
		if !slices.Equal(all.Val(), want) || rank.Val() != int64(place) {
			t.Errorf("%s has another board, of %d members, or puts place %d at %d", member.Name, len(all.Val()), place, rank.Val())
		}
	}
}

// watchTop reads the top ten and a count at one instant, with a stock client. Scores only rise, so the best never falls.
func watchTop(ctx context.Context, conn *redis.ClusterClient, players int) (answers int, _ error) {
	for best := 0.0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		var top *redis.ZSliceCmd
		var count *redis.IntCmd
		if _, err := conn.TxPipelined(ctx, func(p redis.Pipeliner) error {
			top, count = p.ZRevRangeWithScores(ctx, leaderboardKey, 0, 9), p.ZCount(ctx, leaderboardKey, "-inf", "+inf")
			return nil
		}); err != nil && strings.HasPrefix(err.Error(), "ERR") {
			return answers, err
		} else if err != nil {
			continue
		}
		if got := top.Val(); count.Val() != int64(players) || len(got) != 10 || !slices.Equal(got, leaderboard(got).best()) || got[0].Score < best {
			return answers, fmt.Errorf("after a best of %v, the top of %d is %v", best, count.Val(), got)
		}
		best, answers = top.Val()[0].Score, answers+1
	}
	return answers, nil
}

//ci:long
func TestALeaderboardLastsThroughKilledNodes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 4, Settings: view.Settings{Chains: 1, Replicas: 3}})
	store := dial(t, c)
	cursors, err := store.Cursors(clustertest.Context(t), client.Newest)
	must(t, err)
	board := newLeaderboard(t, plain(t, c))

	playing, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	const writers = 8
	for w := range writers {
		clients.Go(func() {
			for ; playing.Err() == nil; time.Sleep(2 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
				err := board.play(ctx, store, w+writers*rand.N(1+rand.N(len(board)/writers))) // A few play most.
				if cancel(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for _, protocol := range []int{2, 3} {
		clients.Go(func() {
			conn := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs(), Protocol: protocol})
			defer conn.Close()
			if answers, err := watchTop(playing, conn, len(board)); answers == 0 || err != nil {
				t.Errorf("in RESP%d, after %d answers: %v", protocol, answers, err)
			}
		})
	}
	for _, place := range []int{0, 2} { // The head, and then the tail, which comes back with no data.
		time.Sleep(time.Second)
		members, err := c.Members(clustertest.Context(t), leaderboardKey)
		must(t, err)
		members[place].Kill()
		if awaitRemoval(t, c, members[place]); place > 0 {
			must(t, members[place].Wipe())
		}
		must(t, members[place].Start())
		awaitWhole(t, c)
	}
	stop()
	clients.Wait()
	board.expectOnEveryReplica(t, c)
	expectBoardInFeed(t, store, cursors, board)
	picket(t, c, "verify")
}

func expectBoardInFeed(t *testing.T, store *client.Client, from []client.Cursor, board leaderboard) {
	_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set("end", ""))
	must(t, err)
	scores, ended := map[any]float64{}, errors.New("ended")
	err = store.Follow(clustertest.Context(t), from, func(page client.Page) error {
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				if change.Key == "end" {
					return ended
				} else if change.Command != "ZADD" {
					return fmt.Errorf("the feed has %q", change)
				}
				for pair := range slices.Chunk(change.Args, 2) {
					scores[pair[1]], _ = strconv.ParseFloat(pair[0], 64)
				}
			}
		}
		return nil
	})
	if !errors.Is(err, ended) || len(scores) != len(board) || slices.ContainsFunc(board, func(z redis.Z) bool { return scores[z.Member] != z.Score }) {
		t.Errorf("the feed gives another board, of %d members: %v", len(scores), err)
	}
}

//ci:long
func TestALeaderboardIsRestoredFromAnArchive(t *testing.T) {
	t.Parallel()
	config, this := cluster.Config{Managers: 1, Settings: view.Settings{Chains: 2, Replicas: 2}}, clustertest.Binary(t)
	c, archive := clustertest.Start(t, config), filepath.Join(t.TempDir(), "archive")
	store, board := dial(t, c), newLeaderboard(t, plain(t, c))
	playSome := func(store *client.Client, board leaderboard) {
		for range 200 {
			must(t, board.play(clustertest.Context(t), store, rand.N(len(board))))
		}
	}
	archiveDuring(t, this, c, archive, func() { playSome(store, board) })

	must(t, plain(t, c).ZPopMax(t.Context(), leaderboardKey, 3000).Err())
	picket(t, c, "restore", archive, "--tag", leaderboardKey)
	board.expectOnEveryReplica(t, c)

	fresh := clustertest.Start(t, config)
	picket(t, fresh, "restore", archive)
	playSome(dial(t, fresh), board)
	board.expectOnEveryReplica(t, fresh)
}
