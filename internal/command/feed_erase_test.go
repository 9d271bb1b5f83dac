package command

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnErasureShowsOnlyItsOwnRequestInTheFeed(t *testing.T) {
	d := newDB(t)
	if reply := d.do(strings.Fields("TRANSFER {a} gift 4 GIVE {a}coins {b}coins 30")...); !reply.failed() {
		t.Fatalf("the gift got %v", reply)
	}
	d.do(strings.Fields("TXN {a} forget 2 TAGERASE {a}")...)
	if shown := fmt.Sprint(FeedEntryOf(d.effects).Requests); shown != "[{forget {a} OK}]" {
		t.Errorf("the feed shows %s", shown)
	}
}

func TestEachRequestInTheFeedNamesItsTag(t *testing.T) {
	const timed = "00000000-03e8-7000-8000-00000000000"
	d := newDB(t)
	d.do("SET", "{a}coins", "5")
	for _, c := range []struct{ request, tag string }{
		{"TXN {a}x plain 3 SET {a}hat 1", "{a}"},
		{"TXN {a}x read 2 GET {a}hat", "{a}"},
		{"TXN {a}x " + timed + "1 3 SET {a}hat 2", "{a}"},
		{"TXN {a}x " + timed + "2 5 REQUIRE GE 9 GET {a}coins", "{a}"},
		{"TXN untagged " + timed + "3 2 GET untagged", "untagged"},
		{"TXN untagged " + timed + "4 3 SET untagged 1", "untagged"},
		{"TRANSFER {a} " + timed + "5 4 GIVE {a}coins {b}coins 30", "{a}"},
		{"TRANSFER {a} sent NOWAIT 4 GIVE {b}coins {a}coins 1", "{a}"},
	} {
		words := strings.Fields(c.request)
		d.do(words...)
		if shown := FeedEntryOf(d.effects).Requests; len(shown) != 1 || shown[0].ID != words[2] || shown[0].Tag != c.tag {
			t.Errorf("%s shows as %q", c.request, shown)
		}
	}
	d.do(strings.Fields("TXN {a}x " + timed + "6 3 INCRBY {a}coins 1")...)
	if strings.Contains(string(d.effects), string(tagNoteKey)) {
		t.Errorf("an ordinary purchase has a note: %q", d.effects)
	}
}
