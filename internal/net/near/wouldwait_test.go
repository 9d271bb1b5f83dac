package near

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

func TestOnlyANodeThatHasLeftTheChainPromptsARefresh(t *testing.T) {
	for _, c := range []struct {
		reply              string
		wouldWait, refresh bool
	}{
		{"WOULDWAIT send this read on another connection", true, false},
		{"WOULDWAIT send this read on another connection " + NotAMember, true, true},
		{"REFUSED " + NotAMember, false, false},
	} {
		r := &Router[*Health]{stale: wait.NewSignal()}
		if wouldWait, refresh := r.WouldWait(c.reply), len(r.stale) > 0; wouldWait != c.wouldWait || refresh != c.refresh {
			t.Errorf("%q: would wait %v, refresh %v", c.reply, wouldWait, refresh)
		}
	}
}
