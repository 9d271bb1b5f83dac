package footprint

// RunAtLowPriority just runs the work, since setpriority cannot name a thread on macOS.
func RunAtLowPriority(work func()) { work() }
