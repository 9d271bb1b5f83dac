package command

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// B10
func TestABlindSpotRefusesOnlyTheIDsThatItMayHaveLost(t *testing.T) {
	d := newDB(t)
	expect := func(want, home, away, id string, coins int) {
		t.Helper()
		line := fmt.Sprintf("TRANSFER {%s} %s NOWAIT 4 GIVE {%[1]s}coins {%[3]s}coins %d", home, id, away, coins)
		if got := string(d.append(nil, toArgs(strings.Fields(line)...))); !strings.HasPrefix(got, want) {
			t.Errorf("%s gets %q, and not %s", line, got, want)
		}
	}
	only := func(tag string) view.Range {
		return view.Range{First: SlotOfTag([]byte(tag)), Last: SlotOfTag([]byte(tag))}
	}
	for _, tag := range []string{"a", "b", "c"} {
		d.do("SET", "{"+tag+"}coins", "100")
	}
	expect("+PENDING", "a", "b", "known", 1)
	d.state.Apply(BlindSpotRows([]view.Range{only("a")}))
	var earlier kv.Batch // An earlier release stored a range of away slots, and the restore that would end the spot.
	home := binary.BigEndian.AppendUint16(nil, uint16(only("c").First))
	earlier.Add(kv.Op{Kind: kv.Put, Key: horizonKey, Field: slices.Concat(blindField, home, home, []byte("\x00\x01\x00\x02restored"))})
	d.state.Apply(earlier)

	all, rows := view.Range{Last: view.SlotCount - 1}, d.state.Dump()
	d.state = kv.NewMemory() // The slots move to another chain.
	d.state.Apply(InstallRestored(d.state, kv.Turn{}, Portion{Slots: all}.Filter(rows)))

	expect("-IDEXPIRED", "a", "b", "lost", 1)
	expect("-IDEXPIRED", "c", "a", "lost", 1)
	expect("+PENDING", "a", "b", "known", 1)
	expect("-IDEXPIRED", "a", "b", idAt(time.Now().Add(50*time.Second)), 1) // A fast clock's ID may be older than it looks.
	expect("-IDEXPIRED", "a", "c", "another-away", 1)                       // A repeat may have other steps.
	expect("+PENDING", "b", "a", "another-home", 1)

	d.state.Apply(ForgetBlindSpots(d.state))
	expect("+PENDING", "c", "b", "new", 1)
	expect("+PENDING", "a", "b", "new", 1)
	expect("-IDEXPIRED", "a", "b", "lost", 1)
	expect("-IDEXPIRED", "a", "b", "lost", 2) // "IDREUSED refused" would invite the caller to pay under another ID.
}

// "IDREUSED refused" would invite the caller to pay under another ID.
func TestAnEarlierReleasesRefusalInABlindSpotStaysInDoubt(t *testing.T) {
	stored := errors.New("IDEXPIRED a restore has lost request IDs of transfers between these slots, so this one may have been applied; " +
		"give new transfers a UUIDv7 until the operator has run `picket chain trust-ids`")
	if err := transferReceipt(make([]byte, digestLen), failure(stored), markOfTag([]byte("a")).field()).reused(); err != errBlindSpot {
		t.Errorf("other steps under its ID get %v", err)
	}
}
