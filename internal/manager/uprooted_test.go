package manager

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
)

// uproot gives the managers' folders other addresses, with nothing running.
func (c *cluster) uproot() {
	c.stop(slices.Collect(maps.Keys(c.running))...)
	c.peers = map[string]string{"m1": c.addr(6800), "m2": c.addr(6804), "m3": c.addr(6808)}
	c.admin.Close()
	c.admin = control.NewClient(c.addrs(), transport.TCP{})
}

// addrOf returns where the node's map has another, once it has a map.
func (c *cluster) addrOf(other string, at *fakeNode) string {
	c.eventually("the node has a map", func() bool { return at.version() > 0 })
	at.mu.Lock()
	defer at.mu.Unlock()
	return at.latest.Nodes[other].Addr
}

// replaced returns a cluster whose m3 has been given a new address, and is not running.
func replaced(t *testing.T) (c *cluster, replacement string) {
	c = newCluster(t, 3, 3)
	c.init()
	c.stop("m3")
	c.wipe("m3")
	replacement = c.addr(6950)
	c.check(c.admin.Replace(c.ctx(), control.ReplaceRequest{Manager: "m3", Addr: replacement}))
	c.eventually("both know", func() bool {
		return !slices.ContainsFunc(c.managers("m3"), func(name string) bool {
			s, err := c.statusOf(name)
			return err != nil || s.Managers[2].Addr != replacement
		})
	})
	return c, replacement
}

func TestAnEarlierReleasesFolderNamesAReplacementOnlyOnceThatAnswers(t *testing.T) {
	c, replacement := replaced(t)
	c.stop("m1", "m2", "n1")
	for _, name := range c.managers("m3") {
		label := fmt.Sprintf(`{"format":%d,"name":%q,"managers":["m1","m2","m3"]}`, format.Known.Newest, name)
		c.check(os.WriteFile(filepath.Join(c.folder(name), labelFile), []byte(label), 0o600))
	}
	n1 := c.nodes[0]
	c.start("m1", "m2")
	c.startNode(n1)
	if c.addrOf("n2", n1); slices.Contains(n1.session.Managers(), replacement) {
		t.Fatal("the node was sent to what may be the original's manager")
	}
	c.peers = maps.Clone(c.peers)
	c.peers["m3"] = replacement
	c.start("m3")
	c.eventually("the node knows of it", func() bool { return slices.Contains(n1.session.Managers(), replacement) })
}

func TestACopyOfAClusterNamesNoneOfTheOriginalsProcesses(t *testing.T) {
	c, replacement := replaced(t)
	c.uproot() // m3 has no image, and is filled from the others.
	n1 := c.nodes[0]
	n1.info.Addr = c.addr(7100)
	for range 2 {
		c.start(c.managers()...)
		c.startNode(n1)
		c.eventually("n1 is at its new address", func() bool { return c.addrOf("n1", n1) == n1.info.Addr })
		if slices.Contains(n1.session.Managers(), replacement) {
			t.Fatal("the copy's node was sent to the original's manager")
		}
		c.eventually("m3 has the state", func() bool { s, err := c.statusOf("m3"); return err == nil && s.Version > 0 })
		if addr := c.addrOf("n2", n1); addr != "" {
			t.Fatalf("the copy's map has n2 at %s", addr)
		}
		c.stop("m1", "m2", "m3", "n1")
	}
}

// An empty folder goes through the log from its start, and the first maps there lack the later addresses.
func TestACopysEmptyManagerDoubtsTheLatestAddresses(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.init()
	c.addNode()
	c.eventually("n4 is in the map", func() bool { return c.addrOf("n4", c.nodes[0]) != "" })
	version := c.nodes[0].version()
	for _, name := range c.managers() {
		c.eventually(name+" has it", func() bool { s, err := c.statusOf(name); return err == nil && s.Version >= version })
	}
	c.uproot()
	c.wipe("m3")
	c.start(c.managers()...)
	c.peers = map[string]string{"m3": c.peers["m3"]} // The node asks no other.
	n1 := c.nodes[0]
	c.startNode(n1)
	c.eventually("n1 has the map", func() bool { return n1.version() >= version })
	if addr := c.addrOf("n4", n1); addr != "" {
		t.Errorf("the copy's map has n4 at %s", addr)
	}
}

