package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// What the table deleted must stay deleted, and what other tables have within its bounds, older or newer, must stay readable.
func TestALostTableThatDeletesRangesCostsOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	ways := map[string]func(*vfs.MemFS, string, []byte){"missing": spoilings["missing"], "bad footer": spoilings["bad footer"]}
	ways["bad deletions"] = func(_ *vfs.MemFS, _ string, data []byte) {
		table, err := openTable(data)
		must(t, err)
		defer table.Close()
		layout, err := table.Layout()
		must(t, err)
		if layout.RangeDel.Length == 0 {
			t.Fatal("the table deletes no range")
		}
		flip(data, int(layout.RangeDel.Offset))
	}
	mark := noise(1000, 100)
	log := []kv.Entry{entry(1),
		entry(2, kv.Op{Kind: kv.Forget, Key: []byte("t030")}, put("t010", "", noise(1001, 20)), put("t999", "", mark)),
		entry(3, put("t020", "", noise(1002, 20)), put("t040 newer", "", noise(1003, 20)))}
	for i := range 50 {
		log[0].Effects.Add(put(fmt.Sprintf("t%03d%200s", i, "too long to be deleted by name"), "", noise(i, 20)))
	}
	for _, origin := range []string{"flush", "copy"} {
		disk, own := vfs.NewCrashableMem(), 2
		s := open(t, testOptions(disk))
		s.commit(1, log[0])
		must(t, s.flush())
		if origin == "flush" {
			s.commit(1, log[1])
		} else {
			own += 20
			s.install(1, storeWith(t, log[:2]).snapshot(1))
		}
		must(t, s.flush())
		s.commit(1, log[2])
		must(t, s.flush())
		must(t, s.Close())
		for how, spoil := range ways {
			clone := disk.CrashClone(vfs.CrashCloneCfg{})
			for _, file := range filesWith(t, clone, "node/data/state", string(mark)) {
				data, _ := clone.UnsafeGetFileDataBuffer(file)
				spoil(clone, file, data)
			}
			for range 2 {
				s := open(t, testOptions(clone))
				s.tryMend(group{})
				if lost := s.expectTruth(1, log); lost != own {
					t.Errorf("%s, %s: %d keys are lost, and the table had %d", origin, how, lost, own)
				}
				must(t, s.Close())
			}
			s := open(t, testOptions(clone))
			mend(t, s, storeWith(t, log))
			if lost := s.expectTruth(1, log); lost > 0 || s.Chain(1).Damaged() {
				t.Errorf("%s, %s: %d keys are still lost after mending", origin, how, lost)
			}
			must(t, s.Close())
		}
	}
}
