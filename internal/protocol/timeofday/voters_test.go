package timeofday

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestADrainedMachineVotesOnlyWhileAViewNamesIt(t *testing.T) {
	for _, c := range []struct {
		view    string
		drained []string
		votes   bool
	}{
		{"a1 a2 a3", []string{"b1", "b2"}, true},
		{"a1 a2 a3 b1", []string{"b1", "b2", "b3"}, true},
		{"a1 a2 a3", []string{"b1", "b2", "b3"}, false},
		{"a1 a2 a3", []string{"a1", "a2", "a3", "b1", "b2", "b3"}, false},
	} {
		v := newVoter(3, 0, "b1 b2 b3")
		v.setViews(c.view)
		v.latest.Drained = c.drained
		v.hear("a2 a3", 0)
		if _, doubt := v.Read().At(v.elapsed); (doubt != kv.Doubt{}) != c.votes {
			t.Errorf("%+v: %+v", c, doubt)
		}
	}
}
