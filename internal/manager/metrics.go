package manager

import (
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/monitor"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

func (m *manager) measure(out monitor.Metrics) {
	leading := m.majority.leading()
	out.Flag("manager_ready", "Whether this manager's log has reached its floor.", m.ready() == nil)
	out.Flag("manager_leading", "Whether this manager leads a majority.", leading)
	out.Certificate(m.Network)
	up, all := m.noteReplicator.witnessesUp()
	out.Gauge("witnesses", "Nodes that are to hold this manager's note.", float64(all))
	out.Gauge("witnesses_up", "Witnesses that answer this manager.", float64(up))
	out.Gauge("map_version", "Version of the newest map that this manager knows.", float64(m.machine.state().Plan.Version))
	// Only the leader speaks for the cluster, so that nothing is counted three times.
	if leading {
		measureCluster(out, m.ownStatus(true))
	}
}

func measureCluster(out monitor.Metrics, s *control.Status) {
	out.Flag("manager_alarm", "Whether a node knows a view that the managers have forgotten, or holds entries that its chain lacks.", s.Alarm)
	var managersDown, nodesDown, quarantined, unwritable, copies, toCopy float64
	var views uint64
	for _, manager := range s.Managers {
		if !manager.Up {
			managersDown++
		}
	}
	for _, node := range s.Nodes {
		if missed(node) {
			nodesDown++
		}
		if node.Quarantine != nil {
			quarantined++
		}
	}
	chains := map[plan.Health]float64{plan.Whole: 0, plan.Restoring: 0, plan.Starting: 0, plan.Unheard: 0, plan.Short: 0, plan.Changing: 0, plan.Down: 0, plan.Halted: 0}
	fewest := s.Settings.Replicas
	for _, chain := range s.Chains {
		chains[plan.Health(chain.Health)]++
		views += uint64(chain.View)
		fewest = min(fewest, len(chain.Members))
		if !chain.Writable {
			unwritable++
		}
		for _, c := range chain.Copies {
			copies, toCopy = copies+1, toCopy+float64(max(c.Total-c.Done, 0))
		}
	}
	out.Gauge("managers_down", "Managers that do not answer the leader.", managersDown)
	out.Gauge("nodes", "Nodes that have ever reported.", float64(len(s.Nodes)))
	out.Gauge("nodes_down", "Nodes that do not report, and are neither drained nor declared lost.", nodesDown)
	out.Gauge("nodes_quarantined", "Nodes that run, but are kept out of the chains until they are steady.", quarantined)
	for health, count := range chains {
		out.Gauge("chains", "Chains, by health.", count, "health", string(health))
	}
	out.Gauge("chains_unwritable", "Chains that take no writes.", unwritable)
	out.Gauge("chains_blind", "Chains that refuse new transfers from some slots, after a partial restore.", float64(s.Traffic.BlindChains))
	out.Gauge("chain_replicas", "Members that a chain should have.", float64(s.Settings.Replicas))
	out.Gauge("chain_fewest_members", "Members of the shortest chain.", float64(fewest))
	out.Counter("views_total", "Sum of the chains' view numbers.", views)
	out.Gauge("copies", "Snapshots that are being copied.", copies)
	out.Gauge("copy_remaining_bytes", "Estimate of what those copies have left.", toCopy)
}
