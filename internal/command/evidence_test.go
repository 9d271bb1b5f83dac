package command

import (
	"bytes"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestTheFeedShowsEvidenceOnlyToAUserWhoMayReadIt(t *testing.T) {
	const lookAlike = `REFUSED step 1: a value: key "k", found "v"`
	state, feed := kv.NewMemory(), Feed{moves: true, users: true}
	page := feed.appendHeader(nil, "cursor", 2)
	for _, words := range [][]string{{"HSET", "{b}", "f", lookAlike}, txnOf("id", []string{"REQUIRE", "EQ", "x", "HGET", "{b}", "f"})} {
		var r Request
		words[1] = "{b}"
		if err := r.Parse(toArgs(words...)); err != nil {
			t.Fatal(err)
		}
		effects, _ := r.Execute(state, kv.Turn{}, RESP2, nil)
		state.Apply(effects)
		page, _ = feed.appendEntry(page, kv.Entry{Effects: effects})
	}
	with := string(feed.appendFooter(page, 0, handOver{}))
	const reason = "REFUSED step 1: REQUIRE EQ on HGET does not hold"
	without := strings.Replace(with, string(AppendBulk(nil, reason+`: key "{b}", found `+strconv.Quote(lookAlike))), string(AppendBulk(nil, reason)), 1)
	for rules, want := range map[string]string{"~* +@read": with, "~* +picket|feed": without, "~* +@read -hget": without} {
		user, _ := acl.Limited("u", rules)
		if got := string(PageFor(user, []byte(with), false)); got != want || with == without {
			t.Errorf("%s got %q, want %q", rules, got, want)
		}
	}
}

func TestTheRawFeedShowsReceiptsOnlyToAUserWhoMayReadThem(t *testing.T) {
	const secret = "ada@example.test"
	for _, steps := range [][][]string{{{"REQUIRE", "EQ", "x", "HGET", "{b}", "f"}}, {{"HGET", "{b}", "f"}, {"SET", "{b}:new", "news"}}} {
		txn := txnOf("id", steps...)
		txn[1] = "{b}"
		state, feed := kv.NewMemory(), Feed{raw: true}
		effectsOf(t, state, "HSET", "{b}", "f", secret)
		page, _ := feed.appendEntry(feed.appendHeader(nil, "cursor", 1), kv.Entry{Effects: effectsOf(t, state, txn...)})
		page = feed.appendFooter(page, 0, handOver{})
		for rules, want := range map[string]bool{"~* +@read": true, "~* +picket|feed": false} {
			user, _ := acl.Limited("u", rules)
			got := PageFor(user, page, true)
			if bytes.Contains(got, []byte(secret)) != want || bytes.Count(got, []byte("news")) != bytes.Count(page, []byte("news")) {
				t.Errorf("%s got %q", rules, got)
			}
		}
	}
}

// effectsOf applies a write to the state.
func effectsOf(t *testing.T, state *kv.Memory, words ...string) kv.Batch {
	t.Helper()
	var r Request
	if err := r.Parse(toArgs(words...)); err != nil {
		t.Fatal(err)
	}
	effects, _ := r.Execute(state, kv.Turn{Format: format.Known.Newest}, RESP2, nil)
	state.Apply(effects)
	return effects
}
