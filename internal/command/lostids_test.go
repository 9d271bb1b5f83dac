package command

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// B4
func TestALossOfIDsStaysWithItsSlots(t *testing.T) {
	d := newDB(t)
	minute := func(n int) time.Time { return d.now.Time().Add(time.Duration(n-60) * time.Minute) }
	expect := func(refused bool, tag string, at time.Time) {
		t.Helper()
		got := string(d.append(nil, toArgs("TXN", "{"+tag+"}", idAt(at), "2", "INCR", "{"+tag+"}coins")))
		if strings.HasPrefix(got, "-IDEXPIRED") != refused || !refused && got[0] == '-' {
			t.Errorf("%s's ID from %v gets %q", tag, at.Sub(minute(0)), got)
		}
	}
	mergeLost := func(tag string, at time.Time) {
		slot, other := SlotOfTag([]byte(tag)), kv.NewMemory()
		slots := view.Range{First: slot, Last: slot}
		other.Apply(RefuseIDsBefore(other, slots, at, time.Hour))
		if got := HorizonIn(other.Dump()); !got.Equal(at) {
			t.Errorf("a move of those rows shows traces since %v, and not %v", got, at)
		}
		d.state.Apply(InstallRestored(d.state, kv.Turn{}, Portion{Slots: slots}.Filter(other.Dump())))
	}
	mergeLost("a", minute(20))
	mergeLost("b", minute(10))
	mergeLost("a", minute(5))
	for tag, lost := range map[string]time.Time{"a": minute(20), "b": minute(10)} {
		expect(true, tag, lost.Add(-time.Millisecond))
		expect(false, tag, lost)
	}
	expect(false, "c", minute(1))

	d.state.Apply(RaiseHorizon(d.state, minute(10)))
	expect(true, "a", minute(19))
	mergeLost("a", minute(20))
	if _, list := horizonAndLosses(d.state); len(list) != idLossLen {
		t.Errorf("the chain keeps %d losses, and needs one", len(list)/idLossLen)
	}
}

// B11
func TestOutcomeTellsHowATransferEndsAfterARestore(t *testing.T) {
	for gems, want := range []string{"-REFUSED", "+DONE"} {
		p := newPair(t)
		before := p.home.now.Time().Add(-time.Second)
		id, lost := idAt(before), idAt(before)
		p.away.do("SET", "{b}gems", strconv.Itoa(gems))
		number := p.begin(id)
		p.home.state.Apply(RefuseIDsBefore(p.home.state, view.EvenSlots(0, 1), p.home.now.Time(), time.Hour))
		p.home.want("OUTCOME {a} "+id, "+PENDING", "OUTCOME {a} "+lost, said(errIDExpired))
		p.carry(number)
		if got := p.home.say("OUTCOME {a} " + id); !strings.HasPrefix(got, want) {
			t.Errorf("got %s, and not %s", got, want)
		}
		p.home.state.Apply(RaiseHorizon(p.home.state, p.home.now.Time()))
		p.home.want("OUTCOME {a} "+id, said(errIDExpired))
	}
}

func idAt(at time.Time) string {
	id, stamp := uuid.Must(uuid.NewV7()), oldestKept(at)
	copy(id[:], stamp[1:])
	return id.String()
}
