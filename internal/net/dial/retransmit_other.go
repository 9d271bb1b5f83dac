//go:build !linux

package dial

import (
	"net"
	"time"
)

// RetransmitAfter needs Linux.
func RetransmitAfter(net.Conn, time.Duration) (allowed bool) { return false }
