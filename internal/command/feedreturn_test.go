package command

import (
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestTheFeedOfAChainThatMayReturnDoesNotEnd(t *testing.T) { // M5
	parse := func(from string) Feed {
		f, err := ParseFeed(toArgs("2", from, "MOVES"), view.Settings{Cluster: "test", Chains: 3, FirstChains: 2})
		if err != nil {
			t.Fatal(err)
		}
		f.Life = Life{IDs: 67, Retired: true, Gone: true, Unborn: true, MayReturn: true}
		return f
	}
	saved := parse("FIRST").cursor(view.Position{View: 3, Seq: 40})
	for from, next := range map[string]string{"FIRST": "FIRST", "OLDEST": "FIRST", "NEWEST": "FIRST", "END": "END", saved: saved} {
		if page, answered, err := parse(from).PageOfNoHistory(nil); !answered || err != nil || !strings.Contains(string(page), "\n"+next+"\r") {
			t.Errorf("from %s: %q, %v", from, page, err)
		}
	}
}
