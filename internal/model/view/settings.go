package view

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
)

// Settings come from the manager alone. They may change, and processes hear of that at different times.
type Settings struct {
	Cluster string    `json:"cluster"` // a random ID, so that no process joins the wrong cluster
	Created time.Time `json:"created"`
	// Chains is how many chains are to have slots. The managers split and merge until that many do.
	Chains int `json:"chains"`
	// FirstChains is the number that the cluster was created with. It is zero until Chains is changed.
	FirstChains int `json:"first_chains,omitempty"`
	Replicas    int `json:"replicas"`
	// MinReplicas is the fewest proven members that may carry a chain on (V2, L2, C3).
	MinReplicas int `json:"min_replicas"`
	// FirstSizes are the Replicas and MinReplicas that the cluster was created with. They are zero until either is changed (L8).
	FirstSizes Sizes `json:"first_sizes,omitzero"`
	// ShortChainWrites lifts W5: a chain that lacks a member takes writes
	// without asking whether the manager has a majority.
	ShortChainWrites bool          `json:"short_chain_writes"`
	Lease            time.Duration `json:"lease"`
	RequestRetention time.Duration `json:"request_retention"`
	// NodeWait is the longest that a chain keeps a place for a node that is away (C6).
	NodeWait time.Duration `json:"node_wait"`
	// RestartFromMost lets a chain that has stopped as a whole restart from most of its disks, and not only from all (C8).
	RestartFromMost bool `json:"restart_from_most,omitempty"`
	// HomeRegion is where the heads go. If it is empty they are spread over all nodes.
	HomeRegion string `json:"home_region,omitempty"`
	// Distance is no choice of the operator's: the managers keep it as the nodes measure it. See Timing.
	Distance Distance `json:"distance,omitzero"`
	// FormerLease is the longest that Lease has been before (L7).
	FormerLease time.Duration `json:"former_lease,omitempty"`
	// Format is the level that processes write. RequiredFormat is the one that they
	// must know, and mark their folders with. It is higher only during an upgrade (U2).
	Format         format.Level `json:"format"`
	RequiredFormat format.Level `json:"required_format"`
}

// DefaultSettings returns everything but the cluster's identity and time of creation.
func DefaultSettings() Settings {
	return Settings{Chains: 400, Replicas: 5, MinReplicas: 1, Lease: time.Second, RequestRetention: 24 * time.Hour, NodeWait: 5 * time.Minute}
}

// ChainsAtInit returns the number of chains that the cluster was created with.
func (s Settings) ChainsAtInit() int { return cmp.Or(s.FirstChains, s.Chains) }

// LongestLease bounds every promise that has been given so far (L7).
func (s Settings) LongestLease() time.Duration { return max(s.Lease, s.FormerLease) }

// Flags returns what the operator has chosen, as the flags of `picket init`.
func (s Settings) Flags() string {
	shortChainWrites := "majority"
	if s.ShortChainWrites {
		shortChainWrites = "always"
	}
	restartFrom := "all"
	if s.RestartFromMost {
		restartFrom = "most"
	}
	return fmt.Sprintf("--chains %d --replicas %d --min-replicas %d --short-chain-writes %s --lease %v --request-retention %v --node-wait %v --restart-from %s",
		s.Chains, s.Replicas, s.MinReplicas, shortChainWrites, s.Lease, s.RequestRetention, s.NodeWait, restartFrom)
}
