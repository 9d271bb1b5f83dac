package command

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func slotsOfTag(tag string) view.Range {
	return view.Range{First: SlotOfTag([]byte(tag)), Last: SlotOfTag([]byte(tag))}
}

// B10
func TestABlindSpotThatHasEndedIsNotInstalled(t *testing.T) {
	old, d := newDB(t), newDB(t)
	began := BlindSpotRows([]view.Range{slotsOfTag("a")})
	old.state.Apply(began)
	d.state.Apply(BlindSpotRows([]view.Range{slotsOfTag("b")}))
	d.state.Apply(InstallRestored(d.state, kv.Turn{}, Portion{Slots: allSlots}.Filter(slices.Concat(began, ForgetBlindSpots(old.state)))))
	for home, want := range map[string]string{"{a}": "+PENDING", "{b}": "-IDEXPIRED"} {
		d.do("SET", home, "1")
		if got := string(d.append(nil, toArgs("TRANSFER", home, "gift", "NOWAIT", "4", "GIVE", home, "{c}", "1"))); !strings.HasPrefix(got, want) {
			t.Errorf("a transfer from %s gets %q", home, got)
		}
	}
}
