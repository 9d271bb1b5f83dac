package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestDeletedSmallKeysGiveTheirRoomBackWithNoFurtherWrite(t *testing.T) {
	t.Parallel()
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	const keys, size = 6000, 1000
	var puts, deletes []kv.Op
	for i := range keys {
		puts = append(puts, put(fmt.Sprint("d", i), "", noise(i, size)))
		if i%3 == 0 {
			deletes = append(deletes, kv.Op{Kind: kv.Clear, Key: puts[i].Key})
		}
	}
	log := []kv.Entry{entry(1, puts...), entry(2, deletes...)}
	s.commit(1, log[0])
	must(t, s.flush())
	s.commit(1, log[1])
	var epochs map[*Chain]uint64
	for giveUp := time.Now().Add(2 * time.Minute); s.bytesUnder(stateDir) > keys*size*4/5; time.Sleep(20 * time.Millisecond) {
		if epochs = s.reclaimDeleted(t.Context(), epochs); time.Now().After(giveUp) {
			t.Fatalf("the tables still take %d bytes", s.bytesUnder(stateDir))
		}
	}
	s.expectWhole(1, log)
}
