package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// lastTimeFile has a time that the node has trusted, so that a start of all nodes does not make wrong clocks true (E1).
// The log cannot serve for that: in a doubt, its entries have the latest that the time can be.
const lastTimeFile = "last-time.json"

type lastTime struct {
	Trusted time.Time `json:"trusted"`
}

// recallTime readies the clock to hear peers, and returns the stored time, counted from 1970.
// It goes on without a file that it cannot read, since the node's peers have their own.
func (n *node) recallTime() (stored time.Duration) {
	n.clock.Locate(n.Info.Name, n.Map)
	var last lastTime
	file, err := os.ReadFile(filepath.Join(n.Dir, lastTimeFile))
	if err == nil {
		err = errors.Join(durable.CheckSeal(file), json.Unmarshal(file, &last))
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			n.Logger.Warn("cannot read the last time that the node trusted", "error", err)
		}
		return 0
	}
	stored = time.Duration(last.Trusted.UnixNano())
	n.clock.Recall(stored, now())
	return stored
}

// keepTime keeps the file within a minute of the trusted time. It may have to wait for the disk, which a tick must not.
func (n *node) keepTime(stored time.Duration) {
	failing := false
	for wait.Sleep(n.ctx, wait.Round(time.Second)) {
		last := n.clock.Read().Last(now())
		if last == 0 || last >= stored && last < stored+time.Minute {
			continue
		}
		encoded, _ := json.Marshal(lastTime{time.Unix(0, int64(last)).UTC()}) // It is one date.
		err := durable.ReplaceFile(filepath.Join(n.Dir, lastTimeFile), durable.Seal(encoded))
		if err == nil {
			stored = last
		} else if !failing {
			n.Logger.Warn("cannot store the time that the node trusts", "error", err)
		}
		failing = err != nil
	}
}
