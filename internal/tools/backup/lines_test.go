package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// handMade is two chains with no cluster, so that a cut can fall at any stage of a transfer. {b} is on the first, and {a} on the second.
type handMade struct {
	*testing.T
	states [2]*kv.Memory
}

func (h handMade) execute(words [][]byte) {
	var r command.Request
	if err := r.Parse(words); err != nil {
		h.Fatalf("%s: %v", words, err)
	}
	id := view.ChainID(r.Slot() / (view.SlotCount / 2))
	effects, reply := r.Execute(h.states[id], kv.Turn{Time: 1000, Format: format.Known.Newest, Chain: id, Chains: 2}, command.RESP2, nil)
	if reply[0] == '-' {
		h.Fatalf("%s: %s", words, reply)
	}
	h.states[id].Apply(effects)
}

func (h handMade) run(requests ...string) {
	for _, request := range requests {
		h.execute(bytes.Fields([]byte(request)))
	}
}

func (h handMade) deliverNewest(home view.ChainID) {
	parcel, _ := command.ParcelIn(h.states[home], command.LastSerial(h.states[home]))
	h.execute(parcel.Delivery(home, 0))
}

func (h handMade) backUp(change func(*Manifest), recipients ...age.Recipient) (dir string) {
	ctx, dir := h.Context(), h.TempDir()
	files, err := openStorage(ctx, dir, true)
	m := &Manifest{Version: unmovedFormat, CutAt: time.UnixMilli(2000), Settings: view.Settings{Chains: 2}, Chains: make([]ChainFiles, 2)}
	for id := view.ChainID(0); id < 2 && err == nil; id++ {
		m.Chains[id].Content, err = files.putStream(ctx, snapshotName(id, File{}), recipients, func(out io.Writer) error {
			rows, err := snapshot.NewWriter(out, snapshot.Header{Chain: id})
			return errors.Join(err, rows.Chunk(h.states[id].Dump()), rows.Finish())
		})
	}
	change(m)
	if err := errors.Join(err, files.putJSON(ctx, manifestName, m), files.Close()); err != nil {
		h.Fatal(err)
	}
	return dir
}

func expectLines(t *testing.T, options Options, dir, pattern string, want ...string) {
	t.Helper()
	var out strings.Builder
	_, err := Export(t.Context(), options, dir, pattern, &out)
	if got := strings.Fields(out.String()); err != nil || !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("got %v and\n%s", err, &out)
	}
}

func TestAnExportListsTransfersAsPendingAndLeavesOutWhatHadRunOut(t *testing.T) {
	h := handMade{t, [2]*kv.Memory{kv.NewMemory(), kv.NewMemory()}}
	h.run("SET {a}:coins 1111", "HSET {b}:items sword 2 rental 1 lease 1", "SET {b}:\x00\xff \xfe PXAT 2001", "SET {a}:bonus:coins 5 PXAT 2000",
		"HPEXPIREAT {b}:items 2000 FIELDS 1 rental", "HPEXPIREAT {b}:items 2001 FIELDS 1 lease", "SET {gone}:coins 5", "TAGERASE {gone}")
	buy := func(item string, price int) {
		h.run(fmt.Sprintf("TRANSFER {a} order-%d NOWAIT 4 GIVE {a}:coins {b}:coins %[1]d 5 HGIVE {b}:items {a}:items %s 1 5 XADD {a}:ledger * order %[1]d", price, item))
	}
	buy("sword", 1)
	h.deliverNewest(1)
	buy("crown", 10)
	h.deliverNewest(1)
	buy("sword", 100)
	buy("sword", 1000) // The last one has gone by then.

	dir := h.backUp(func(*Manifest) {})
	coins := []string{`["SET","{a}:coins","0"]`, `["SET","{b}:coins","1"]`, `["PENDING","{a}:coins","order-10","REFUSED","INCRBY","10"]`,
		`["PENDING","{a}:coins","order-100","TAKEN","INCRBY","100"]`, `["PENDING","{a}:coins","order-1000","TAKEN","INCRBY","1000"]`}
	expectLines(t, Options{}, dir, "*:coins", coins...)
	expectLines(t, Options{}, dir, "*:ledger")
	var homes strings.Builder
	const delivered = `["PENDING","{a}","order-1","DELIVERED","TRANSFER","4 GIVE {a}:coins {b}:coins 1 5 HGIVE {b}:items {a}:items sword 1 5 XADD {a}:ledger * order 1"]`
	if _, err := Export(t.Context(), Options{}, dir, "{a}", &homes); err != nil || strings.Count(homes.String(), "\n") != 4 || !strings.Contains(homes.String(), delivered) {
		t.Errorf("got %v and\n%s", err, &homes)
	}
	expectLines(t, Options{}, dir, "*:*", append(coins, `["PENDING","{a}:items","order-1","DELIVERED","HINCRBY","sword","1"]`,
		`["HSET","{b}:items","sword","1","lease","1"]`, `["HPEXPIREAT","{b}:items","2001","FIELDS","1","lease"]`,
		`["SET",{"base64":"e2J9OgD/"},{"base64":"/g=="}]`, `["PEXPIREAT",{"base64":"e2J9OgD/"},"2001"]`)...)

	key, _ := age.GenerateHybridIdentity()
	encrypted := h.backUp(func(m *Manifest) { m.Encrypted = true }, key.Recipient())
	expectLines(t, Options{Identities: []age.Identity{key}}, encrypted, "*:coins", coins...)

	partial := h.backUp(func(m *Manifest) { m.Chains[0] = ChainFiles{Missing: "it was down"} })
	if _, err := Export(t.Context(), Options{}, partial, "*", io.Discard); err == nil || !strings.Contains(err.Error(), "order-1000") {
		t.Errorf("a partial backup gives %v", err)
	}
	expectLines(t, Options{Partial: true}, partial, "*", `["SET","{a}:coins","0"]`)
}
