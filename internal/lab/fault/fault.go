// Package fault breaks a process's links and its disk from the inside, so that
// a drill needs no root.
//
// A drill runs a Board. Each node and manager of picket-lab attaches an Injector
// to it, and wraps its network and its file system in that. The picket binary
// does not link this package.
package fault

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Faults is all that is wrong with one process. The zero value is health.
type Faults struct {
	// Links has the state of the connections that the process dials, by the
	// address dialled. Every connection is dialled by someone, and only that
	// side knows who is at the other end, so it acts for both directions.
	Links    map[string]Link `json:"links,omitempty"`
	Disk     Disk            `json:"disk"`
	Deafness Deafness        `json:"deafness"`
	// SyncsHeldUntil is a time before which no sync of a node returns, whatever its Disk.
	SyncsHeldUntil time.Time `json:"syncs_held_until,omitzero"`
	// ClockSkew is how wrong a node's time of day is.
	ClockSkew time.Duration `json:"clock_skew,omitempty"`
}

// Deafness has a node lose what some nodes say about some chains. Unlike a cut,
// it spares the other chains that share those links.
type Deafness struct {
	Nodes  []string              `json:"nodes,omitempty"`
	Chains map[view.ChainID]bool `json:"chains,omitempty"`
}

// Link is the two directions of a connection, as its dialler sees them.
type Link struct {
	Out Lane `json:"out"`
	In  Lane `json:"in"`
}

// Lane is one direction of a connection.
type Lane struct {
	// Cut holds everything back, the connection's opening and closing included,
	// and tells nobody. What was held arrives after the cut, as TCP would resend it.
	Cut bool `json:"cut,omitempty"`
	// Unnoticed puts off the timeouts of the dialler's reads, so that it does not hang up on a cut.
	// A node still hears that a manager has come to lead, and nothing else.
	Unnoticed bool          `json:"unnoticed,omitempty"`
	Delay     time.Duration `json:"delay,omitempty"`
	// Loss is the share of packets that are lost. TCP hides each loss, at the
	// price of a stall that holds up all that follows on the connection.
	Loss float64 `json:"loss,omitempty"`
}

// Disk is the state of a node's disk.
type Disk struct {
	SyncDelay time.Duration `json:"sync_delay,omitempty"`
	// Full fails every write with ENOSPC.
	Full bool `json:"full,omitempty"`
}
