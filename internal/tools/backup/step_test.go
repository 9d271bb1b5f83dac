package backup

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

func TestALoneHeadsClockIsOutvoted(t *testing.T) {
	now := time.Now().Truncate(time.Millisecond)
	const year = 365 * 24 * time.Hour
	for _, off := range [][3]time.Duration{{}, {year, 0, 0}, {-year, 0, 0}, {0, year, 0}, {0, 0, -year}} { // the head, the command, a manager
		state := kv.NewMemory()
		state.Apply(kv.RestoreStep(kv.Restoration{Backup: "b"}, nil))
		last := &step{request: request{Action: actFill, Backup: "b", Last: true, AfterLoss: true, Clocks: []time.Time{now.Add(off[1]), now.Add(off[2])}}}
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
	for _, act := range []action{actSnapshot, actHold, actSeed, actStartOver, actRestoreTag, actSealTag, actUnseal, actErase,
		actAcceptTime, actSeal, actDigest, actDisown, actKeep, actPurge, actTrustIDs} {
		var log bytes.Buffer
		if audit(slog.New(slog.NewTextHandler(&log, nil)), conn, request{Action: act, Scrub: true}); (log.Len() == 0) != (act == actDigest) {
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
	_, err := runStep(t.Context(), head, request{Action: actFillTag, Backup: "b", Tag: []byte("ann"), RequestID: "id", Last: true}, rows)
	if size := command.Size(head.state); err != nil || size != 1 {
		t.Errorf("the chain counts %d keys: %v", size, err)
	}
}

// No client can make room in a sealed chain.
func TestALargeTagThatHasSealedItsChainMayUseTheReserve(t *testing.T) {
	state, full := kv.NewMemory(), kv.Turn{FullMember: "n1"}
	take := func(act action, last bool, turn kv.Turn) error {
		s := &step{request: request{Action: act, Backup: restoreOf([]byte("ann")), Tag: []byte("ann"), RequestID: "id", Last: last}}
		state.Apply(s.Execute(state, turn))
		return s.refused
	}
	if take(actSealTag, false, full) == nil || kv.RestorationOf(state).UnderWay() {
		t.Fatal("a nearly full chain is sealed")
	}
	err := errors.Join(take(actSealTag, false, kv.Turn{}), take(actSealTag, false, full))
	if take(actFillTag, true, kv.Turn{FullMember: "n1", Exhausted: true}) == nil {
		t.Error("it takes the half of the reserve that is for deletes")
	}
	if err = errors.Join(err, take(actFillTag, true, full)); err != nil || !kv.RestorationOf(state).Done {
		t.Errorf("the chain stays sealed: %v", err)
	}
}

func TestALargeTagNeedsRoomOnEachMember(t *testing.T) {
	status := &control.Status{Chains: []control.ChainStatus{{Members: []string{"n1"}}},
		Nodes: []control.NodeStatus{{NodeInfo: view.NodeInfo{Name: "n1"}, Disk: control.Disk{FreeBytes: 100 << 20, SizeBytes: 1 << 30}}, {Disk: control.Disk{SizeBytes: 1}}}}
	if small, large := checkRoom(status, 0, 20<<20), checkRoom(status, 0, 30<<20); small != nil || !isFinal(large) {
		t.Errorf("20 MiB get %v, and 30 get %v", small, large)
	}
}

// S6
func TestOnlyAWholeRestoreForgetsTheEpochOfAnEarlierOne(t *testing.T) {
	for act, want := range map[action]view.Epoch{actFill: 0, actFillTag: 900} {
		head := memoryHead{state: kv.NewMemory()}
		head.state.Apply(kv.RestoreStep(kv.Restoration{Backup: "b"}, kv.NoteRestoredEpoch(900)))
		_, err := runStep(t.Context(), head, request{Action: act, Backup: "b", Tag: []byte("ann"), RequestID: "id", Last: true}, nil)
		if got := kv.RestoredEpochOf(head.state); err != nil || got != want {
			t.Errorf("after the last %s the epoch is %d: %v", act, got, err)
		}
	}
}
