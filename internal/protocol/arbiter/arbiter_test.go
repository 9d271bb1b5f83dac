package arbiter

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAChainMadeAfterTheBriefingGetsPromisesAndBars(t *testing.T) {
	a, later := New(Briefing{Bars: []view.Number{0}}, 0), []view.Ref{{Chain: 5, Number: 2}}
	if len(a.Promise(0, time.Second, later)) != 1 {
		t.Error("no promise")
	}
	if len(a.Bar(time.Second/2, later)) != 0 || len(a.Promise(time.Second/2, time.Second, later)) != 0 || len(a.Bar(time.Second, later)) != 1 {
		t.Error("the bar must stop promises, and wait for the last")
	}
}
