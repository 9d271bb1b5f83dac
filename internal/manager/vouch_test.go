package manager

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/origin"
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

func TestM11AFolderThatIsTouchedInUseIsNoCopy(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.init()
	dir := c.options(c.leader()).Dir
	awaitOwnFiles := func(touched bool) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			stamp, err := stampFolder(dir, origin.Again)
			c.check(err)
			last, err := origin.Recall[folderRecord](dir)
			c.check(err)
			if last != nil && last.Touched == touched && filesOf(last, stamp) == control.OwnFiles {
				return
			} else if time.Since(began) > time.Minute {
				t.Fatalf("the folder is %v, and its record %v", stamp, last)
			}
		}
	}
	awaitOwnFiles(false)
	c.check(os.Link(filepath.Join(dir, "anchor"), filepath.Join(dir, "link")))
	awaitOwnFiles(true)
}
