package dial

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/net/dial/dialtest"
)

func TestLookupsOutlastTheirCallersAndFallBackOnTheLastAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dns := new(dialtest.Resolver)
		names := NewNames(dns.Lookup)
		expect := func(when string, want ...string) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			if got, err := names.Lookup(ctx, "n1"); !slices.Equal(got, want) || (err == nil) != (want != nil) {
				t.Fatalf("%s: got %v, %v, want %v", when, got, err, want)
			}
		}
		dns.Set("n1", "127.0.0.1")
		dns.Trouble(5*time.Second, nil)
		expect("before a slow resolver's first answer")
		time.Sleep(5 * time.Second)
		expect("after it", "127.0.0.1")

		dns.Set("n1", "127.0.0.2")
		expect("before its second", "127.0.0.1")
		time.Sleep(6 * time.Second)
		dns.Trouble(time.Hour, nil)
		expect("while it is silent", "127.0.0.2")
		time.Sleep(lookupLimit)
		dns.Trouble(0, &net.DNSError{Err: "server misbehaving", IsTemporary: true})
		expect("while it fails", "127.0.0.2")

		dns.Trouble(0, nil)
		dns.Set("n1", "127.0.0.3")
		expect("as soon as it is well", "127.0.0.3")
		dns.Set("n1")
		expect("once the name is withdrawn")
	})
}

func TestDialTriesEveryAddressOfAName(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	dns := new(dialtest.Resolver)
	dns.Set("n1", "127.0.0.2", "127.0.0.3", "127.0.0.1")
	errRefused := errors.New("refused")
	dialer := &net.Dialer{ControlContext: func(ctx context.Context, _, addr string, _ syscall.RawConn) error {
		switch host, _, _ := net.SplitHostPort(addr); host {
		case "127.0.0.2":
			<-ctx.Done()
			return ctx.Err()
		case "127.0.0.3":
			return errRefused
		}
		return nil
	}}
	names := NewNames(dns.Lookup)
	conn, err := names.Dial(t.Context(), dialer, "n1:"+port)
	if err != nil {
		t.Fatalf("behind a silent address and a closed one: %v", err)
	}
	conn.Close()

	dns.Set("n2", "127.0.0.3")
	if _, err := names.Dial(t.Context(), dialer, "n2:"+port); !errors.Is(err, errRefused) {
		t.Errorf("got %v, want the address's own error", err)
	}
}
