package feed

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestReachShowsWhatTheSizeHasCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, new(history))
		writeFor := func(seconds int) {
			for range seconds {
				n.write(strings.Repeat("v", 200))
				n.store.Chain(0).Add(n.entries[len(n.entries)-1], nil)
				time.Sleep(time.Second)
			}
		}
		writeFor(100)
		if reach, cutShort := n.store.Reach(); reach != 100*time.Second || cutShort {
			t.Errorf("a young feed reaches %v, cut short: %v", reach, cutShort)
		}
		n.store.writing.Lock()
		n.store.files.opts.Bytes = n.store.Size() / 2
		n.store.writing.Unlock()
		writeFor(100)
		if reach, cutShort := n.store.Reach(); reach < 30*time.Second || reach > 70*time.Second || !cutShort {
			t.Errorf("a feed with room for about 50 s reaches %v, cut short: %v", reach, cutShort)
		}
	})
}
