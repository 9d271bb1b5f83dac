package command

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var feedCluster = view.Settings{Cluster: "test", Chains: 2}

// entries is a kv.History.
type entries struct {
	all     []kv.Entry
	trimmed view.Seq
}

func (h *entries) add(in view.Number, effects kv.Batch) {
	last := h.Newest()
	h.all = append(h.all, kv.Entry{Position: view.Position{View: in, Seq: last.Seq + 1}, PrevView: last.View, Time: 1000, Effects: effects})
}

func (h *entries) at(seq view.Seq) view.Position {
	if seq == 0 {
		return view.Position{}
	}
	return h.all[seq-1].Position
}

func (h *entries) Newest() view.Position { return h.at(view.Seq(len(h.all))) }
func (h *entries) GiveUp(view.Seq)       {}

func (h *entries) Oldest() view.Position { return h.at(h.trimmed) }

func (h *entries) Entries(from view.Seq) []kv.Entry {
	if from <= h.trimmed {
		return nil
	}
	return h.all[from-1 : from]
}

func (h *entries) page(t fatal, request string) (reply, error) {
	feed, err := ParseFeed(toArgs(strings.Fields(request)...), feedCluster)
	if err != nil {
		return reply{}, err
	}
	page, err := feed.Page(h, nil)
	if err != nil {
		return reply{}, err
	}
	r, err := readReply(bufio.NewReader(bytes.NewReader(page)))
	if err != nil {
		t.Fatalf("%q: %v", page, err)
	}
	return r, nil
}

func TestFeedShowsRequestsAndChanges(t *testing.T) {
	d := newDB(t)
	d.now = 1000
	deliver := func() {
		parcel, _ := ParcelIn(d.state, LastSerial(d.state))
		d.append(nil, parcel.Delivery(0, 0))
	}
	for _, step := range []struct{ request, want string }{
		{"SET {t}w 500", `[] ["SET {t}w 500"]`},
		{"TXN {t} order-1 3 DECRBY {t}w 300 4 HINCRBY {t}h sword 1 4 SADD {t}s a b",
			`["order-1 OK"] ["SET {t}w 200" "HSET {t}h sword 1" "SADD {t}s a b"]`},
		{"TXN {t} 00000000-03e8-7000-8000-00000000000a 5 REQUIRE GE 300 GET {t}w",
			`["00000000-03e8-7000-8000-00000000000a REFUSED step 1: REQUIRE GE on GET does not hold: key \"{t}w\", found \"200\""] []`},
		{"SET {t}pass 1 PX 50", `[] ["SET {t}pass 1 KEEPTTL" "PEXPIREAT {t}pass 1050"]`},
		{"HPEXPIRE {t}h 50 FIELDS 1 sword", `[] ["HPEXPIREAT {t}h 1050 FIELDS 1 sword"]`},
		{"XADD {t}l * coins 1", `[] ["XADD {t}l 1000-0 coins 1"]`},
		{"XADD {t}l MAXLEN 1 * coins 2", `[] ["XADD {t}l 1000-1 coins 2" "XTRIM {t}l MAXLEN 1"]`},
		{"DEL {t}h {t}l {t}s {t}pass", `[] ["DEL {t}h" "DEL {t}l" "DEL {t}s" "DEL {t}pass"]`},
		{"TXN {t} forget 2 TAGERASE {t}", `["forget OK"] ["DEL {t}w" "TAGERASE {t}"]`},
		{"SET {t}w 5", `[] ["SET {t}w 5"]`},
		{"TRANSFER {t} gift NOWAIT 4 GIVE {t}w {u}w 2", `["gift PENDING"] ["SET {t}w 3"]`},
		{"", `["gift DELIVERED"] ["SET {u}w 2"]`},
	} {
		if step.request == "" {
			deliver()
		} else {
			d.do(strings.Fields(step.request)...)
		}
		var h entries
		h.add(1, d.effects)
		page, err := h.page(t, "0 OLDEST")
		if err != nil {
			t.Fatal(err)
		}
		entry := page.items[1].items[0]
		if got := fmt.Sprintf("%q %q", joined(entry.items[2]), joined(entry.items[3])); got != step.want {
			t.Errorf("%s:\n got %s\nwant %s", step.request, got, step.want)
		}
	}
}

func wordsIn(r reply) (words []string) {
	for _, item := range r.items {
		words = append(words, item.text)
	}
	return words
}

