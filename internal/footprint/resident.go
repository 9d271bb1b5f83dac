package footprint

import (
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// residentMargin is for what may be taken before the collector has given way.
	residentMargin = 96 << 20
	// maxSqueeze leaves the collector room to work in.
	maxSqueeze  = 192 << 20
	squeezeStep = 32 << 20
)

// keepWithin lowers the heap's limit while memory outside the heap would take the process past total.
// Pebble's does when a slow disk lets memtables pile up. To leave room for that
// all the time would have the collector run half as often again.
func keepWithin(heapLimit, total int64) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for limit := heapLimit; ; {
		resident, err := ResidentBytes()
		if err != nil {
			return
		}
		metrics.Read(samples)
		outside := resident - int64(samples[0].Value.Uint64()-samples[1].Value.Uint64())
		// Setting a limit stops the world.
		if next := squeezed(heapLimit, total, outside); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		if resident < total/2 {
			time.Sleep(time.Second)
		}
		time.Sleep(samplePeriod)
	}
}

func squeezed(heapLimit, total, outside int64) int64 {
	excess := heapLimit + outside + residentMargin - total
	return heapLimit - min(max(excess, 0), maxSqueeze)/squeezeStep*squeezeStep
}

// ResidentBytes returns how much of the process is in memory.
func ResidentBytes() (int64, error) {
	statm, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0, err
	}
	var size, pages int64
	_, err = fmt.Sscan(string(statm), &size, &pages)
	return pages * int64(os.Getpagesize()), err
}
