package chain_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// unbounded is a write that heeds no limit.
type unbounded struct {
	long bool
	err  error
}

func (u *unbounded) Done(err error) { u.err = err }

func (u *unbounded) Execute(_ kv.Reader, turn kv.Turn) (effects kv.Batch) {
	if u.long && !turn.Budget.Take(int(chain.EventBudget)+1) {
		return nil
	}
	effects.Add(kv.Op{Kind: kv.Put, Key: []byte("cx"), Value: make([]byte, 32<<20)})
	return effects
}

func TestTheHeadLogsNoEntryThatAPeerCannotTake(t *testing.T) {
	for _, write := range []*unbounded{{long: false}, {long: true}} {
		w := startABC(t)
		head := w.node("a")
		head.Write(head.now, write)
		w.settle()
		w.play(t, "a: INCR coins")
		if _, logged := head.state.Get([]byte("cx"), nil); logged || write.err != chain.ErrTooLarge || !strings.HasSuffix(w.out.String(), "=> :1\n") {
			t.Errorf("logged: %t; it ends with %v; and then %s", logged, write.err, w.out.String())
		}
	}
}

// lengthy is a long write that notes whether the head was behind with its duties when it began.
type lengthy struct{ ran, overdue bool }

func (*lengthy) Done(error) {}

func (l *lengthy) Execute(_ kv.Reader, turn kv.Turn) kv.Batch {
	l.ran, l.overdue = turn.Budget.Take(int(chain.EventBudget)+1), turn.Overdue
	return nil
}

func TestExpiryCatchesUpBetweenTwoLongWrites(t *testing.T) { // E2
	w := startABC(t)
	for i := range 100 {
		w.play(t, fmt.Sprintf("a: SET rental%d 1 PX 50", i))
	}
	head, second := w.node("a"), new(lengthy)
	head.Write(head.now, new(lengthy))
	head.Write(head.now, second)
	w.now += 200 * time.Millisecond // The first takes so long.
	head.tickClock()
	w.settle()
	w.wait(time.Second)
	if !second.ran || second.overdue {
		t.Errorf("the second write: %+v", *second)
	}
}

func TestAnEntryIsNotDatedByAJumpBackThatIsDoubted(t *testing.T) { // E1
	w := startABC(t)
	var before kv.Timestamp
	for _, steps := range []string{"wait 60s", "jump -48h\nwait 1s", "restart a\nwait 2s\nview a+ b c\nwait 10s"} {
		for line := range strings.SplitSeq(steps+"\na: INCR coins", "\n") {
			w.play(t, line)
		}
		log := w.node("a").log
		last := log[len(log)-1]
		if len(last.Effects) == 0 || last.Time <= before {
			t.Errorf("after %q, an entry of %d bytes is dated %d, behind one of %d", steps, len(last.Effects), last.Time, before)
		}
		before = last.Time
	}
}
