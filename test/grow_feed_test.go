package test

import (
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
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
