package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// jumpFile exists while a jump of the clocks waits for the operator, so that restarting every node does not make it true (E1).
const jumpFile = "clock-jump.json"

// recallJump readies the clock to hear peers. It goes on without a file that it cannot read, since the node's peers have their own.
func (n *node) recallJump() (memo timeofday.Memo) {
	n.clock.Locate(n.Info.Name, n.Map)
	file, err := os.ReadFile(filepath.Join(n.Dir, jumpFile))
	if err == nil {
		err = errors.Join(durable.CheckSeal(file), json.Unmarshal(file, &memo))
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			n.Logger.Warn("cannot read the jump of the clocks that was in doubt", "error", err)
		}
		return timeofday.Memo{}
	}
	n.clock.Recall(memo)
	return memo
}

// keepJump keeps the file within a minute of the clock's memo. It may have to wait for the disk, which a tick must not.
func (n *node) keepJump(stored timeofday.Memo) {
	for wait.Sleep(n.ctx, wait.Round(time.Second)) {
		memo := n.clock.Read().Memo
		if (memo.Shown-stored.Shown).Abs() < time.Minute && (memo.Jump-stored.Jump).Abs() < time.Minute && memo.ByMinority == stored.ByMinority {
			continue
		}
		if err := storeJump(filepath.Join(n.Dir, jumpFile), memo); err != nil {
			n.Logger.Warn("cannot store the jump of the clocks that is in doubt", "error", err)
			continue
		}
		stored = memo
	}
}

func storeJump(path string, memo timeofday.Memo) error {
	if memo == (timeofday.Memo{}) {
		return errors.Join(os.RemoveAll(path), durable.SyncDir(filepath.Dir(path)))
	}
	encoded, _ := json.Marshal(memo) // It is two numbers.
	return durable.ReplaceFile(path, durable.Seal(encoded))
}
