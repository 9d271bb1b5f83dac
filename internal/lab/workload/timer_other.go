//go:build !linux

package workload

import "time"

// fineTimer is the runtime's timer, which kqueue wakes to the nanosecond.
type fineTimer struct{}

func newFineTimer() fineTimer           { return fineTimer{} }
func (fineTimer) sleep(d time.Duration) { time.Sleep(d) }
func (fineTimer) close()                {}
