package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestDeletedKeysGiveTheirRoomBackOnAQuietStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
		time.Sleep(3 * time.Minute)
		full := s.bytesUnder(stateDir)
		s.commit(1, entry(2, deletes...))
		time.Sleep(3 * time.Minute)
		if left := s.bytesUnder(stateDir); full < 4000*1000 || left > full/3 {
			t.Errorf("with three keys in four deleted, %d bytes of %d are left", left, full)
		}
	})
}