func joined(r reply) (lines []string) {
	for _, item := range r.items {
		lines = append(lines, strings.Join(wordsIn(item), " "))
	}
	return lines
}

func TestFeedCursors(t *testing.T) {
	d, h := newDB(t), new(entries)
	h.add(1, nil)
	for range 3 {
		d.do("INCR", "n")
		h.add(1, d.effects)
	}
	cursorOf := func(chain, position string) string {
		var at view.Position
		fmt.Sscanf(position, "%d.%d", &at.View, &at.Seq)
		f, _ := ParseFeed(toArgs(chain, "NEWEST"), feedCluster)
		return f.cursor(at)
	}
	expect := func(request, want string) {
		t.Helper()
		page, err := h.page(t, request)
		got, _, _ := strings.Cut(fmt.Sprint(err), " ")
		if err == nil {
			got = fmt.Sprintf("%d entries to %.3s, %s behind", len(page.items[1].items), page.items[0].text, page.items[2].text)
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", request, got, want)
		}
	}
	expect("0 OLDEST", "3 entries to 1-4, 0 behind")
	expect("0 oldest RAW", "4 entries to 1-4, 0 behind")
	expect("0 OLDEST COUNT 0", "0 entries to 0-0, 4 behind")
	expect("0 NEWEST", "0 entries to 1-4, 0 behind")
	expect("0 "+cursorOf("0", "1.2")+" COUNT 1", "1 entries to 1-3, 1 behind")
	expect("0 "+cursorOf("1", "1.2"), "BADCURSOR")
	expect("0 "+cursorOf("0", "2.2"), "BADCURSOR")
	expect("0 "+cursorOf("0", "2.4"), "BADCURSOR")
	expect("0 "+cursorOf("0", "1.5"), "BADCURSOR")
	expect("0 nonsense", "BADCURSOR")
	expect("2 OLDEST", "ERR")
	expect("0 OLDEST COUNT", "ERR")
	h.trimmed = 3
	expect("0 "+cursorOf("0", "1.2"), "FELLOFF")
	expect("0 "+cursorOf("0", "1.3"), "1 entries to 1-4, 0 behind")
	expect("0 OLDEST", "1 entries to 1-4, 0 behind")
}

// replay runs a change as docs/use/feed.md says to, where HSET leaves a field's deadline alone.
func (d *db) replay(change []string) {
	var restore [][]string
	for i := 2; change[0] == "HSET" && i < len(change); i += 2 {
		if at := d.do("HPEXPIRETIME", change[1], "FIELDS", "1", change[i]); !at.failed() && at.items[0].text[0] != '-' {
			restore = append(restore, []string{"HPEXPIREAT", change[1], at.items[0].text, "FIELDS", "1", change[i]})
		}
	}
	for _, words := range append([][]string{change}, restore...) {
		if r := d.do(words...); r.failed() {
			d.t.Fatalf("%q: %v", words, r)
		}
	}
}

// exported is all that a tag holds.
func (d *db) exported() []string { return joined(d.do("TAGEXPORT", "{t}")) }

// This fails for a new type, or a new kind of field, until changeList knows it.
func TestFeedAndExportRebuildTheData(t *testing.T) {
	writes := slices.DeleteFunc(slices.Clone(specs), func(s spec) bool { return !s.write || s.wholeTag })
	rapid.Check(t, func(t *rapid.T) {
		source, mirror := newDB(t), newDB(t)
		mirror.now = source.now
		for id := range 30 {
			var steps [][]string
			for range rapid.IntRange(1, 3).Draw(t, "steps") {
				steps = append(steps, drawCommand(t, rapid.SampledFrom(writes).Draw(t, "command")))
			}
			source.do(txnOf(strconv.Itoa(id), steps...)...)
			var h entries
			h.add(1, source.effects)
			page, _ := h.page(t, "0 OLDEST RAW")
			for _, change := range page.items[1].items[0].items[3].items {
				mirror.replay(wordsIn(change))
			}
			if got, want := mirror.exported(), source.exported(); !slices.Equal(got, want) {
				t.Fatalf("after %q the feed gave\n%q, want\n%q", steps, got, want)
			}
		}
		imported := newDB(t)
		imported.now = source.now
		for _, change := range source.do("TAGEXPORT", "{t}").items {
			imported.replay(wordsIn(change))
		}
		if got, want := imported.contents(), source.contents(); got != want {
			t.Fatalf("the export gave\n%s\nwant\n%s", got, want)
		}
	})
}

