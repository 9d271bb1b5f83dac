package test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestANewChainsFeedIsServedOnceAPageCountsIt(t *testing.T) {
	t.Parallel()
	const chains = 4
	c, ctx := clustertest.Start(t, threeNodes(1)), clustertest.Context(t)
	conn := plain(t, c)
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		for newest := int64(0); ; {
			asked := time.Now()
			page, err := conn.Do(ctx, "PICKET", "FEED", newest, "OLDEST", "MOVES").Slice()
			if err != nil && time.Since(asked) < (view.Timing{}).Preliminary() { // On a stalled machine it may have waited in vain.
				t.Errorf("the feed of chain %d: %v", newest, err)
			}
			if err != nil || newest == chains-1 {
				return
			}
			newest = page[3].(int64) - 1
		}
	})
	reshape(t, c, "settings --chains=4")
}

//ci:long
func TestOldestReadsARetiredChainFromTheMemberThatKeepsIt(t *testing.T) {
	t.Parallel()
	config := threeNodes(2)
	config.Prepare = func(p *cluster.Process) {
		if p.Name == "n1" {
			p.Argv = append(p.Argv, "--feed-retention=0")
		}
	}
	c := clustertest.Start(t, config)
	conn := redisAt(t, c.Process("n1"))
	for _, key := range []string{"a", "b"} { // one in each chain
		awaitAnswer(t, conn, "[1]", "TXN "+key+" order 2 INCR "+key)
	}
	retired := 1 - int(reshape(t, c, "settings --chains=1")[0].Chain)
	eventually(t, func(ctx context.Context) error { // The node may hear of the retirement after the command does.
		if page := answerOf(t, conn, wordsOf("PICKET FEED", retired, "NEWEST", "MOVES")); !strings.HasPrefix(page, "[END") {
			return fmt.Errorf("the chain's newest page is %s", page)
		}
		return nil
	})
	if page := answerOf(t, conn, wordsOf("PICKET FEED", retired, "OLDEST", "MOVES")); !strings.Contains(page, "[order OK]") {
		t.Errorf("its first page is %s", page)
	}
}

//ci:long
func TestWithNoManagerTheChainsAreNotCountedButCanBeFollowed(t *testing.T) {
	t.Parallel()
	released := clustertest.ReleaseBinary(t, lastRelease)
	c, ctx := clustertest.Start(t, threeNodes(2)), clustertest.Context(t)
	conn, store := plain(t, c), dial(t, c)
	awaitAnswer(t, conn, "OK", "SET a 1")
	c.Managers()[0].Kill()
	if err := conn.Do(ctx, "PICKET", "CHAINS").Err(); !strings.HasPrefix(fmt.Sprint(err), "UNAVAILABLE") {
		t.Errorf("a node that may have missed a split answers with %v", err)
	}
	if lines := run(t, released, "feed", "--once", "--addr", c.NodeAddrs()[0]); !strings.Contains(lines, "SET") {
		t.Errorf("the released reader prints %q", lines)
	}
	cursors, err := store.Cursors(ctx, client.Oldest)
	must(t, err)
	err = store.Follow(ctx, cursors, func(page client.Page) error {
		if len(page.Entries) > 0 {
			return io.EOF
		}
		return nil
	})
	if len(cursors) != 2 || err != io.EOF {
		t.Errorf("following %v ended in %v", cursors, err)
	}
}
