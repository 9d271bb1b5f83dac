package view

import (
	"time"

	"github.com/tallow-arcade/picket/internal/format"
)

// Settings are fixed when a cluster is created. The lease's safety rests on
// every process using the same ones, so only the manager hands them out.
type Settings struct {
	Cluster  string    `json:"cluster"` // a random ID, so that no process joins the wrong cluster
	Created  time.Time `json:"created"`
	Chains   int       `json:"chains"`
	Replicas int       `json:"replicas"`
	// MinReplicas is the fewest proven members that may carry a chain on (V2, L2, C3).
	MinReplicas int `json:"min_replicas"`
	// ShortChainWrites lifts W5: a chain that lacks a member takes writes
	// without asking whether the manager has a majority.
	ShortChainWrites bool          `json:"short_chain_writes"`
	Lease            time.Duration `json:"lease"`
	RequestRetention time.Duration `json:"request_retention"`
	// NodeWait is the longest that a chain keeps a place for a node that is away (C6).
	NodeWait time.Duration `json:"node_wait"`
	// Format is the level that processes write. RequiredFormat is the one that they
	// must know, and mark their folders with. It is higher only during an upgrade (U2).
	Format         format.Level `json:"format"`
	RequiredFormat format.Level `json:"required_format"`
}

// DefaultSettings returns everything but the cluster's identity and time of creation.
func DefaultSettings() Settings {
	return Settings{Chains: 400, Replicas: 5, MinReplicas: 1, Lease: time.Second, RequestRetention: 24 * time.Hour, NodeWait: 5 * time.Minute}
}
