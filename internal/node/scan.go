package node

import (
	"context"
	"time"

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
