//go:build !linux

package client

import (
	"syscall"
	"time"
)

// unacknowledgedFor is not known here.
func unacknowledgedFor(syscall.RawConn) time.Duration { return 0 }
