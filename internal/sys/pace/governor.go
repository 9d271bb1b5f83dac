package pace

import "time"

const (
	// Below busyRate writes a second, too few would share a round to be worth the wait.
	busyRate = 1000
	// The rate is measured in windows, and a trial of batching starts on a whole second.
	window           = 100 * time.Millisecond
	windowsPerSecond = int64(time.Second / window)
	// Batching that has kept the rate up for so many windows is given as many again to recover from a fall.
	provenWindows = 5
)

// Governor decides whether a node should batch its writes, which saves CPU and costs each write
// several milliseconds.
//
// That is a good trade when writes come from many independent players, and a bad one when they come
// from a few clients that each wait for one reply before sending the next: those would lose most
// of their throughput. The two look alike, so the Governor finds out by trying. Once writes have
// been frequent for half a second it turns batching on, and if their rate then falls by a quarter
// it turns batching off again. Clients that wait thus lose part of one window in each second.
//
// A later fall is most likely a stall, of a disk say, and the burst that follows needs batching most of all.
// So once batching has lasted for half a second, it ends only if the rate stays low for as long.
//
// A write passes through several nodes, and any one's batching slows it. So the windows are counted
// on the time of day, which makes all nodes try at once. Clocks that disagree cost only speed.
//
// The zero Governor is ready. It is not safe for concurrent use.
type Governor struct {
	batching bool
	window   int64 // the number of the present window
	count    int   // the writes in it
	// The run of busy windows, without batching, that led up to now or to the present batching.
	freeWindows, freeWrites int
	// The windows of the present batching that kept the rate up, and those since the last that did.
	goodWindows, lowWindows int64
}

// Observe counts writes, and reports whether to batch.
func (g *Governor) Observe(timeOfDay time.Duration, writes int) (batch bool) {
	if now := int64(timeOfDay / window); now != g.window {
		g.endWindow(now)
		g.window, g.count = now, 0
	}
	g.count += writes
	return g.batching
}

func (g *Governor) endWindow(next int64) {
	empty := next - g.window - 1 // the windows that had no write; negative if the clock has stepped back
	switch {
	case g.batching && empty >= 0:
		if usual := g.freeWrites / g.freeWindows; g.count < usual*3/4 {
			g.lowWindows++
		} else {
			g.goodWindows, g.lowWindows = g.goodWindows+1, 0
		}
		g.lowWindows += empty
		if g.lowWindows >= provenWindows || g.lowWindows > 0 && g.goodWindows < provenWindows {
			*g = Governor{}
		}
	case empty != 0 || g.count*int(windowsPerSecond) < busyRate:
		*g = Governor{}
	default:
		g.freeWindows++
		g.freeWrites += g.count
		g.batching = next%windowsPerSecond == 0 && int64(g.freeWindows) >= windowsPerSecond/2
	}
}
