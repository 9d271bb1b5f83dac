package history

import (
	"slices"
	"testing"
)

func TestTheRecordGrowsWithoutMovingOrLosingAnOp(t *testing.T) {
	const count = 3*opsPerBlock + 5
	var log opLog
	log.add(Op{Return: 1})
	first := slices.Collect(log.after(0))[0]
	for at := Time(2); at <= count; at++ {
		log.add(Op{Return: at})
	}
	if slices.Collect(log.after(0))[0] != first {
		t.Error("the first op has been copied")
	}
	for _, from := range []Time{0, opsPerBlock - 1, opsPerBlock, count - 1, count} {
		later := slices.DeleteFunc(slices.Collect(log.after(from)), func(op *Op) bool { return op.Return <= from })
		if len(later) != int(count-from) {
			t.Errorf("after %d there are %d ops", int(from), len(later))
		}
	}
}
