package node

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/origin"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// home is where a node's folder was last used. A folder that turns up as other files, or under another system, may be a copy.
// Its original may then still be in use (I9), or have later writes (C5).
type home struct {
	File     string   `json:"file"`   // see origin.Of
	System   string   `json:"system"` // a hash of /etc/machine-id
	Managers []string `json:"managers"`
	Restored bool     `json:"restored,omitempty"` // see view.NodeReport
}

// isRestoredFrom is false under other managers altogether: that is a copy of the whole cluster, which goes its own way (I5).
func (h home) isRestoredFrom(last home) bool {
	sameCluster := slices.ContainsFunc(h.Managers, func(addr string) bool { return slices.Contains(last.Managers, addr) })
	return sameCluster && (last.Restored || h.File != last.File || h.System != last.System)
}

// findHome compares the folder with the last process's, and stores the outcome. A full disk must not stop the node,
// so the record may still be owed.
func (n *node) findHome() (h home, owed bool) {
	file, err := origin.Of(n.Dir)
	if err != nil {
		n.Logger.Warn("cannot tell whether this folder is a copy", "error", err)
		return home{}, false
	}
	system, _ := os.ReadFile("/etc/machine-id") // Most containers have none.
	h = home{File: file, System: fmt.Sprintf("%x", sha256.Sum256(system)), Managers: n.Managers}
	last, err := origin.Recall[home](n.Dir)
	if err != nil {
		n.Logger.Warn("cannot read where this folder was last used, so it counts as a copy", "error", err)
	}
	// A used folder with no record is from before such records were kept, and nothing tells it from a copy.
	h.Restored = err != nil || last == nil && !n.beganEmpty || last != nil && h.isRestoredFrom(*last)
	return h, n.keepHome(h)
}

func (n *node) keepHome(h home) (owed bool) {
	err := origin.Keep(n.Dir, h)
	if err != nil {
		n.Logger.Warn("cannot store where this folder is in use; still trying", "error", err)
	}
	n.restored.Store(h.Restored)
	return err != nil
}

// mayBeOld reports whether a replica has a log that has been in no open view since the node started.
func mayBeOld(r view.Report) bool { return r.Opened == 0 && (r.Log == nil || r.Log.Seq > 0) }

// settleHome makes a restored folder the node's true one, once each of its logs has been in an open view or been dropped.
// It returns once that is stored.
func (n *node) settleHome(h home, owed bool) {
	for (h.Restored || owed) && wait.Sleep(n.ctx, time.Second) {
		if h.Restored && n.logsCurrent.Load() {
			h.Restored = false
			owed = n.keepHome(h)
		} else if owed {
			owed = origin.Keep(n.Dir, h) != nil
		}
	}
}
