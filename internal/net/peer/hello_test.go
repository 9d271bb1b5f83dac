package peer

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// directory is node n1's knowledge of n2, and a Network that notes where it dials.
type directory struct {
	transport.Network
	mesh           *Mesh
	mapped, dialed string
	led            bool
}

func newDirectory(t *testing.T) *directory {
	d := &directory{mapped: "a:0"}
	d.mesh = NewMesh(t.Context(), Options{Network: d, Self: view.NodeInfo{Name: "n1"}, Lookup: func(string) string { return d.mapped },
		Led: func() bool { return d.led }, Marks: func() []string { return []string{"m1:1", "m2:1"} }})
	return d
}

// Dial succeeds, as it does at an address that another process has inherited.
func (d *directory) Dial(_ context.Context, addr string) (net.Conn, error) {
	d.dialed = addr
	near, far := net.Pipe()
	far.Close()
	return near, nil
}

func (d *directory) calledFrom(addr string, marks ...string) error {
	near, far := net.Pipe()
	go WriteJSON(near, hello{From: view.NodeInfo{Name: "n2", Addr: addr}, To: "n1", Knows: format.Known, Marks: marks})
	_, err := d.mesh.ReadHello(far)
	return errors.Join(err, far.Close())
}

func (d *directory) wantDial(t *testing.T, when, want string) {
	t.Helper()
	if d.mesh.Dial(t.Context(), "n2", transport.Forward); d.dialed != view.PeerPort.At(want) {
		t.Errorf("%s, it dialled %s; want the peer port of %s", when, d.dialed, want)
	}
}

func TestANodesOwnWordOnItsAddressHoldsUntilTheManagersSpeak(t *testing.T) {
	d := newDirectory(t)
	d.calledFrom("a:0")
	d.mapped = "b:0"
	d.wantDial(t, "after the map has moved it", "b:0")
	d.calledFrom("c:0", "m2:1")
	d.wantDial(t, "after it has moved in an outage", "c:0")
	d.mapped = "d:0"
	d.wantDial(t, "after the map has moved it again", "d:0")
	d.calledFrom("e:0")
	d.led = true
	d.wantDial(t, "under a leader", "d:0")
}

func TestACopyOfANodeCannotTakeItsName(t *testing.T) {
	d := newDirectory(t)
	if d.calledFrom("copy:0", "copy:1") == nil {
		t.Error("with no leader, a node of other managers was let in")
	}
	d.wantDial(t, "after the copy has called", "a:0")
	d.led = true
	if d.calledFrom("copy:0") == nil {
		t.Error("under a leader, a node was let in from an address that the map does not have")
	}
	if d.calledFrom("a:0", "copy:1") == nil {
		t.Error("a node of other managers was let in, since it gave the original's address")
	}
	if err := d.calledFrom("a:0", "m1:1"); err != nil {
		t.Errorf("at its own address, the node got %v", err)
	}
}

func TestACommandThatMeansACopyIsRefused(t *testing.T) {
	d := newDirectory(t)
	if copied, ours := d.calledFrom("", "copy:1"), d.calledFrom("", "m1:1"); copied == nil || ours != nil {
		t.Errorf("got %v and %v", copied, ours)
	}
}

func TestAnArchiveGoesOnThroughAnUpgrade(t *testing.T) {
	m := NewMesh(t.Context(), Options{Self: view.NodeInfo{Name: "n1"}, RequiredFormat: func() format.Level { return format.Known.Newest }})
	admits := func(operator bool, newest format.Level) bool {
		near, far := net.Pipe()
		defer near.Close()
		defer far.Close()
		go WriteJSON(near, hello{To: "n1", Knows: format.Range{Oldest: 5, Newest: newest}})
		_, err := m.readHello(far, operator)
		return err == nil
	}
	if !admits(true, format.Backups) {
		t.Error("a command that can read the cluster is refused")
	}
	if admits(true, format.Backups-1) || admits(false, format.Known.Newest-1) {
		t.Error("a process that is too old is let in")
	}
}

func TestALongValueArrivesWhole(t *testing.T) {
	for _, size := range []int{2, 1<<16 - 1, 1 << 16, maxJSON, maxJSON + 1} {
		near, far := net.Pipe()
		sent, got := strings.Repeat("x", size-len(`""`)), ""
		go WriteJSON(near, sent)
		if err := ReadJSON(far, &got); (err == nil && got == sent) != (size <= maxJSON) {
			t.Errorf("of %d bytes, %d have arrived: %v", size, len(got), err)
		}
		near.Close()
	}
}

func TestOnlyACallerWithOurManagersIsBelieved(t *testing.T) {
	var believed []string
	m := NewMesh(t.Context(), Options{Lookup: func(string) string { return "" }, Marks: func() []string { return []string{"ours"} },
		Believe: func(addr string) { believed = append(believed, addr) }})
	for addr, marks := range map[string][]string{"mate:1": {"ours"}, "original:1": {"theirs"}, "earlier:1": nil} {
		m.follow(hello{From: view.NodeInfo{Name: "n2", Addr: addr}, Marks: marks})
	}
	if len(believed) != 1 || believed[0] != "mate:1" {
		t.Errorf("it believes %v", believed)
	}
}

// pipeNetwork hands the far end of each connection to a function.
type pipeNetwork struct {
	transport.Network
	serve func(net.Conn)
}

func (n pipeNetwork) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go n.serve(far)
	return near, nil
}

func TestADoubtedAddressIsDialledSoThatAStrangerRefuses(t *testing.T) {
	hellos := make(chan hello, 1)
	lookup, ours := func(string) string { return "a:0" }, func() []string { return []string{"ours"} }
	caller := NewMesh(t.Context(), Options{Self: view.NodeInfo{Name: "n2", Addr: "a:0"}, Lookup: lookup, Marks: ours,
		Doubted: func(string) bool { return true }, Network: pipeNetwork{serve: func(conn net.Conn) {
			var h hello
			transport.ReadGreeting(conn)
			ReadJSON(conn, &h)
			hellos <- h
		}}})
	if _, err := caller.Dial(t.Context(), "n1", transport.Forward); err != nil {
		t.Fatal(err)
	}
	h := <-hellos
	if NewMesh(t.Context(), Options{Lookup: lookup}).follow(h) == nil {
		t.Error("a node whose managers give no marks lets it in")
	}
	if err := NewMesh(t.Context(), Options{Lookup: lookup, Marks: ours}).follow(h); err != nil {
		t.Error(err)
	}
}

func TestANodeWithALeaderRefusesACopyWhoseManagersHaveTheSameAddresses(t *testing.T) {
	led := true
	m := NewMesh(t.Context(), Options{Lookup: func(string) string { return "a:0" }, Led: func() bool { return led },
		Marks: func() []string { return []string{"m1:6900", "process"} }})
	from := func(process string) error {
		return m.follow(hello{From: view.NodeInfo{Name: "n2", Addr: "a:0"}, Marks: []string{"m1:6900", process}, Doubted: true})
	}
	if err := from("process"); err != nil {
		t.Errorf("a node that hears the same manager: %v", err)
	}
	if from("another") == nil {
		t.Error("a node that hears another process at that address is let in")
	}
	if led = false; from("restarted") != nil {
		t.Error("with no leader, it refuses a node whose managers may have restarted")
	}
}
