package test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// nextRelease is this one with one more format, which changes the checksum of every message between replicas, and of
// every record in the log. This release would take both for damage. It logs when it first reads each, so that the test knows.
var nextRelease = []clustertest.Edit{
	{File: "model/format/format.go", From: `import "fmt"`, To: `import ("fmt"; "sync"; "sync/atomic")
		func init() { Known.Newest++ }
		var InUse atomic.Uint32
		var seen sync.Map
		func Seal(sum uint32) uint32 {
			if Level(InUse.Load()) == Known.Newest { return ^sum }
			return sum
		}
		func Sealed(what string, stored, sum uint32) bool {
			if stored != ^sum { return stored == sum }
			if _, again := seen.LoadOrStore(what, true); !again { println("read the next format's", what) }
			return true
		}`},
	{File: "node/cluster.go", From: "c.chains.grow(len(m.Chains))\n\tc.changeMap(", To: "c.chains.grow(len(m.Chains)); format.InUse.Store(uint32(m.Settings.Format)); c.changeMap("},
	{File: "net/peer/frame.go", From: `"hash/crc32"`, To: `"hash/crc32"; ` + formatPackage},
	{File: "net/peer/frame.go", From: "(frame[4:], crc32.Checksum(body, castagnoli)", To: "(frame[4:], format.Seal(crc32.Checksum(body, castagnoli))"},
	{File: "net/peer/receiver.go", From: `"hash/crc32"`, To: `"hash/crc32"; ` + formatPackage},
	{File: "net/peer/receiver.go", From: "binary.LittleEndian.Uint32(frame[4:]) != crc32.Checksum(body, castagnoli)",
		To: `!format.Sealed("messages", binary.LittleEndian.Uint32(frame[4:]), crc32.Checksum(body, castagnoli))`},
	{File: "store/wal/frame.go", From: `"hash/crc32"`, To: `"hash/crc32"; ` + formatPackage},
	{File: "store/wal/frame.go", From: "id.checksum(offset+start, b[start+4:])", To: "format.Seal(id.checksum(offset+start, b[start+4:]))"},
	{File: "store/wal/frame.go", From: "binary.BigEndian.Uint32(b) != id.checksum(offset, b[4:size])",
		To: `!format.Sealed("records", binary.BigEndian.Uint32(b), id.checksum(offset, b[4:size]))`},
}

const formatPackage = `"github.com/tallow-arcade/picket/internal/model/format"`

// Two real builds take turns under traffic that may lose no request (U1 to U3).
//
//ci:long
func TestUpgradeAndRollBack(t *testing.T) {
	t.Parallel()
	this, next := clustertest.Binary(t), clustertest.EditedBinary(t, nextRelease)
	old := format.Known.Newest
	c := clustertest.Start(t, cluster.Config{})
	ledger := newLedger(t, c)
	step := func(name string, events func()) {
		t.Logf("%s: the slowest write took %v", name, ledger.during(events))
		ledger.check()
	}
	install := func(binary string, processes ...*cluster.Process) {
		for _, p := range processes {
			must(t, p.Stop())
			p.Argv[0] = binary
			must(t, p.Start())
			picket(t, c, "status", "--wait", clustertest.Patience.String())
		}
	}
	expectStatus := func(saying string) {
		t.Helper()
		// Seconds after a node's return the manager evens out the heads, and status is right to tell of each view
		// that has yet to open. So the first answer counts during which no view has changed.
		for began := time.Now(); ; {
			before := await(t, c, "every chain is whole", (*control.Status).Whole)
			if took := time.Since(began); took > 5*time.Second {
				t.Fatalf("the chains have taken %v to settle", took)
			}
			out, err := exec.CommandContext(clustertest.Context(t), next, "status", "--managers", managers(c)).CombinedOutput()
			if err == nil && strings.Contains(string(out), saying) {
				return
			}
			after := await(t, c, "the managers answer", func(*control.Status) bool { return true })
			if slices.EqualFunc(before.Chains, after.Chains, func(a, b control.ChainStatus) bool { return a.View == b.View }) {
				t.Fatalf("status does not say %q, or has failed (%v):\n%s", saying, err, out)
			}
		}
	}
	readers := func(what string) (n int) {
		for _, p := range c.Nodes() {
			if log, _ := os.ReadFile(p.LogPath()); strings.Contains(string(log), "read the next format's "+what) {
				n++
			}
		}
		return n
	}
	upgrade := []string{"upgrade", "--format", fmt.Sprint(old + 1), "--managers", managers(c)}
	manager, node := c.Managers()[0], c.Nodes()[0]

	step("the upgrade", func() {
		install(next, c.Nodes()...)
		expectRefusal(t, "manager m1, manager m2, manager m3; nothing was changed", upgrade...)
		install(next, c.Managers()...)
		expectStatus("can still be rolled back")
	})
	step("the rollback", func() { install(this, c.Processes()...) })
	step("the second upgrade", func() {
		install(next, c.Managers()...)
		install(next, c.Nodes()[1:]...)
		expectStatus("which is in use: n1.")
		expectRefusal(t, "node n1; nothing was changed", upgrade...)
		must(t, node.Stop())
		expectRefusal(t, "these do not answer", upgrade...)
		install(next, node)
	})
	if n := readers(""); n > 0 {
		t.Errorf("%d nodes met the next format before the operator's word", n)
	}

	step("the new format", func() {
		run(t, next, "upgrade", "--managers", managers(c))
		expectStatus(fmt.Sprintf("Format %d is in use", old+1))
	})
	expectRefusal(t, "cannot go back", "upgrade", "--managers", managers(c))
	// The last step may have ended before its next write, and the node that is killed must have a record of the new format.
	step("writes in the new format", func() {})
	step("a rollback that comes too late", func() {
		for _, p := range []*cluster.Process{node, manager} {
			p.Kill()
			expectRefusal(t, "this release is too old", p.Argv[1:]...)
			expectRefusal(t, "this release is too old", append(p.Argv[1:], "--dir", t.TempDir())...)
			install(next, p)
		}
	})
	if messages, records := readers("messages"), readers("records"); messages < len(c.Nodes()) || records == 0 {
		t.Errorf("%d nodes read the next format's messages and %d its records; want all, and the one that restarted", messages, records)
	}
}
