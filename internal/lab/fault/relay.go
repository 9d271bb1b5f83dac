package fault

import (
	"context"
	"net"
	"syscall"
	"time"
)

// Relay passes connections on, and delays their data each way. It is for benchmarks: unlike
// an Injector, it costs the nodes no CPU, and it keeps to a delay of under a millisecond.
// It connects from the host that it listens on, so that a firewall can tell its connections from others.
func Relay(ctx context.Context, listen, target string, delay time.Duration) error {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: listener.Addr().(*net.TCPAddr).IP}}
	for {
		near, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		far, err := dialer.DialContext(ctx, "tcp", target)
		if err != nil {
			near.Close()
			continue
		}
		go relay(far, near, delay)
		go relay(near, far, delay)
	}
}

func relay(to, from net.Conn, delay time.Duration) {
	defer to.Close()
	for c := range readChunks(from) {
		// Go's own sleep is rounded up to a millisecond in a process that is otherwise idle.
		for left := delay - time.Since(c.sent); left > 0; left = delay - time.Since(c.sent) {
			syscall.Nanosleep(new(syscall.NsecToTimespec(int64(left))), nil)
		}
		to.Write(c.data)
	}
}