func TestNodesKeepTheirAddressesWhenAllManagersMove(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.init()
	c.uproot()
	c.start(c.managers()...)
	n1 := c.nodes[0]
	c.startNode(n1)
	c.addrOf("n2", n1)
	c.startNode(c.nodes[1])
	c.startNode(c.nodes[2])
	c.eventually("n1 is told of n2", func() bool { return c.addrOf("n2", n1) == c.nodes[1].info.Addr })
	for _, name := range c.managers() {
		c.eventually(name+" has settled", func() bool {
			var reply control.NoteReply
			other := c.managers(name)[0]
			request := control.NoteRequest{Manager: other, Sender: control.Sender{Addr: c.peers[other]}, Knows: format.Known}
			return c.admin.Call(c.ctx(), c.peers[name], control.NotesPath, request, &reply) == nil && reply.Uprooted == nil
		})
	}

	// From then on, one manager that has heard from a node is enough, and a restart does not uproot them again.
	c.stop("m2", "m3", "n1", "n2")
	c.start("m2", "m3")
	c.startNode(n1)
	c.eventually("a node that is down has its address", func() bool { return c.addrOf("n2", n1) == c.nodes[1].info.Addr })
	for _, name := range c.managers() {
		if label, err := os.ReadFile(filepath.Join(c.folder(name), labelFile)); err != nil || strings.Contains(string(label), "uprooted") {
			t.Errorf("%s has the label %s: %v", name, label, err)
		}
	}
}

func TestNoFlippedBitInAManagersSmallFilesIsBelieved(t *testing.T) {
	dir := t.TempDir()
	roster, _ := newRoster("m1", map[string]string{"m1": "a:1"})
	f, err := openFolder(dir, roster, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	eachFlip := func(file string, believed func() bool) {
		path := filepath.Join(dir, file)
		data, _ := os.ReadFile(path)
		for bit := range 8 * len(data) {
			flipped := slices.Clone(data)
			flipped[bit/8] ^= 1 << (bit % 8)
			os.WriteFile(path, flipped, 0o600)
			if believed() {
				t.Fatalf("%q was believed", flipped)
			}
		}
	}
	want := f.label
	eachFlip(labelFile, func() bool { return f.loadLabel(want) == nil && !reflect.DeepEqual(f.label, want) })

	applied := notes.LogPosition{Term: 2, Index: 40}
	f.applied.WriteAt(fmt.Appendf(nil, unsummedHint, 1, 1), 0)
	if hint, ok := f.readHint(); !ok || hint.Index != 1 {
		t.Errorf("an earlier release's hint gave %v, %t", hint, ok)
	}
	f.markApplied(applied)
	if hint, ok := f.readHint(); !ok || hint != applied {
		t.Errorf("the hint gave %v, %t", hint, ok)
	}
	eachFlip("applied", func() bool { hint, ok := f.readHint(); return ok && hint != applied })
}

// Nothing in these managers' folders or flags says that they are copies.
func TestManagersThatStartAtTheirOldAddressesListOnlyNodesThatReport(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.init()
	c.stop(slices.Collect(maps.Keys(c.running))...)
	n1, n2 := c.nodes[0], c.nodes[1]
	c.start(c.managers()...)
	c.startNode(n1)
	if addr := c.addrOf("n2", n1); addr != "" {
		t.Fatalf("before n2 has reported, the map has it at %s", addr)
	}
	c.startNode(n2)
	c.eventually("n2 is listed", func() bool { return c.addrOf("n2", n1) == n2.info.Addr })
}
