package command

import (
	"fmt"
	"strings"
	"testing"
)

func (d *db) fillBoard(key string, players int) {
	for first := 0; first < players; first += 5000 {
		words := []string{"ZADD", key}
		for i := first; i < first+5000; i++ {
			words = append(words, fmt.Sprint(i*7919%1_000_000), fmt.Sprint("p:", i))
		}
		d.do(words...)
	}
}

//ci:long
func TestABoardOfAsManyMembersAsASetCanBeRenamed(t *testing.T) {
	d := newDB(t)
	d.fillBoard("{season:9}:top", 200_000)
	leaders := d.say("ZRANGE {season:9}:top -3 -1 WITHSCORES")
	d.want("RENAME {season:9}:top {season:9}:final", "+OK")
	d.want("TXN {season:9} id 3 COPY {season:9}:final {season:9}:copy", "*[:1]", "ZCARD {season:9}:copy", ":200000",
		"ZRANGE {season:9}:copy -3 -1 WITHSCORES", leaders, "EXISTS {season:9}:top", ":0")

	// A copy that is undone leaves no room behind, and two do not fit.
	undone := strings.Fields("TXN {season:9} undone 3 COPY {season:9}:final {season:9}:a 2 INCR {season:9}:final")
	grow := []string{"EVAL", "for i = 1, 9 do redis.call('SETRANGE', KEYS[1] .. i, 1000000, 'x') end", "1", "{season:9}:b"}
	for _, queued := range [][2][]string{
		{undone, grow},
		{{"COPY", "{season:9}:final", "{season:9}:a"}, {"COPY", "{season:9}:final", "{season:9}:b"}},
	} {
		if got := d.do(execOf(nil, queued[:]...)...); !strings.Contains(got.text, errWritesTooMuch.Error()) || d.effects != nil {
			t.Errorf("%v: got %.100s and %d bytes of effects", queued, got, len(d.effects))
		}
	}
}
