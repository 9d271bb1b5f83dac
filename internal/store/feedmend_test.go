package store

import (
	"bytes"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACopyTakesDamagedEntriesFromAnotherMember(t *testing.T) {
	for _, percent := range []int{0, 50, 100} {
		disk := vfs.NewMem()
		source, other, learner := open(t, feedOptions(disk, 64<<20)), open(t, feedOptions(vfs.NewMem(), 64<<20)), open(t, feedOptions(vfs.NewMem(), 64<<20))
		defer source.Close()
		defer other.Close()
		defer learner.Close()
		log := source.commitMore(0, nil, 100, 0)
		for i, e := range log {
			if other.commit(0, e); i == 5 { // Its blocks end elsewhere.
				other.Chain(0).feed.Seal()
			}
		}
		must(t, source.flush())
		for _, file := range filesUnder(t, disk, "node/data") {
			if data, _ := disk.UnsafeGetFileDataBuffer(file); path.Ext(file) == ".blocks" {
				data[(len(data)-1)*percent/100] ^= 1
			}
		}
		if len(source.fed(0)) == len(log) {
			t.Fatal("the source's feed is whole")
		}
		var stream bytes.Buffer
		must(t, source.Chain(0).WriteCopy(&stream, true, other.Chain(0).AppliedEntries))
		snapshot, err := learner.Chain(0).ReceiveCopy(&stream, nil)
		must(t, err)
		must(t, learner.Chain(0).Install(snapshot))
		learner.expectFeed(0, log)
	}
}
