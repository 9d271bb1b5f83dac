package workload

import "time"

// fineTimer is Go's own timer, which macOS does not round to milliseconds.
type fineTimer struct{}

func newFineTimer() fineTimer           { return fineTimer{} }
func (fineTimer) sleep(d time.Duration) { time.Sleep(d) }
func (fineTimer) close()                {}
