package node

import (
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// lossWatch belongs to the goroutine that takes the node's reports.
type lossWatch struct {
	meter  peer.LossMeter
	period chain.Time // which lease the last sample fell in
	lossy  []string
}

// lossyLinks returns the nodes to which packets are being lost (M6). It asks the kernel once a lease.
func (n *node) lossyLinks(at chain.Time) []string {
	w := &n.loss
	if period := at / n.Map().Settings.Lease; period != w.period {
		w.period, w.lossy = period, w.meter.Sample(n.cluster.Load().mesh)
	}
	return w.lossy
}
