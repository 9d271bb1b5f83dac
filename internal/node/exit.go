package node

import (
	"maps"
	"net"
	"reflect"
	"slices"

	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// reviseWill keeps the watcher's list of whom to tell of this process's exit (L13). It follows each report,
// and so each change of view.
func (n *node) reviseWill() {
	c := n.cluster.Load()
	if n.OnWill == nil || c == nil {
		return
	}
	mates := map[string]bool{}
	for r := range n.replicas() {
		if v := c.chains.view(r.id); v != nil {
			for _, m := range v.Members {
				mates[m.Node] = true
			}
		}
	}
	delete(mates, n.Info.Name)
	will := c.mesh.Will(n.pairs.Process(), slices.Sorted(maps.Keys(mates)))
	if len(mates) > 0 && !reflect.DeepEqual(will, n.will) {
		n.will = will
		n.OnWill(will)
	}
}

// serveExit takes the word of another node's watcher.
func (n *node) serveExit(from string, conn net.Conn) error {
	process, err := peer.ReadExit(conn)
	if err != nil {
		return err
	}
	for r := range n.replicas() {
		r.step(func(logic *chain.Replica) { logic.Exited(now(), from, process) })
	}
	n.flush()
	n.Logger.Warn("a node's process has exited; its chains need not wait for its lease", "peer", from)
	return nil
}
