package wait

// These come to about 20 µs, which is the CPU time that it takes to put a thread to sleep and wake it.
// They are counts and no time, since a test's clock may stand still.
const spinTries, spinPause = 250, 250

// Spin repeats a try for some microseconds, and reports whether one succeeded. It is for a lock that is nearly always held for less.
func Spin(try func() bool) bool {
	for range spinTries {
		for range spinPause { // Each try takes the lock's memory away from its holder.
		}
		if try() {
			return true
		}
	}
	return false
}
