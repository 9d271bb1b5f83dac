package transport

import (
	"io"
	"testing"
	"time"
)

func TestAClientOutlastsANodeThatDoesNotReadIt(t *testing.T) {
	t.Parallel()
	listener, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			time.Sleep(unacknowledgedTimeout + 2*time.Second)
			io.Copy(io.Discard, conn)
		}
	}()
	conn, err := TCP{}.Dial(AllowingBackpressure(t.Context()), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Write(make([]byte, 64<<20)); err != nil {
		t.Error(err)
	}
}
