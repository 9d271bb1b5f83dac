package chain

import (
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A chain with 62 purchases a second has about 90 dirty keys while each write takes a lap of three continents.
func TestManyDirtyKeysHoldUpFewCleanOnes(t *testing.T) { // R1
	const cleanKeys = 10_000
	for dirtyKeys, mostHeldUp := range map[int]int{90: cleanKeys / 500, 5000: cleanKeys} {
		var gate Gate
		gate.open()
		for i := range dirtyKeys {
			gate.touch(xxhash.Sum64(fmt.Append(nil, "dirty", i)), view.Seq(i+1))
		}
		gate.passed.Store(uint64(dirtyKeys))
		for i := range dirtyKeys {
			if newest := gate.newest([][]byte{fmt.Append(nil, "dirty", i)}); newest <= view.Seq(i) {
				t.Fatalf("the key of entry %d is clean from entry %d on", i+1, newest)
			}
		}
		heldUp := 0
		for i := range cleanKeys {
			if _, admitted := gate.Admit([][]byte{fmt.Append(nil, "clean", i)}, JustNow); !admitted {
				heldUp++
			}
		}
		if heldUp > mostHeldUp {
			t.Errorf("%d dirty keys hold up %d of %d clean ones", dirtyKeys, heldUp, cleanKeys)
		}
	}
}
