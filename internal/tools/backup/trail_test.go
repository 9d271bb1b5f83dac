package backup

import (
	"bytes"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestATrailTakesNoEntryTwice(t *testing.T) {
	for at, want := range map[view.Position]string{
		{View: 1, Seq: 1}: "2356", {View: 1, Seq: 2}: "356", {View: 1, Seq: 3}: "56", {View: 2, Seq: 4}: "56", {View: 2, Seq: 5}: "6", {View: 2, Seq: 6}: "",
	} {
		next := span{From: view.Position{View: 1, Seq: 1}, To: view.Position{View: 2, Seq: 6}, // Entry 4 is a marker.
			Entries: []kv.Batch{{'2'}, {'3'}, {'5'}, {'6'}}}
		follows := (&trail{at: at}).follow(&next)
		var got bytes.Buffer
		for _, effects := range next.Entries {
			got.Write(effects)
		}
		if !follows || got.String() != want {
			t.Errorf("after %v come the entries %q, not %q", at, got.String(), want)
		}
	}
}
