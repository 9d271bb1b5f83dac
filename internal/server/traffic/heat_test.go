package traffic

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestChainsHaveTheRatesOfTheirSlotsAndACutBetweenThem(t *testing.T) {
	var s Sampler
	chainOf := func(slot view.Slot) view.ChainID { return view.ChainID(slot / 100) }
	var chains map[view.ChainID]view.ChainUsage
	for i := range 20_001 {
		now := time.Duration(i) * time.Millisecond
		s.heat.add([]view.Slot{3, 3, 40, 90}[i%4], i%10 == 0, now)
		if s.heat.add(150, false, now); i%20 == 0 {
			s.heat.add(110, false, now)
		}
		if i%1000 == 0 {
			chains = s.ByChain(chainOf, now)
		}
	}
	near := func(got, want int64) bool { return got > want*98/100 && got < want*102/100 }
	if c := chains[0]; !near(c.Reads, 900*SampleEvery) || !near(c.Writes, 100*SampleEvery) || c.Cut != 40 {
		t.Errorf("the chain with three busy slots has %+v", c)
	}
	if c := chains[1]; !near(c.Reads, 1050*SampleEvery) || c.Cut != 0 {
		t.Errorf("the chain with one has %+v", c)
	}
	if chains = s.ByChain(chainOf, time.Hour); len(chains) > 0 {
		t.Errorf("an hour later they have %+v", chains)
	}
}
