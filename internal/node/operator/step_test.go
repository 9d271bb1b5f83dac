package operator

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

func TestALoneHeadsClockIsOutvoted(t *testing.T) {
	now := time.Now().Truncate(time.Millisecond)
	const year = 365 * 24 * time.Hour
	for _, off := range [][3]time.Duration{{}, {year, 0, 0}, {-year, 0, 0}, {0, year, 0}, {0, 0, -year}} { // the head, the command, a manager
		state := kv.NewMemory()
		state.Apply(kv.RestoreStep(kv.Restoration{Backup: "b"}, nil))
		last := &step{Request: Request{Action: ActFill, Backup: "b", Last: true, AfterLoss: true, Clocks: []time.Time{now.Add(off[1]), now.Add(off[2])}}}
		effects, err := last.fill(state, kv.Turn{Time: kv.Timestamp(now.Add(off[0]).UnixMilli())})
		if state.Apply(effects); err != nil || !command.Horizon(state).Equal(now) {
			t.Errorf("with clocks that are off by %v, the horizon is off by %v (%v)", off, command.Horizon(state).Sub(now), err)
		}
	}
}

func TestACallerCannotPassAnActionOffAsAScrub(t *testing.T) {
	conn, other := net.Pipe()
	defer conn.Close()
	defer other.Close()
	for _, act := range []Action{ActSnapshot, ActHold, ActSeed, ActStartOver, ActRestoreTag, ActSealTag, ActUnseal, ActErase,
		ActAcceptTime, ActSeal, ActDigest, ActDisown, ActKeep, ActPurge, ActTrustIDs} {
		var log bytes.Buffer
		if audit(slog.New(slog.NewTextHandler(&log, nil)), conn, Request{Action: act, Scrub: true}); (log.Len() == 0) != (act == ActDigest) {
			t.Errorf("%s is logged as %q", act, &log)
		}
	}
}

// memoryHead runs each write at once.
type memoryHead struct {
	Replica
	state *kv.Memory
}

func (h memoryHead) Write(w chain.Write) {
	h.state.Apply(w.Execute(h.state, kv.Turn{}))
	w.Done(nil)
}

func TestAFillOfATagIsCounted(t *testing.T) {
	set, source := new(command.Request), kv.NewMemory()
	if err := set.Parse(bytes.Fields([]byte("SET {ann}:coins 1"))); err != nil {
		t.Fatal(err)
	}
	effects, _ := set.Execute(source, kv.Turn{}, command.RESP2, nil)
	excerpt := command.NewExcerpt([]byte("ann"))
	excerpt.Apply(effects)
	rows, _, _ := excerpt.Tag()

	head := memoryHead{state: kv.NewMemory()}
	head.state.Apply(kv.RestoreStep(kv.Restoration{Backup: "b"}, nil))
	_, err := runStep(t.Context(), head, Request{Action: ActFillTag, Backup: "b", Tag: []byte("ann"), RequestID: "id", Last: true}, rows)
	if size := command.Size(head.state); err != nil || size != 1 {
		t.Errorf("the chain counts %d keys: %v", size, err)
	}
}

// No client can make room in a sealed chain.
func TestALargeTagThatHasSealedItsChainMayUseTheReserve(t *testing.T) {
	state, full := kv.NewMemory(), kv.Turn{FullMember: "n1"}
	take := func(act Action, last bool, turn kv.Turn) error {
		s := &step{Request: Request{Action: act, Backup: kv.HashTag([]byte("ann")).Backup(), Tag: []byte("ann"), RequestID: "id", Last: last}}
		state.Apply(s.Execute(state, turn))
		return s.refused
	}
	if take(ActSealTag, false, full) == nil || kv.RestorationOf(state).UnderWay() {
		t.Fatal("a nearly full chain is sealed")
	}
	err := errors.Join(take(ActSealTag, false, kv.Turn{}), take(ActSealTag, false, full))
	if take(ActFillTag, true, kv.Turn{FullMember: "n1", Exhausted: true}) == nil {
		t.Error("it takes the half of the reserve that is for deletes")
	}
	if err = errors.Join(err, take(ActFillTag, true, full)); err != nil || !kv.RestorationOf(state).Done {
		t.Errorf("the chain stays sealed: %v", err)
	}
}

// S6
func TestOnlyAWholeRestoreForgetsTheEpochOfAnEarlierOne(t *testing.T) {
	for act, want := range map[Action]view.Epoch{ActFill: 0, ActFillTag: 900} {
		head := memoryHead{state: kv.NewMemory()}
		head.state.Apply(kv.RestoreStep(kv.Restoration{Backup: "b"}, kv.NoteRestoredEpoch(900)))
		_, err := runStep(t.Context(), head, Request{Action: act, Backup: "b", Tag: []byte("ann"), RequestID: "id", Last: true}, nil)
		if got := kv.RestoredEpochOf(head.state); err != nil || got != want {
			t.Errorf("after the last %s the epoch is %d: %v", act, got, err)
		}
	}
}

func TestARequestIsAuditedUnlessItIsExcused(t *testing.T) {
	conn, _ := net.Pipe()
	defer conn.Close()
	for act, want := range map[Action]bool{ActTrustIDs: true, "yet-to-come": true, ActPurge: true, ActFill: false} {
		var log strings.Builder
		audit(slog.New(slog.NewTextHandler(&log, nil)), conn, Request{Action: act})
		if strings.Contains(log.String(), "action="+string(act)) != want {
			t.Errorf("%s logs %q", act, log.String())
		}
	}
}
