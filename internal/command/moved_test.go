package command

import (
	"fmt"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAMoveTakesTheIDsOfEveryTime(t *testing.T) {
	for _, time := range []string{"00000000-0000", "ffffffff-fffe", "ffffffff-ffff"} {
		from, to := newDB(t), newDB(t)
		buy := func(d *db) {
			for i := range 3 * walkKeys {
				d.want(fmt.Sprintf("TXN {t} %s-7000-8000-%012d 2 INCR {t}swords", time, i), fmt.Sprintf("*[:%d]", i+1))
			}
		}
		buy(from)
		moveSlots(from, to, allSlots, nil)
		buy(to)
	}
}

func TestAWatchDoesNotOutlastItsSlotsAbsence(t *testing.T) {
	d := newDB(t)
	log := func(effects kv.Batch) {
		d.state.Apply(effects)
		d.last++
		d.watches.Note(kv.Entry{Position: view.Position{Seq: d.last}, Effects: effects})
	}
	watch := func() []string {
		return execOf([]string{"lock", d.do(WatchName, "lock").text}, []string{"SET", "lock", "mine"})
	}
	before := watch()
	log(CloseRange(d.state, allSlots, 0))
	log(OpenRange(d.state, allSlots))
	after := watch()
	d.gives("nil(*-1)", before...)
	d.gives("*[+OK]", after...)

	// The rows of other slots come and go for as long as a move takes, and must not starve transactions.
	during := watch()
	log(CloseRange(d.state, view.Range{}, 0))
	d.gives("*[+OK]", during...)
}
