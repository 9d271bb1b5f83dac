package footprint

import "runtime"

// RunAtLowPriority just runs the work, since setpriority cannot name a thread on macOS.
func RunAtLowPriority(work func()) { work() }

// GiveWay lets the goroutines that are ready run first.
func GiveWay() { runtime.Gosched() }
