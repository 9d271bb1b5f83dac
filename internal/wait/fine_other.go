//go:build !linux

package wait

import "time"

// FineTimer is for sleeps that must end on time. Outside Linux, Go's own timers will do.
type FineTimer struct{}

func NewFineTimer() FineTimer           { return FineTimer{} }
func (FineTimer) Sleep(d time.Duration) { time.Sleep(d) }
func (FineTimer) Close()                {}
