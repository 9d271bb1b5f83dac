package transport

import (
	"context"
	"io"
	"net"
	"syscall"
)

// Relayed is a Network that dials through a relay, which `picket dev --regions` runs to put distance between processes.
// It sends the address as a line. The relay answers with one byte once it has connected, and hangs up if it is refused.
type Relayed struct {
	Network
	Relay string
}

func (r Relayed) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := r.Network.Dial(ctx, r.Relay)
	if err != nil {
		return nil, err
	}
	inTime := context.AfterFunc(ctx, func() { conn.Close() })
	if _, err = io.WriteString(conn, addr+"\n"); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if !inTime() {
		err = ctx.Err()
	} else if err == io.EOF {
		err = syscall.ECONNREFUSED
	}
	if err != nil {
		conn.Close()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return conn, nil
}
