//go:build !linux

package eventloop

import (
	"net"
	"time"
)

// poller is never made here, so every connection is a readAhead.
type poller struct{}

func (*Task) attachToPoller(net.Conn) net.Conn { return nil }

func (*poller) poll(func(*Task) bool) {}
func (*poller) await(bool)            {}
func (*poller) ring()                 {}
func (*poller) silence()              {}
func (*poller) sleep(time.Duration)   {}
func (*poller) close()                {}
