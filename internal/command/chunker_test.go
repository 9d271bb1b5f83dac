package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// expectRebuilt replays the feed of a restore's entries, at the time that the source has reached.
func expectRebuilt(t *testing.T, source *db, restore *entries) {
	t.Helper()
	mirror := newDB(t)
	mirror.now = source.now
	page, _ := restore.page(t, "0 OLDEST")
	for _, entry := range page.items[1].items {
		for _, change := range entry.items[3].items {
			mirror.replay(wordsIn(change))
		}
	}
	if got, want := mirror.exported(), source.exported(); !slices.Equal(got, want) {
		t.Errorf("the feed gave\n%q, want\n%q", got, want)
	}
}

func TestJoinedEntriesShowNoDeadlineThatHasEnded(t *testing.T) {
	d := newDB(t)
	var joined kv.Batch
	for _, request := range []string{
		"SET {t}crown rented PX 50", "HSET {t}h kart rented other 1", "HPEXPIRE {t}h 50 FIELDS 1 kart", "SET {t}pass 1 PX 50", "PEXPIRE {t}pass 5000",
		"DEL {t}crown", "SET {t}crown owned", "HDEL {t}h kart", "HSET {t}h kart owned",
	} {
		d.do(strings.Fields(request)...)
		joined = append(joined, d.effects...)
	}
	d.now += 100
	var restore entries
	restore.add(1, joined)
	expectRebuilt(t, d, &restore)
}

func TestAKeyInSeveralChunksKeepsItsDeadlines(t *testing.T) {
	d := newDB(t)
	for i := range 20 {
		d.do("HSET", "{t}rentals", fmt.Sprint(i), "1")
		d.do("HEXPIRE", "{t}rentals", "1000", "FIELDS", "1", fmt.Sprint(i))
		d.do("SADD", "{t}friends", fmt.Sprint(i))
	}
	d.do("EXPIRE", "{t}friends", "1000")
	var restore entries
	chunker := RowChunker{Size: 50, Full: func(chunk kv.Batch) error {
		restore.add(1, slices.Clone(chunk))
		return nil
	}}
	chunker.Add(d.state.Dump())
	rest, _ := chunker.Rest()
	restore.add(1, rest)
	expectRebuilt(t, d, &restore)
}
