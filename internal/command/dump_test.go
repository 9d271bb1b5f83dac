package command

import (
	"strconv"
	"strings"
	"testing"
)

// wantSaleAccountedFor checks that the keys and the lines of what is in flight have each of the sale's goods once.
func (d *db) wantSaleAccountedFor(unsettled []Unsettled) {
	d.t.Helper()
	coins, swords, burned := 0, 0, 0
	count := func(words [][]byte) {
		last := string(words[len(words)-1])
		if n, _ := strconv.Atoi(last); strings.HasSuffix(string(words[1]), "}c") {
			if coins += n; string(words[1]) == "{seller}c" {
				burned = 10
			}
		} else if strings.HasPrefix(last, "level-") {
			swords++
		}
	}
	d.state.Keys([]byte{'d'}, func(key []byte) bool {
		if key[0] == 'd' {
			ExportKey(d.state, key, count)
		}
		return true
	})
	for _, u := range unsettled {
		if err := u.InFlight(func(_ []byte, line [][]byte) { count(line) }); err != nil {
			d.t.Fatalf("%v", err)
		}
	}
	if coins+burned != 100 || swords != 1 {
		d.t.Fatalf("there are %d coins, %d that were burned, and %d swords", coins, burned, swords)
	}
}

func TestEachKindOfGoodsHasALineWhileInFlight(t *testing.T) {
	d := newDB(t)
	d.want("SET {a}c 9", "+OK", "HSET {a}h gem 3 sword level-1", ":2", "SADD {a}s pet", ":1",
		"TRANSFER {a} gift NOWAIT 4 GIVE {a}c {b}c 7 5 HGIVE {a}h {b}h gem 2 5 HMOVE {a}h {b}h sword level-1 4 SGIVE {a}s {b}s pet", "+PENDING")
	var got strings.Builder
	err := Unsettled{Parcel: d.pending()[0]}.InFlight(func(_ []byte, line [][]byte) {
		for _, word := range line {
			got.WriteString(string(word) + " ")
		}
	})
	const want = "PENDING {a} gift TAKEN TRANSFER 4 GIVE {a}c {b}c 7 5 HGIVE {a}h {b}h gem 2 5 HMOVE {a}h {b}h sword level-1 4 SGIVE {a}s {b}s pet " +
		"PENDING {a}c gift TAKEN INCRBY 7 PENDING {a}h gift TAKEN HINCRBY gem 2 " +
		"PENDING {a}h gift TAKEN HSET sword level-1 PENDING {a}s gift TAKEN SADD pet "
	if got.String() != want || err != nil {
		t.Errorf("got %s, and %v", &got, err)
	}
}
