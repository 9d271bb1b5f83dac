package command

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/acl"
	"github.com/tallow-arcade/picket/internal/format"
	"github.com/tallow-arcade/picket/internal/kv"
)

func TestTheFeedShowsEvidenceOnlyToAUserWhoMayReadIt(t *testing.T) {
	const lookAlike = `REFUSED step 1: a value: key "k", found "v"`
	pageAt := func(level kv.Turn) string {
		state, feed := kv.NewMemory(), Feed{moves: true, users: true}
		page := feed.appendHeader(nil, "cursor", 2)
		for _, words := range [][]string{{"HSET", "{b}", "f", lookAlike}, txnOf("id", []string{"REQUIRE", "EQ", "x", "HGET", "{b}", "f"})} {
			var r Request
			words[1] = "{b}"
			if err := r.Parse(toArgs(words...)); err != nil {
				t.Fatal(err)
			}
			effects, _ := r.Execute(state, level, RESP2, nil)
			state.Apply(effects)
			page, _ = feed.appendEntry(page, kv.Entry{Effects: effects})
		}
		return string(feed.appendFooter(page, 0, handOver{}))
	}
	with, without := pageAt(kv.Turn{Format: format.Nine}), pageAt(kv.Turn{Format: format.Nine - 1}) // Format 8 keeps no evidence.
	for rules, want := range map[string]string{"~* +@read": with, "~* +picket|feed": without, "~* +@read -hget": without} {
		user, _ := acl.Limited("u", rules)
		if got := string(PageFor(user, []byte(with))); got != want || with == without {
			t.Errorf("%s got %q, want %q", rules, got, want)
		}
	}
}
