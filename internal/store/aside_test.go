package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

func TestEntriesThatAreSetAsideStayUntilAnOperatorRemovesThem(t *testing.T) { // C7
	fs := vfs.NewMem()
	s := open(t, testOptions(fs))
	if aside := s.Aside(); len(aside) > 0 {
		t.Fatalf("a new store has %v", aside)
	}
	entry := kv.Entry{Position: view.Position{View: 2, Seq: 7}}
	entry.Effects.Add(kv.Op{Kind: kv.Put, Key: []byte("wallet"), Value: []byte("paid")})
	must(t, s.Chain(1).SetAside([]kv.Entry{entry}))
	if len(s.Aside()) != 1 || s.Purge(t.Context()) == nil {
		t.Fatalf("it lists %v, or a purge passes over them", s.Aside())
	}
	must(t, s.Close())

	s = open(t, testOptions(fs))
	defer s.Close()
	text, err := disk.ReadFile(fs, s.Aside()[0])
	if must(t, err); !strings.Contains(string(text), `put "wallet" "" "paid"`) {
		t.Errorf("the file has %s", text)
	}
	if must(t, fs.Remove(s.Aside()[0])); len(s.Aside()) > 0 {
		t.Errorf("it still lists %v", s.Aside())
	}
}

func TestAWholeStateIsSetAsideOnlyIfItFits(t *testing.T) { // C7
	for free, fits := range map[int64]bool{toldSize: true, toldSize / 10: false} {
		fs := newToldFS(vfs.NewMem(), free)
		s := open(t, testOptions(fs))
		entry := kv.Entry{Position: view.Position{View: 2, Seq: 1}}
		for i := range 200 {
			entry.Effects.Add(kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "dwallet%d", i), Field: []byte("gold"), Value: []byte("paid")})
		}
		s.commit(1, entry)
		if last := s.Chain(1).AppliedEntry(1); len(last) != 1 || !sameEntry(last[0], entry) {
			t.Errorf("the last applied entry is %v", last)
		}
		if err := s.Chain(1).SetStateAside(t.Context()); (err == nil) != fits || (len(s.Aside()) == 1) != fits {
			t.Fatalf("with %d bytes free: %v, and it lists %v", free, err, s.Aside())
		}
		if fits {
			text, err := disk.ReadFile(fs, s.Aside()[0])
			if must(t, err); strings.Count(string(text), `"gold" "paid"`) != 200 {
				t.Errorf("the file has %s", text)
			}
		}
		must(t, s.Close())
	}
}

func TestADamagedStateIsSetAsideAsFarAsItCanBeRead(t *testing.T) { // C7
	t.Parallel()
	fs := vfs.NewMem()
	s := withBadBlocks(t, fs, ofEveryKind(), noise(30, 32), noise(235, 32))
	s.commit(1, entry(2, put("dsave", "", noise(1000, 5000))))
	must(t, s.flush())
	flipIn(fs, filesWith(t, fs, "node/data/blobs", string(noise(1000, 32)))[0], noise(1000, 32))
	if s.Chain(1).SetStateAside(t.Context()) == nil {
		t.Fatal("the bad value went unnoticed")
	}
	must(t, s.Chain(1).SetStateAside(t.Context()))
	text, err := disk.ReadFile(fs, s.Aside()[0])
	must(t, err)
	for _, line := range []string{`put "d00"`, `lost-keys "d`, `put "d69"`, `lost-fields "dlarge"`, `put "dlarge" "69"`, `lost-value "dsave" "" ""`, `put "t69"`} {
		if !strings.Contains("\n"+string(text), "\n"+line) {
			t.Errorf("the file has no line %s", line)
		}
	}
}

func TestADisputedStateIsKeptOnceAndOutlastsItsCopy(t *testing.T) { // D7
	fs := vfs.NewMem()
	s := open(t, testOptions(fs))
	defer s.Close()
	for _, id := range []view.ChainID{11, 1} {
		s.commit(id, entry(1, put("dwallet", "", []byte("paid"))))
		must(t, s.Chain(id).KeepDisputed(t.Context()))
		must(t, s.Chain(id).Drop())
		must(t, s.Chain(id).KeepDisputed(t.Context()))
	}
	if len(s.Aside()) != 2 {
		t.Fatalf("it lists %v", s.Aside())
	}
	for _, path := range s.Aside() {
		text, err := disk.ReadFile(fs, path)
		if must(t, err); !IsDisputed(path) || !strings.Contains(string(text), `"paid"`) {
			t.Errorf("%s has %s", path, text)
		}
	}
}
