package near

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestReadsGoToTheNearestRegionThatIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := map[string]time.Duration{"asia": 220 * time.Millisecond, "eu": time.Millisecond, "us": 80 * time.Millisecond}
		ranges := []Range{{Last: view.SlotCount - 1}}
		for _, region := range []string{"asia", "us", "eu"} {
			ranges[0].Members = append(ranges[0].Members, Member{Addr: region, Region: region})
		}
		router := NewRouter(ranges, Options[*node]{
			RefreshEvery: time.Hour, NewNode: newNode,
			Layout: func(context.Context, string) ([]Range, error) { return ranges, nil },
			Probe: func(ctx context.Context, n *node) (time.Duration, error) {
				n.delay.Store(int64(delays[n.Region]))
				return probe(ctx, n)
			},
		})
		defer router.Close()
		reader := router.NewReader()
		for _, want := range []string{"eu", "us", "asia"} {
			synctest.Wait()
			for n, reads := range readEverySlot(reader, map[*node]int{}) {
				if n.Region != want {
					t.Errorf("%d reads went to %s, want all in %s", reads, n.Region, want)
				}
				n.dead.Store(true)
				router.Fail(n)
			}
		}
	})
}
