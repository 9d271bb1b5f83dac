package command

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

const purchase = "TXN {p} 01900000-0000-7000-8000-000000000001 5 REQUIRE GE 3 GET {p}wallet " +
	"3 DECRBY {p}wallet 3 4 HINCRBY {p}inventory item-1 1 3 SADD {p}entitlements season-9"

var hotReads = []string{"GET {p}wallet", "HGET {p}inventory item-1", "HGET {p}inventory none", "SISMEMBER {p}entitlements item-1", "HGETALL {p}inventory"}

// meter is a state that counts what is asked of it, and itself allocates nothing.
type meter struct {
	*kv.Memory
	rows          []kv.Op
	gets, scanned int
}

func newPlayer(t fatal, items int) *meter {
	d := newDB(t)
	d.do("SET", "{p}wallet", "1000")
	for i := range items {
		d.do("HSET", "{p}inventory", "item-"+strconv.Itoa(i), "1")
		d.do("SADD", "{p}entitlements", "item-"+strconv.Itoa(i))
	}
	return &meter{Memory: d.state, rows: slices.Collect(d.state.Dump().Ops())}
}

func (m *meter) FirstByte(key, field []byte) (byte, bool) { return kv.First(m.Get(key, field)) }

func (m *meter) Get(key, field []byte) ([]byte, bool) {
	m.gets++
	return m.Memory.Get(key, field)
}

func (m *meter) Fields(key, from []byte, yield func(field, value []byte) bool) {
	for _, row := range m.rows {
		if string(row.Key) == string(key) && string(row.Field) >= string(from) {
			if m.scanned++; !yield(row.Field, row.Value) {
				return
			}
		}
	}
}

func TestCostDoesNotGrowWithTheCollection(t *testing.T) {
	for _, items := range []int{100, 5000} {
		state := newPlayer(t, items)
		for line, want := range map[string]string{
			"GET {p}wallet":                    "1 gets, 0 ops",
			"HGET {p}inventory item-1":         "1 gets, 0 ops",
			"SISMEMBER {p}entitlements item-1": "1 gets, 0 ops",
			"SISMEMBER {p}entitlements none":   "2 gets, 0 ops",
			"HLEN {p}inventory":                "1 gets, 0 ops",
			"HINCRBY {p}inventory item-1 1":    "1 gets, 1 ops",
			"HDEL {p}inventory item-1":         "2 gets, 2 ops",
			"SADD {p}entitlements new":         "2 gets, 2 ops",
			"DEL {p}inventory":                 "2 gets, 2 ops",
			purchase:                           "8 gets, 5 ops",
		} {
			var r Request
			if err := r.Parse(toArgs(strings.Fields(line)...)); err != nil {
				t.Fatal(err)
			}
			state.gets, state.scanned = 0, 0
			effects, _ := r.Execute(state, kv.Turn{}, RESP2, nil)
			got := fmt.Sprintf("%d gets, %d ops", state.gets, len(slices.Collect(effects.Ops())))
			if got != want || state.scanned > 0 {
				t.Errorf("%s among %d: %s, %d scanned; want %s", line, items, got, state.scanned, want)
			}
		}
	}
}

// repeatable returns a function that runs the command as a connection would.
func repeatable(t fatal, state kv.Reader, line string) func() {
	var (
		r    Request
		out  []byte
		args = toArgs(strings.Fields(line)...)
	)
	return func() {
		if err := r.Parse(args); err != nil {
			t.Fatalf("%v", err)
		}
		_, out = r.Execute(state, kv.Turn{}, RESP3, out[:0])
	}
}

func TestHotReadsAllocateNothing(t *testing.T) {
	state := newPlayer(t, 60)
	for _, line := range hotReads {
		if n := testing.AllocsPerRun(100, repeatable(t, state, line)); n > 0 {
			t.Errorf("%s: %v allocations", line, n)
		}
	}
}

func BenchmarkCommands(b *testing.B) {
	state := newPlayer(b, 60)
	for _, line := range append(hotReads, purchase, "TXN {p} id 3 SET {p}save "+strings.Repeat("x", 10_000)) {
		b.Run(fmt.Sprintf("%.26s", line), func(b *testing.B) {
			b.ReportAllocs()
			run := repeatable(b, state, line)
			for b.Loop() {
				run()
			}
		})
	}
}
