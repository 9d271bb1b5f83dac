package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestDeletedKeysGiveTheirRoomBackOnAQuietStore(t *testing.T) {
	t.Parallel()
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	var puts, deletes []kv.Op
	for i := range 4000 {
		key := fmt.Sprintf("d%0100d", i)
		if puts = append(puts, put(key, "", noise(i, 1000))); i%4 > 0 {
			deletes = append(deletes, kv.Op{Kind: kv.Clear, Key: []byte(key)})
		}
	}
	s.commit(1, entry(1, puts...))
	flushed := s.freeDeleted(t.Context(), 0)
	full := s.bytesUnder(stateDir)
	s.commit(1, entry(2, deletes...))
	// Its patience only catches a hang.
	for giveUp := time.Now().Add(2 * time.Minute); s.bytesUnder(stateDir) > full/3; time.Sleep(20 * time.Millisecond) {
		if flushed = s.freeDeleted(t.Context(), flushed); full < 4000*1000 || time.Now().After(giveUp) {
			t.Fatalf("with three keys in four deleted, %d bytes of %d are left", s.bytesUnder(stateDir), full)
		}
	}
}
