package footprint

import "testing"

func TestTheDefaultCacheIsAShareOfMemory(t *testing.T) {
	for _, test := range []struct {
		memoryMiB int64
		nodes     int
		wantMiB   int64
	}{{64 << 10, 1, 32291}, {16 << 10, 5, 1161}, {8 << 10, 5, 342}, {512, 1, 64}, {16 << 10, 100, 64}} {
		if got := cacheShare(test.memoryMiB<<20, test.nodes); got != test.wantMiB<<20 {
			t.Errorf("%+v: each node gets %d MiB", test, got>>20)
		}
	}
}
