package traffic

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/top"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestASampleOfABusyNodeFindsBothKindsOfHog(t *testing.T) {
	const perSecond, hugeEvery, huge = 200_000, 20_000, 25_000_000
	var recent Recent
	random, client := rand.New(rand.NewPCG(1, 2)), new(Client)
	for i := range 4 * perSecond {
		s, now := sample{client: client, key: strconv.Itoa(i), draw: random.Uint32(), bytesOut: 50}, time.Duration(i)*time.Second/perSecond
		if i%hugeEvery == 1 {
			s.key, s.bytesOut = "huge", huge
		} else if i%10 == 0 {
			s.key = "hot"
		}
		if recent.wants(s.bytesOut, s.draw, now) {
			recent.add(s, now)
		}
	}
	busiest := func(now time.Duration) top.Report {
		return recent.Busiest(func(view.Slot) view.ChainID { return 0 }, now).Report(1)
	}
	report := busiest(4 * time.Second)
	keys, near := report.Rows[top.Keys], func(got, want float64) bool { return math.Abs(got/want-1) < 0.15 }
	if t.Log(report.Total, keys); keys[0].Name != "huge" || keys[0].Bytes != huge*perSecond/hugeEvery {
		t.Error("the huge replies were not all counted")
	}
	if keys[1].Name != "hot" || !near(keys[1].Requests, perSecond/10) || !near(report.Total.Requests, perSecond) || !near(recent.Slots()[0].Requests, 4*perSecond) {
		t.Error("the small requests were misjudged")
	}
	if later := busiest(time.Minute); later.Total.Requests != 0 {
		t.Errorf("a minute later it has %v", later)
	}
}
