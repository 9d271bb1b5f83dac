package command

import (
	"fmt"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestAScanAmongManyHiddenKeysShowsEachOtherOnce(t *testing.T) {
	const keys, ownEvery = 3 * maxHidden, 100
	state := kv.NewMemory()
	for i := range keys {
		var set Request
		if err := set.Parse([][]byte{[]byte("SET"), fmt.Appendf(nil, "t%d:%d", i%ownEvery, i), []byte("1")}); err != nil {
			t.Fatal(err)
		}
		effects, _ := set.Execute(state, kv.Turn{}, RESP2, nil)
		state.Apply(effects)
	}
	user, _ := acl.Limited("t0", "~t0:* +@all")
	scan, shown, pages := Scan{count: maxPage, Visible: user.Keys()}, map[string]bool{}, 0
	for ; pages == 0 || scan.Cursor != 0; pages++ {
		var names [][]byte
		names, scan.Cursor = scan.Page(state)
		for _, name := range names {
			if shown[string(name)] {
				t.Fatalf("%s is shown twice", name)
			}
			shown[string(name)] = true
		}
		if uint16(scan.Cursor) != 0 {
			t.Errorf("the cursor %x has a name's whole hash", scan.Cursor)
		}
	}
	if len(shown) != keys/ownEvery || pages != 3 {
		t.Errorf("%d keys are shown in %d pages", len(shown), pages)
	}
}
