package fault

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// wire is a Network with one connection, whose far end the test holds.
type wire struct {
	transport.Network
	near net.Conn
}

func (w wire) Dial(context.Context, string) (net.Conn, error) { return w.near, nil }

func dial(t *testing.T) (set func(Link), dialler, peer net.Conn) {
	injector := new(Injector)
	set = func(link Link) { injector.set(Faults{Links: map[string]Link{"peer": link}}) }
	set(Link{})
	near, peer := net.Pipe()
	dialler, err := injector.Network(wire{near: near}).Dial(t.Context(), "peer")
	must(t, err)
	t.Cleanup(func() { set(Link{}); dialler.Close(); peer.Close() })
	return set, dialler, peer
}

// hear returns what arrives within a minute of the bubble's time.
func hear(conn net.Conn) (string, error) {
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	buffer := make([]byte, 100)
	n, err := conn.Read(buffer)
	return string(buffer[:n]), err
}

func TestCutIsSilentOneWayAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, dialler, peer := dial(t)
		set(Link{Out: Lane{Cut: true}})
		_, err := io.WriteString(dialler, "held")
		must(t, err)
		io.WriteString(peer, "passes")
		if got, err := hear(dialler); got != "passes" {
			t.Fatalf("the open direction gave %q, %v", got, err)
		}
		dialler.Close()
		if got, err := hear(peer); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the cut direction gave %q, %v", got, err)
		}
		set(Link{})
		if got, err := hear(peer); got != "held" {
			t.Fatalf("after the cut: %q, %v", got, err)
		}
		if _, err := hear(peer); err != io.EOF {
			t.Fatalf("the closing did not follow: %v", err)
		}
	})
}

func TestAnUnnoticedCutTimesNoReadOutUntilItIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, dialler, _ := dial(t)
		set(Link{In: Lane{Cut: true, Unnoticed: true}})
		time.AfterFunc(time.Hour, func() { set(Link{In: Lane{Cut: true}}) })
		start := time.Now()
		if got, err := hear(dialler); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) != time.Hour {
			t.Fatalf("after %v the read gave %q, %v", time.Since(start), got, err)
		}
	})
}

func TestAnUnnoticedCutPassesOnlyNewsOfAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, dialler, manager := dial(t)
		const accepted, following = streamAccepted + "\n", "{}\n"
		const leading = `{"term":7,"update":{"patch_size":11}}` + "\n" + `{"term":9}` + "\n" // The patch only looks like a message.
		io.WriteString(manager, accepted)
		hear(dialler)
		set(Link{In: Lane{Cut: true, Unnoticed: true}})
		go io.WriteString(manager, following+leading+leading)
		time.AfterFunc(time.Second, func() { set(Link{}) })
		start := time.Now()
		for i, want := range []string{`{"term":7}` + "\n", following, leading, leading} {
			if got, err := hear(dialler); got != want || (time.Since(start) == 0) != (i == 0) {
				t.Fatalf("after %v came %q, %v; want %q", time.Since(start), got, err, want)
			}
		}
	})
}

func TestDelaysOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, dialler, peer := dial(t)
		set(Link{In: Lane{Delay: time.Second}})
		start := time.Now()
		io.WriteString(peer, "a")
		io.WriteString(peer, "b")
		_, err := io.ReadFull(dialler, make([]byte, 2))
		must(t, err)
		if took := time.Since(start); took != time.Second {
			t.Fatalf("two messages took %v", took)
		}
	})
}

func TestOrdersReachARunningAndARestartedProcess(t *testing.T) {
	board, err := NewBoard()
	must(t, err)
	defer board.Close()
	write := func(injector *Injector) error {
		file, err := injector.FS(vfs.NewMem()).Create("log", vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write([]byte("entry"))
		return err
	}
	running, err := Attach(board.Addr(), "n1")
	must(t, err)
	must(t, write(running))

	board.Change([]string{"n1"}, func(_ string, f *Faults) { f.Disk.Full = true })
	restarted, err := Attach(board.Addr(), "n1")
	must(t, err)
	for _, injector := range []*Injector{running, restarted} {
		if err := write(injector); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a write to a full disk gave %v", err)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
