package manager

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/plan"
)

func TestM11ViewsWaitOnlyIfSeveralFoldersWereReplaced(t *testing.T) {
	const own, copied, empty = control.OwnFiles, control.CopiedFiles, control.NewFiles
	for want, groups := range map[plan.Replaced][][]control.Files{
		plan.FewReplaced:     {{own}, {own, own}, {own, copied}, {empty, own, own}, {empty, empty, empty}},
		plan.SeveralReplaced: {{own, copied, copied}, {empty, own, empty}},
		plan.AllReplaced:     {{copied}, {copied, copied}, {empty, copied, empty}},
	} {
		for _, managers := range groups {
			if got := replacedAmong(managers); got != want {
				t.Errorf("managers on %q count as %d, and not %d", managers, got, want)
			}
		}
	}
}
