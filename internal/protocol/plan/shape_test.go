package plan

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func (c *cluster) stars() int {
	return count(c.state.Chains, func(chain *Chain) bool { return chain.View.Star })
}

func TestOnlyAChainInOneRegionIsAStar(t *testing.T) {
	if got := inRegions(t, 4, 5).stars(); got != 4 {
		t.Errorf("%d of 4 chains in one region are stars", got)
	}
	if got := inRegions(t, 4, 2, 2, 1).stars(); got != 0 {
		t.Errorf("%d chains that span regions are stars", got)
	}
}

func TestAnUpgradeTurnsLinesIntoStarsAFewAtATime(t *testing.T) {
	c, settings := newCluster(t), view.DefaultSettings()
	settings.Chains = 5 * maxRearranging
	c.create(settings, 5, 0, 1)
	c.state.Settings.Format = format.Eleven - 1
	c.run(10 * time.Second)
	if c.stars() != 0 {
		t.Fatalf("%d chains are stars before the upgrade", c.stars())
	}
	c.state.Settings.Format, c.views = format.Eleven, 0
	for range 2 * time.Second / step {
		before := c.stars()
		if c.run(step); c.stars()-before > maxRearranging {
			t.Fatalf("%d chains changed their shape at once", c.stars()-before)
		}
	}
	if c.stars() != settings.Chains || c.views != settings.Chains {
		t.Errorf("%d views made stars of %d chains of %d", c.views, c.stars(), settings.Chains)
	}
}
