package store

import (
	"context"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/lineage"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// writesIn returns a log with a write in each of these views. The value of each is the noise of its number.
func writesIn(views ...view.Number) (log []kv.Entry) {
	var prev view.Number
	for i, number := range views {
		e := entry(view.Seq(i+1), put("dk", "", noise(i+1, 100)))
		e.View, e.PrevView, prev = number, prev, number
		log = append(log, e)
	}
	return log
}

// withSpoiltLog returns a store that has logged the entries, applied the first of them, and lost its power. The records with those noises are bad.
func withSpoiltLog(t *testing.T, log []kv.Entry, applied int, noises ...int) *testStore {
	files := vfs.NewCrashableMem()
	s := open(t, testOptions(files))
	for i, e := range log {
		if must(t, s.append(1, e)); i < applied {
			must(t, s.apply(1, e))
		}
	}
	files = files.CrashClone(vfs.CrashCloneCfg{})
	must(t, s.Close())
	for _, seed := range noises {
		flipInLog(t, files, noise(seed, 32))
	}
	s = open(t, testOptions(files))
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *testStore) asideText() (text string) {
	for _, path := range s.Aside() {
		data, err := disk.ReadFile(s.opts.FS, path)
		must(s.t, err)
		text += string(data)
	}
	return text
}

// The chain has just restarted from this log, and its other member is still far behind.
func TestALostMarkerCostsNoEntryBeforeIt(t *testing.T) {
	log := writesIn(1, 1, 1, 1, 2)
	peers := restarted{group{storeWith(t, log[:1])}, view.Gap{After: log[3].Position, Until: 2}}
	s := withSpoiltLog(t, log, 4, 5)
	must(t, s.tryMend(peers))
	if s.expectWhole(1, log[:4]); len(s.Aside()) > 0 {
		t.Errorf("it has set aside %s", s.asideText())
	}
	if s = withSpoiltLog(t, log, 4, 3, 5); s.tryMend(peers) == nil {
		t.Errorf("a committed entry is lost too, and the log was cut back to %v", s.Chain(1).Tip())
	}
}

func TestLogsThatLackTheSameWriteInFlightDoNotWaitForEachOther(t *testing.T) {
	log := writesIn(1, 1, 1, 1)
	head, next, tail := withSpoiltLog(t, log, 0, 2, 4), withSpoiltLog(t, log, 0, 3, 4), storeWith(t, log[:1])
	must(t, head.tryMend(group{next, tail}))
	if head.expectWhole(1, log[:3]); head.asideText() != "lost-entry 4\n" {
		t.Errorf("it has set aside %q", head.asideText())
	}
	must(t, next.tryMend(group{head, tail}))
	next.expectWhole(1, log[:3])
}

// movedOn is a group whose members have stayed for a second view.
type movedOn struct{ group }

func (m movedOn) Past(id view.ChainID) lineage.Past {
	a := view.Assignment{View: view.View{Number: 2}}
	for _, name := range m.Holders(id) {
		a.View.Members = append(a.View.Members, view.Member{Node: name, Since: 1})
	}
	return lineage.PastOf(&a)
}

func TestAWriteInFlightIsGivenUpThoughALaterViewWasIssued(t *testing.T) {
	log := writesIn(1, 1, 1)
	s := withSpoiltLog(t, log, 2, 3)
	must(t, s.tryMend(movedOn{group{storeWith(t, log[:2])}}))
	s.expectWhole(1, log[:2])
}

// stayed is a restarted group whose members were all in the first view too.
type stayed struct{ restarted }

func (s stayed) Past(id view.ChainID) lineage.Past {
	a := view.Assignment{View: view.View{Number: s.gap.Until}, Gaps: []view.Gap{s.gap}}
	for _, name := range s.Holders(id) {
		a.View.Members = append(a.View.Members, view.Member{Node: name, Since: s.gap.Until})
		a.Stays = append(a.Stays, view.Stay{Node: name, First: 1, Since: s.gap.Until})
	}
	return lineage.PastOf(&a)
}

// The chain has restarted from this log, which alone had the last write, and the power fails again before the view opens.
func TestAWriteInFlightIsGivenUpThoughTheChainHadRestartedFromIt(t *testing.T) {
	log := writesIn(1, 1, 1, 2)
	peers := restarted{group{storeWith(t, log[:2])}, view.Gap{After: log[2].Position, Until: 2}}
	s := withSpoiltLog(t, log, 1, 3)
	if s.tryMend(peers) == nil {
		t.Fatal("it went by a follower, which may have joined far behind")
	}
	must(t, s.tryMend(stayed{peers}))
	if s.expectWhole(1, log[:2]); !strings.Contains(s.asideText(), "lost-entry 3\n") {
		t.Errorf("it has set aside %q", s.asideText())
	}
}

// The chain went on while this store was thought lost, and nothing shows that its last entries committed.
func TestADamagedLogSetsAsideItsWritesInAGap(t *testing.T) { // C5, C7
	log := writesIn(1, 1, 1)
	s, gap := withSpoiltLog(t, log, 1, 2), view.Gap{After: log[0].Position, Until: 2}
	if gap.Holds(s.Chain(1).Sure()) || !gap.Holds(withSpoiltLog(t, log, 2, 2).Chain(1).Sure()) {
		t.Errorf("it is sure of %v", s.Chain(1).Sure())
	}
	must(t, s.tryMend(restarted{group{storeWith(t, writesIn(1, 2))}, gap}))
	if s.expectWhole(1, log[:1]); !strings.HasPrefix(s.asideText(), "entry 1.3") || !strings.HasSuffix(s.asideText(), "lost-entry 2\n") {
		t.Errorf("it has set aside %q", s.asideText())
	}
}

// One member gives way to a whole log, whose node then stops answering. A third member has lost its last entry.
func TestALogThatWasCutIsNoProofThatAnEntryNeverCommitted(t *testing.T) {
	log := writesIn(1, 1, 1, 1)
	cut := withSpoiltLog(t, log, 0, 2)
	must(t, cut.tryMend(forgetful{group{storeWith(t, log)}}))
	cut.expectWhole(1, log[:1])
	if s := withSpoiltLog(t, log, 0, 4); s.tryMend(group{cut}) == nil {
		t.Errorf("the log was cut back to %v", s.Chain(1).Tip())
	}
}

func TestALogThatHasGivenWayRemembersItsFloor(t *testing.T) { // C8
	log := writesIn(1, 1, 1, 1)
	s := withSpoiltLog(t, log, 0, 2)
	must(t, s.tryMend(forgetful{group{storeWith(t, log[:3])}}))
	again := open(t, testOptions(s.shrinking.FS.(quickGrowth).FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})))
	defer again.Close()
	for _, c := range []*Chain{s.Chain(1), again.Chain(1)} {
		if c.Tip() != log[0].Position || c.Scar() != (lineage.Scar{Reach: log[3].Position, Floor: log[2].Position}) {
			t.Errorf("it ends at %v, and has the scar %v", c.Tip(), c.Scar())
		}
	}
}

// forgetful is a group that has its entries only in its tables.
type forgetful struct{ group }

func (f forgetful) Ask(ctx context.Context, node string, need Need) (Supply, error) {
	need.Last.View = 0
	return f.group.Ask(ctx, node, need)
}

// earlier is a group of the release before format 9.
type earlier struct{ group }

func (e earlier) Ask(ctx context.Context, node string, need Need) (Supply, error) {
	supply, err := e.group.Ask(ctx, node, need)
	supply.Committed, supply.Reach = 0, view.Position{}
	return supply, err
}

func TestOnlyAWholeLogOfTheEarlierReleaseBoundsWhatHasCommitted(t *testing.T) {
	log := writesIn(1, 1, 1)
	s := withSpoiltLog(t, log, 0, 3)
	if s.tryMend(earlier{group{withSpoiltLog(t, log[:2], 0, 1)}}) == nil {
		t.Fatal("it went by a damaged log, which may have lost its end")
	}
	must(t, s.tryMend(earlier{group{storeWith(t, log[:2])}}))
	s.expectWhole(1, log[:2])
}
