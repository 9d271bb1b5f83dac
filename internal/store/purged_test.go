package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestAStartAfterAPurgeKeepsItsMarkAndNoOldManifest(t *testing.T) {
	const name = "dAda Lovelace"
	disk := vfs.NewMem()
	s := open(t, testOptions(disk))
	s.commit(0, entry(1, put(name, "", []byte("x"))))
	must(t, s.flush())
	s.engine.Compact(t.Context())
	s.commit(0, entry(2, kv.Op{Kind: kv.Clear, Key: []byte(name)}))
	must(t, s.Purge(t.Context()))
	must(t, s.Close())
	if len(filesWith(t, disk, "node", name)) == 0 {
		t.Fatal("no manifest has the name")
	}
	s = open(t, testOptions(disk))
	if c := s.Chain(0); !c.MissedPurge(1) || c.MissedPurge(2) {
		t.Error("the store has forgotten what the purge covered")
	}
	must(t, s.Close())
	if paths := filesWith(t, disk, "node", name); len(paths) > 0 {
		t.Errorf("the name is still in %v", paths)
	}
}
