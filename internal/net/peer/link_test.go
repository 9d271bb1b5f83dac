package peer

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestABatchIsGivenUpOnlyOnceItStandsStill(t *testing.T) {
	for taken, want := range map[int]error{100: nil, 50: os.ErrDeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() {
				for range taken {
					time.Sleep(time.Second)
					far.Read(make([]byte, 1))
				}
			}()
			l := &link{batch: make([]byte, 100)}
			if err := l.finishBatch(near); l.written != taken || !errors.Is(err, want) {
				t.Errorf("wrote %d bytes to a peer that takes %d: %v", l.written, taken, err)
			}
			near.Close()
			time.Sleep(time.Hour)
		})
	}
}
