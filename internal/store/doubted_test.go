package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

func TestACopyInDoubtWhoseLogLacksAnEntryIsSetAside(t *testing.T) { // C7, D4
	log := []kv.Entry{entry(1, put("da", "", []byte("flushed"))), entry(2, put("db", "", noise(2, 100))), entry(3, put("dc", "", []byte("logged")))}
	fs := vfs.NewMem()
	s := open(t, testOptions(fs))
	s.commit(1, log[0])
	must(t, s.flush())
	must(t, s.append(1, log[1]))
	must(t, s.append(1, log[2]))
	must(t, s.Close())
	flipIn(fs, filesUnder(t, fs, "node/data/log")[0], noise(2, 32))
	s = open(t, testOptions(fs))
	defer s.Close()

	marker := entry(2)
	marker.View = 2
	member := storeWith(t, []kv.Entry{log[0], marker})
	peers := restarted{group{storeWith(t, log[:1])}, view.Gap{Until: 2, GivenUp: true, Forgot: 2}}
	if s.tryMend(peers) == nil || len(s.Aside()) > 0 {
		t.Fatal("it gave way, though no member has gone on")
	}
	peers.group = group{member}
	member.damage.unlocated.Store(true)
	if s.tryMend(peers) == nil || len(s.Aside()) > 0 {
		t.Fatal("it gave way, though the member may want a value from it")
	}
	member.damage.unlocated.Store(false)
	must(t, s.tryMend(peers))
	if c := s.Chain(1); c.Lacking() || c.Tip().Seq > 0 {
		t.Errorf("the log still ends at %v", c.Tip())
	}
	var kept []byte
	for _, path := range s.Aside() {
		text, err := disk.ReadFile(fs, path)
		must(t, err)
		kept = append(kept, text...)
	}
	if !strings.Contains(string(kept), `"flushed"`) || !strings.Contains(string(kept), `"logged"`) {
		t.Errorf("it has set aside %s", kept)
	}
}
