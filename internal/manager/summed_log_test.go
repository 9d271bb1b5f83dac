package manager

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

func TestABadPageOfTheLogIsAnErrorAndNoPanic(t *testing.T) {
	const entries, branches, listsFreePages = 20, 0x01, 0x10
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	path, data := filepath.Join(t.TempDir(), "raft.db"), bytes.Repeat([]byte("x"), 700)
	log, err := openSummedLog(path)
	check(err)
	for index := range uint64(entries) {
		check(log.StoreLog(&raft.Log{Index: index + 1, Data: data}))
	}
	check(log.Close())
	good, err := os.ReadFile(path)
	check(err)

	page := os.Getpagesize()
	spoilt := map[string][]byte{}
	for _, at := range []int{0, 8, page, page + 8} {
		flipped := bytes.Clone(good)
		flipped[at] ^= 0x20
		spoilt[fmt.Sprint("a bad header at ", at)] = flipped
	}
	for at := 2 * page; at < len(good); at += page { // With one of the first two bad, Bolt goes back by one write, as an old disk does.
		spoilt[fmt.Sprint("cut at ", at)] = good[:at]
		zeroed := bytes.Clone(good)
		clear(zeroed[at:][:page])
		spoilt[fmt.Sprint("zeros at ", at)] = zeroed
		long := bytes.Clone(good)
		binary.NativeEndian.PutUint32(long[at+12:], 1<<20)
		if binary.NativeEndian.Uint64(good[at:]) == uint64(at/page) { // Otherwise it is the rest of a longer one.
			spoilt[fmt.Sprint("a page that is too long at ", at)] = long
		}
		if binary.NativeEndian.Uint16(good[at+8:]) == branches {
			for name, offset := range map[string]int{"place": 16, "length": 20} {
				flipped := bytes.Clone(good)
				binary.NativeEndian.PutUint32(flipped[at+offset:], 1<<25)
				spoilt[fmt.Sprint("a bad ", name, " of a key at ", at)] = flipped
			}
			looped := bytes.Clone(good)
			binary.NativeEndian.PutUint64(looped[at+24:], uint64(at/page))
			spoilt[fmt.Sprint("a page that is its own child at ", at)] = looped
			for i := range int(binary.NativeEndian.Uint16(good[at+10:])) {
				emptied := bytes.Clone(good)
				clear(emptied[at+20+16*i:][:4])
				spoilt[fmt.Sprint("an empty key ", i, " at ", at)] = emptied
			}
		}
		if binary.NativeEndian.Uint16(good[at+8:]) == listsFreePages {
			flipped := bytes.Clone(good)
			flipped[at+20] ^= 1
			spoilt[fmt.Sprint("a bad free page at ", at)] = flipped
		}
	}
	for name, contents := range spoilt {
		path := filepath.Join(t.TempDir(), "raft.db")
		check(os.WriteFile(path, contents, 0o600))
		log, err := openSummedLog(path)
		if err != nil {
			continue
		}
		for index := range uint64(2 * entries) { // The page was not in use.
			if index >= entries {
				check(log.StoreLog(&raft.Log{Index: index + 1, Data: data}))
			}
			if err := log.GetLog(index+1, new(raft.Log)); err != nil {
				t.Errorf("%s: entry %d: %v", name, index+1, err)
			}
		}
		check(log.Close())
	}
}

func TestALogOpensThoughOneOfItsFirstTwoPagesIsTorn(t *testing.T) {
	for page := range 2 {
		path := filepath.Join(t.TempDir(), "raft.db")
		store, err := raftboltdb.NewBoltStore(path)
		if err != nil {
			t.Fatal(err)
		}
		stored := errors.Join(store.StoreLog(&raft.Log{Index: 1}), store.StoreLog(&raft.Log{Index: 2}), store.Close())
		contents, err := os.ReadFile(path)
		if err = errors.Join(stored, err); err != nil {
			t.Fatal(err)
		}
		clear(contents[page*os.Getpagesize():][:512])
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
		log, err := openSummedLog(path)
		if err != nil {
			t.Fatalf("page %d: %v", page, err)
		}
		if err := errors.Join(log.GetLog(1, new(raft.Log)), log.Close()); err != nil {
			t.Errorf("page %d: %v", page, err)
		}
	}
}
