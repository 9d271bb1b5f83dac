//go:build !linux

package eventloop

import (
	"net"
	"sync/atomic"
	"time"
)

// poller is never made here, so every connection is a readAhead.
type (
	poller struct{}
	events struct{ tasks []*Task }
	socket struct{}
)

func (*Task) attachToPoller(net.Conn) net.Conn { return nil }

func doze(*atomic.Uint32, uint32, time.Duration) {}
func rouse(*atomic.Uint32)                       {}

func (*socket) setPatient(bool) error { return nil }
func (*events) full() bool            { return false }

func (*poller) poll(*events, bool)        {}
func (*poller) heedPatient(bool)          {}
func (*poller) await(bool, time.Duration) {}
func (*poller) ring()                     {}
func (*poller) silence()                  {}
func (*poller) sleep(time.Duration)       {}
func (*poller) close()                    {}
