package node

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// scanReported is how long the node's reports tell of a scan. It outlasts a change of the leading manager.
const scanReported = 30 * time.Second

func (n *node) NoteScan() { n.scannedAt.Store(new(time.Now())) }

func (n *node) scanning() bool {
	at := n.scannedAt.Load()
	return at != nil && time.Since(*at) < scanReported
}

func (n *node) AwaitNewestMap(ctx context.Context) bool {
	version, err := n.session.NewestVersion(ctx)
	for err == nil && n.Map().Version < version {
		wait.Sleep(ctx, time.Millisecond)
		err = ctx.Err()
	}
	return err == nil
}

// Folder is where the server notes the chains that its scans must go on covering.
func (n *node) Folder() string { return n.Dir }

// inheritScans has the node's scans cover every chain for a while, unless this folder has served at this address before.
// A client's map has addresses, and may give this one the chains of whichever node had it. m is the node's first map.
func (n *node) inheritScans(m *view.Map) error {
	file := filepath.Join(n.Dir, "served-at")
	servedAt, err := os.ReadFile(file)
	arrived := err == nil && string(servedAt) != n.Info.Addr
	if err != nil { // A folder that has chains and no such file is from an earlier release.
		arrived = len(n.store.Chains()) == 0 && !isFounder(m, n.Info.Name)
	}
	if n.session.LostFolder() { // Once the folder is claimed, no manager would say so again.
		if err := n.server.StandInForAll(); err != nil {
			return err
		}
	} else if arrived && n.server.StandInForAll() != nil {
		return nil // A full disk must not stop the node, and its next start finds the same.
	}
	if string(servedAt) != n.Info.Addr {
		if err := durable.ReplaceFile(file, []byte(n.Info.Addr)); err != nil {
			n.Logger.Warn("cannot note the node's address in its folder", "error", err)
		}
	}
	return nil
}

// isFounder reports whether a node with an empty folder is one of a new cluster's, given its first map.
func isFounder(m *view.Map, name string) bool {
	for id, chain := range m.Chains {
		if id < m.Settings.ChainsAtInit() && chain.Number() == 0 || slices.Contains(chain.AppendNodes(nil), name) {
			return true
		}
	}
	return len(m.Chains) == 0
}
