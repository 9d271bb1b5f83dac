package script

import (
	"fmt"
	"testing"
)

// ioredis sends a source once on each connection, and cannot be asked for it again in a transaction.
func TestAScriptInUseOutlastsAnyNumberOfOthers(t *testing.T) {
	for name, keep := range map[string]func(*Sources, []byte){"run": (*Sources).Note, "loaded": (*Sources).Load} {
		var s Sources
		busy, idle := []byte("return 1"), []byte("return 2")
		keep(&s, busy)
		keep(&s, idle)
		s.Find([]byte(SHA(idle)))
		for i := range 2000 {
			keep(&s, fmt.Appendf(make([]byte, 64<<10), "%d", i))
			if i%50 != 0 {
				continue
			} else if _, found := s.Find([]byte(SHA(busy))); !found {
				t.Fatalf("%s: it is gone after %d others", name, i)
			}
		}
		if _, found := s.Find([]byte(SHA(idle))); found || s.seen.size+s.loaded.size > maxSources {
			t.Errorf("%s: the idle one is found: %v, among %d bytes", name, found, s.seen.size+s.loaded.size)
		}
	}
}

func TestTheOldestScriptStaysIfItIsBusyAmongOthersThatRunOnce(t *testing.T) {
	var s Sources
	busy := []byte("return 1")
	s.Load(busy)
	for i := range 2000 {
		other := fmt.Appendf(make([]byte, 64<<10), "%d", i)
		s.Load(other)
		for _, source := range [][]byte{other, busy} {
			if _, found := s.Find([]byte(SHA(source))); !found {
				t.Fatalf("a script of %d bytes is gone after %d others", len(source), i)
			}
		}
	}
}

func TestScriptsThatAreBusyOutlastThoseUsedOnceSinceTheLastLoad(t *testing.T) {
	var s Sources
	var all [][]byte
	load := func() {
		all = append(all, fmt.Appendf(make([]byte, 64<<10), "%d", len(all)))
		s.Load(all[len(all)-1])
	}
	found := func(sources [][]byte) (count int) {
		for _, source := range sources {
			if _, is := s.Find([]byte(SHA(source))); is {
				count++
			}
		}
		return count
	}
	for range 126 {
		load()
	}
	found(all)
	found(all[:100])
	for range 4 {
		load()
	}
	if busy, kept := found(all[:100]), found(all); busy != 100 || kept == len(all) {
		t.Errorf("it keeps %d of the busy hundred, and %d of %d in all", busy, kept, len(all))
	}
}
