package command

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// keyCounter is a state that counts the keys that are listed.
type keyCounter struct {
	*kv.Memory
	listed int
}

func (c *keyCounter) Keys(from []byte, yield func([]byte) bool) {
	c.Memory.Keys(from, func(key []byte) bool { c.listed++; return yield(key) })
}

func TestATagIsFoundWithoutAScanOfItsSlot(t *testing.T) {
	d := newDB(t)
	for n, players := 0, 0; players < 50; n++ {
		if tag := fmt.Sprintf("{%d}", n); view.SlotOf([]byte(tag)) == view.SlotOf([]byte("{0}")) {
			d.do("MSET", tag+"a", "1", tag+"b", "2", tag+"c", "3")
			players++
		}
	}
	for _, words := range [][]string{{"TAGSCAN", "{0}", "0"}, {"TAGEXPORT", "{0}"}, {"TAGERASE", "{0}"}} {
		state := &keyCounter{Memory: d.state}
		if err := d.request.Parse(toArgs(words...)); err != nil {
			t.Fatal(err)
		}
		if d.request.Execute(state, kv.Turn{}, RESP2, nil); state.listed > 4 {
			t.Errorf("%s went through %d keys to find 3", words[0], state.listed)
		}
	}
}

func TestALargeTagIsListedAndErasedInPages(t *testing.T) {
	const keys, ids = maxErased + 100, maxErased + 200
	d := newDB(t)
	var want, got []string
	for i := range ids {
		key := "{t}" + strconv.Itoa(i%keys)
		d.do(txnOf("id"+strconv.Itoa(i), []string{"SET", key, "secret", "GET"})...)
		if i < keys {
			want = append(want, key)
		}
	}
	for cursor := "0"; ; {
		page := d.do("TAGSCAN", "{t}", cursor, "COUNT", "300")
		for _, name := range page.items[1].items {
			got = append(got, name.text)
		}
		if cursor = page.items[0].text; cursor == "0" {
			break
		}
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("TAGSCAN gave %d names for %d keys", len(got), len(want))
	}
	for _, want := range []string{"*[:2000 :1]", "*[:100 :1]", "*[:0 :0]"} {
		if got := d.do("TAGERASE", "{t}").String(); got != want {
			t.Errorf("TAGERASE gave %s, want %s", got, want)
		}
		d.checkCounts()
	}
	if bytes.Contains(d.state.Dump(), []byte("secret")) || len(space(d.state, kv.SpaceIDList)) > 0 {
		t.Error("some of the tag's data is left")
	}
}

func TestABackupLacksErasedRepliesAndKeepsTheirIDs(t *testing.T) {
	const id = "00000000-03e8-7000-8000-00000000000"
	swap := func(n, value string) []string { return txnOf(id+n, []string{"SET", "{t}name", value, "GET"}) }
	d := newDB(t)
	d.do(swap("1", "secret")...)
	d.do(swap("2", "x")...)
	d.do("TAGERASE", "{t}")
	d.do(swap("3", "newcomer")...)
	d.do(swap("4", "x")...)

	rows := new(Redactor).Redact(d.state.Dump())
	if bytes.Contains(rows, []byte("secret")) {
		t.Error("the backup has an erased reply")
	}
	d.state = kv.NewMemory()
	d.state.Apply(rows)
	if got := d.do(swap("2", "x")...); got.text != errErasedApplied.Error() || d.effects != nil {
		t.Errorf("an erased ID got %v", got)
	}
	if got := d.do(swap("4", "x")...).String(); got != `*["newcomer"]` {
		t.Errorf("a later ID got %s", got)
	}
}

// A step's error can quote one of its words.
func TestOutcomeDoesNotShowAnErasedRefusal(t *testing.T) {
	for _, id := range []string{"00000000-03e8-7000-8000-000000000001", "for-good"} {
		d := newDB(t)
		if got := d.do(txnOf(id, []string{"EXPIRE", "{t}name", "5", "secret"})...); !strings.Contains(got.text, "secret") {
			t.Fatalf("the TXN got %v", got)
		}
		d.do("TAGERASE", "{t}")
		if got := d.do("OUTCOME", "{t}", id); got.text != errErasedRefused.Error() {
			t.Errorf("OUTCOME of %s got %v", id, got)
		}
	}
}

// A damaged reading finds nothing, and the head hears of the damage only after the run (D1).
func TestErasureOutlivesAReceiptThatIsMissing(t *testing.T) {
	d := newDB(t)
	d.want("TXN {t} receipt 3 SET {t}k v", "*[+OK]")
	var hole kv.Batch
	hole.Add(kv.Op{Kind: kv.Clear, Key: appendReceiptKey(nil, SlotOfTag([]byte("t")), []byte("receipt"))})
	d.state.Apply(hole)
	d.want("TAGERASE {t}", "*[:1 :0]")
}

func TestAMoveCopiesNoErasedReplyAndKeepsItsID(t *testing.T) {
	swap := txnOf("00000000-03e8-7000-8000-000000000001", []string{"GETSET", "{t}name", "x"})
	d := newDB(t)
	d.do("SET", "{t}name", "secret")
	d.do(swap...)
	d.do("TAGERASE", "{t}")
	rows, _ := Portion{Slots: view.Range{Last: view.SlotCount - 1}}.Rows(d.state, nil, 1<<20)
	if bytes.Contains(rows, []byte("secret")) {
		t.Error("the copy has an erased reply")
	}
	d.state = kv.NewMemory()
	d.state.Apply(rows)
	if got := d.do(swap...); got.text != errErasedApplied.Error() || d.effects != nil {
		t.Errorf("an erased ID got %v", got)
	}
}
