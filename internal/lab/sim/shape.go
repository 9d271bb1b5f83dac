package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// shape is the kind of cluster that a seed draws. Seeds differ widely, since a
// bug that needs a slow network hides in every run that has a fast one.
type shape struct {
	settings        view.Settings
	firstSizes      view.Sizes // The settings have the present ones.
	nodes, machines int
	latency         time.Duration // the mean of one hop
	syncTime        time.Duration
	copyTime        time.Duration
	thinkTime       time.Duration // between one client's writes
	keptEntries     view.Seq      // how much of the applied log a disk keeps
	// standstill starts at any question, since reads are few here. A long one gives the clocks time to drift.
	standstill chain.Standstill
	// lopsided starts all chains on the same head, so that the planner moves heads.
	lopsided bool
	// forgetful gives the managers disks of their own.
	forgetful bool
}

func (s shape) String() string {
	return fmt.Sprintf("%d nodes, %d chains, min-replicas %d, short-chain-writes %t, lease %v, retention %v; a hop takes %v, a sync %v, a copy %v; %d entries are kept; a standstill lasts %v",
		s.nodes, s.settings.Chains, s.settings.MinReplicas, s.settings.ShortChainWrites, s.settings.Lease, s.settings.RequestRetention,
		s.latency, s.syncTime, s.copyTime, s.keptEntries, s.standstill.Period)
}

// claimedCopyTime is what the nodes say that a copy would take. Where copies are slowest and chains most,
// they claim large replicas, whose places are kept for longer than the faults last (C6).
func (s shape) claimedCopyTime() time.Duration {
	if s.copyTime == 600*ms && s.settings.Chains == 3 {
		return 5 * s.settings.Lease
	}
	return 0
}

func (w *world) drawShape(o Options) shape {
	s := shape{
		settings:    view.DefaultSettings(),
		nodes:       cmp.Or(o.Nodes, oneOf(w, 5, 5, 6, 6, 7, 8, 10)),
		latency:     oneOf(w, ms/5, ms, 4*ms, 12*ms),
		syncTime:    oneOf(w, ms/5, 2*ms, 10*ms),
		copyTime:    oneOf(w, 10*ms, 100*ms, 600*ms),
		thinkTime:   oneOf(w, 60*ms, 150*ms, 300*ms),
		keptEntries: oneOf[view.Seq](w, 6, 30, 1<<20),
		lopsided:    w.chance(0.3) && o.Chains == 0,
	}
	s.machines = cmp.Or(o.Machines, s.nodes)
	s.settings.Created, s.settings.Format = epoch, format.Known.Newest
	s.settings.Chains = cmp.Or(o.Chains, oneOf(w, 2, 2, 2, 3))
	s.settings.Replicas = cmp.Or(o.Replicas, s.settings.Replicas)
	s.settings.MinReplicas = min(oneOf(w, 1, 1, 2), s.settings.Replicas)
	s.firstSizes = s.settings.Sizes()
	s.settings.ShortChainWrites = w.chance(0.3)
	s.settings.Lease = oneOf(w, 400*ms, 400*ms, time.Second)
	s.settings.RequestRetention = oneOf(w, 2*time.Second, 24*time.Hour)
	s.standstill.Period = oneOf(w, 0, 10*ms, 10*ms, 60*ms)
	return s
}