func (d *db) contents() string {
	text := d.shown()
	for _, key := range someKeys {
		text += fmt.Sprintln(d.do("TYPE", key), d.do("XRANGE", key, "-", "+"), d.do("ZRANGE", key, "0", "-1", "WITHSCORES"))
	}
	return text
}

func TestTheFeedKeepsAKeyAliveWhileItsMembersAreReplaced(t *testing.T) {
	for _, story := range [][]string{
		{"HSET {t}k trial 1", "TXN {t} id 4 HINCRBY {t}k rides 10 3 HDEL {t}k trial 4 HINCRBY {t}k rides 5"},
		{"SADD {t}k old", "TXN {t} id 3 SADD {t}k passing 3 SREM {t}k old 3 SADD {t}k new 3 SREM {t}k passing"},
		{"ZADD {t}k 1 old", "TXN {t} id 4 ZADD {t}k 2 new 3 ZREM {t}k old 4 ZADD {t}k 3 other 4 ZADD {t}k 4 new 3 ZREM {t}k other"},
		{"ZADD {t}k 1 old", "TXN {t} id 4 ZADD {t}k 2 new 3 ZREM {t}k old 4 ZINCRBY {t}k 1 new"},
		{"SADD {t}k old", "TXN {t} id 3 SREM {t}k old 4 HSET {t}k f v 3 EXPIRE {t}k 9 4 HSET {t}k g v 3 HDEL {t}k f"},
	} {
		source, mirror := newDB(t), newDB(t)
		mirror.now = source.now
		for _, line := range []string{story[0], "EXPIRE {t}k 100", story[1]} {
			source.say(line)
			var h entries
			h.add(1, source.effects)
			page, _ := h.page(t, "0 OLDEST RAW")
			for _, change := range page.items[1].items[0].items[3].items {
				mirror.replay(wordsIn(change))
			}
		}
		if got, want := mirror.exported(), source.exported(); !slices.Equal(got, want) {
			t.Errorf("after %s the feed gave %q, want %q", story[1], got, want)
		}
	}
}

func TestTheFeedShowsAStreamThatIsEmptyFromTheStart(t *testing.T) {
	source, mirror := newDB(t), newDB(t)
	mirror.now = source.now
	for _, line := range []string{
		"XADD {t}a MAXLEN 0 5-1 f v", "EXPIRE {t}a 100", "XADD {t}a MAXLEN 0 6-1 f v", "COPY {t}a {t}b", "RENAME {t}b {t}c", "XADD {t}c 7-1 f v",
		"COPY {t}a {t}c REPLACE", "SET {t}d text", "TXN {t} id 2 DEL {t}d 5 XADD {t}d 1-1 f v 4 XTRIM {t}d MAXLEN 0 2 DEL {t}d",
	} {
		source.say(line)
		var h entries
		h.add(1, source.effects)
		page, _ := h.page(t, "0 OLDEST RAW")
		for _, change := range page.items[1].items[0].items[3].items {
			mirror.replay(wordsIn(change))
		}
		if got, want := mirror.exported(), source.exported(); !slices.Equal(got, want) {
			t.Fatalf("after %s the feed gave %q, want %q", line, got, want)
		}
	}
}

func TestTheFeedShowsAnIDAsItWasSent(t *testing.T) {
	d, h := newDB(t), new(entries)
	const txn, transfer = "00000000-03E8-7ABC-8DEF-000000000001", "00000000-03e8-7Abc-8def-000000000002"
	d.say("TXN {t} " + txn + " 3 SET {t}w 5")
	h.add(1, d.effects)
	d.say("TRANSFER {t} " + transfer + " NOWAIT 4 GIVE {t}w {u}w 2")
	h.add(1, d.effects)
	parcel, _ := ParcelIn(d.state, LastSerial(d.state))
	settlement, _ := parcel.Settlement(d.append(nil, parcel.Delivery(0, 0)))
	h.add(1, d.effects)
	effects, _ := settlement.Execute(d.state, kv.Turn{}, RESP2, nil)
	h.add(1, effects)
	page, _ := h.page(t, "0 OLDEST")
	var got []string
	for _, entry := range page.items[1].items {
		got = append(got, joined(entry.items[2])...)
	}
	if want := []string{txn + " OK", transfer + " PENDING", transfer + " DELIVERED", transfer + " DONE"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
