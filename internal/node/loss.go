package node

import (
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// lossWatch belongs to the goroutine that takes the node's reports.
type lossWatch struct {
	meter           peer.LossMeter
	period          chain.Time // which lease the last sample fell in
	lossy, dropping []string
}

// reportLosses names the nodes to which packets are being lost (M6). It asks the kernel once a lease.
func (n *node) reportLosses(report *view.NodeReport, at chain.Time) {
	w := &n.loss
	if period := at / n.Map().Settings.Lease; period != w.period {
		w.period, w.lossy = period, w.meter.Sample(n.cluster.Load().mesh)
		w.dropping = w.meter.Dropping()
	}
	report.Lossy, report.Dropping = w.lossy, w.dropping
}
