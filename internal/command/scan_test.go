package command

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestScansReturnWhatStaysExactlyOnceWhileTheRestChanges(t *testing.T) {
	for _, c := range []struct{ add, remove, scan string }{
		{"SET %s 1", "DEL %s", "SCAN %s COUNT 7"},
		{"HSET h %s 1", "HDEL h %s", "HSCAN h %s COUNT 7"},
		{"SADD s %s", "SREM s %s", "SSCAN s %s COUNT 7"},
	} {
		d := newDB(t)
		do := func(format, word string) reply { return d.do(strings.Fields(fmt.Sprintf(format, word))...) }
		const names = 200
		for i := range names {
			do(c.add, fmt.Sprint("stays", i))
			do(c.add, fmt.Sprint("goes", i))
		}
		seen, pages := map[string]int{}, 0
		for cursor := "0"; pages == 0 || cursor != "0"; pages++ {
			page := do(c.scan, cursor)
			cursor = page.items[0].text
			for _, item := range page.items[1].items {
				seen[item.text]++
			}
			do(c.remove, fmt.Sprint("goes", pages))
			do(c.add, fmt.Sprint("comes", pages))
		}
		for i := range names {
			if n := seen[fmt.Sprint("stays", i)]; n != 1 {
				t.Errorf("%s returned a name %d times", c.scan, n)
			}
		}
		if pages < names/7 {
			t.Errorf("%s took only %d pages", c.scan, pages)
		}
	}
}

func TestPageNeverEndsBetweenMembersThatShareAPlace(t *testing.T) {
	d := newDB(t)
	byPlace, words := map[uint64]string{}, []string{"SADD", "s"}
	for i := 0; len(words) <= 2+wholeCollection; i++ {
		name := strconv.Itoa(i)
		place := memberPlace(appendMember(nil, typeSet, []byte(name)))
		if twin, taken := byPlace[place]; taken {
			words = append(words, twin, name)
		}
		byPlace[place] = name
	}
	d.do(words...)
	if page := d.do("SSCAN", "s", "0", "COUNT", "1"); len(page.items[1].items) != 2 {
		t.Errorf("got %v, want one pair", page)
	}
}

func TestSmallCollectionIsScannedAtOnce(t *testing.T) {
	d := newDB(t)
	for i := range wholeCollection {
		d.do("SADD", "s", strconv.Itoa(i))
	}
	if page := d.do("SSCAN", "s", "0", "COUNT", "1"); page.items[0].text != "0" || len(page.items[1].items) != wholeCollection {
		t.Errorf("got %v", page)
	}
}

func TestCursorNamesItsSlot(t *testing.T) {
	d := newDB(t)
	d.do("SET", "foo", "1")
	slot := view.SlotOf([]byte("foo"))
	for from, want := range map[view.Slot]int{slot: 1, slot + 1: 0, view.SlotCount - 1: 0} {
		scan, err := ParseScan(toArgs("SCAN", strconv.FormatUint(CursorAt(from), 10)))
		if names, next := scan.Page(d.state); err != nil || scan.Slot() != from || len(names) != want || next != 0 {
			t.Errorf("from slot %d: slot %d, %q, next %d, %v", from, scan.Slot(), names, next, err)
		}
	}
}

func TestASlowPatternEndsItsPageAndSpendsTheBudget(t *testing.T) {
	d, pattern := newDB(t), "*["+strings.Repeat("b", 1000)+"]"
	for i := range 200 {
		name := fmt.Sprintf("{t}%01000d", i)
		d.do("SADD", "s", name)
		d.do("SET", name, "1")
	}
	for _, scan := range [][]string{{"SSCAN", "s"}, {"TAGSCAN", "{t}"}, {"SCAN"}} {
		if page := d.do(append(scan, "0", "MATCH", pattern, "COUNT", "1000")...); page.failed() || page.items[0].text == "0" {
			t.Errorf("%s tried every name in one page: %v", scan[0], page)
		}
	}
	budget := kv.Budget(1000)
	d.request.Parse(toArgs("SSCAN", "s", "0", "MATCH", pattern, "COUNT", "1"))
	if d.request.Execute(d.state, kv.Turn{Budget: &budget}, RESP2, nil); !budget.Spent() {
		t.Error("a million steps passed for a short write")
	}
}

// sizer is a Sink that counts bytes.
type sizer int

func (s *sizer) Spill(piece []byte) bool { *s += sizer(len(piece)); return true }
func (*sizer) IsFar() bool               { return false }
func (s *sizer) MayTakeLong() bool       { return true }

// In an EXEC, what was read before a scan must neither lift the limit on its page nor use it up.
func TestAPageGoesByItsOwnSize(t *testing.T) {
	d, value := newDB(t), strings.Repeat("v", MaxValue)
	for i := range 8 {
		d.do("HSET", "{t}saves", strconv.Itoa(i), value)
		d.do("HSET", "{t}items", strconv.Itoa(i), "1")
	}
	d.request.Parse(toArgs(ExecName, "0", "3", "HGET", "{t}saves", "0", "3", "HSCAN", "{t}saves", "0"))
	size := sizer(0)
	d.request.SpillTo(&size)
	if _, rest := d.request.Execute(d.state, kv.Turn{}, RESP2, nil); int(size)+len(rest) > 7*MaxValue {
		t.Errorf("the reply has %d MiB", (int(size)+len(rest))>>20)
	}
	if page := d.do(ExecName, "0", "2", "HVALS", "{t}saves", "3", "HSCAN", "{t}items", "0").items[1]; page.items[0].text != "0" {
		t.Errorf("a small hash came as %v", page)
	}
}

func TestAScanCanLeaveTheValuesOut(t *testing.T) {
	d := newDB(t)
	d.want("HSET h novalues v", ":1", "ZADD z 5 m", ":1", "SADD s m", ":1",
		"HSCAN h 0 NOVALUES", `*["0" *["novalues"]]`,
		"HSCAN h 0 novalues MATCH n* COUNT 5", `*["0" *["novalues"]]`,
		"HSCAN h 0 MATCH novalues", `*["0" *["novalues" "v"]]`,
		"ZSCAN z 0 COUNT 5 NOSCORES", `*["0" *["m"]]`,
		"SSCAN s 0 NOVALUES", "-ERR NOVALUES option can only be used in HSCAN",
		"HSCAN h 0 NOSCORES", "-ERR NOSCORES option can only be used in ZSCAN",
		"HSCAN h 0 NOVALUES COUNT", "-ERR syntax error")
	for i := range 999 {
		d.do("HSET", "h", strconv.Itoa(i), "v")
	}
	names := map[string]int{}
	for cursor, pages := "0", 0; pages == 0 || cursor != "0"; pages++ {
		page := d.do("HSCAN", "h", cursor, "NOVALUES")
		for _, name := range page.items[1].items {
			names[name.text]++
		}
		cursor = page.items[0].text
	}
	if len(names) != 1000 || names["v"] != 0 || names["7"] != 1 {
		t.Errorf("the pages have %d names, and %d values", len(names), names["v"])
	}
}
