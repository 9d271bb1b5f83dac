// Package duty is the work that a chain's head does by itself: see chain.Duty.
// It does no I/O and reads no clock.
package duty

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// All returns a new head's duties. All the heads of a node share the pacer.
func All(settings func() view.Settings, pacer *Pacer, fetch Fetch) []chain.Duty {
	return []chain.Duty{&running{Duty: &horizon{settings: settings}}, newExpiry(pacer, fetch)}
}

// Fetch calls dryRun with the applied state, outside the replica, and then gives the replica a tick. That brings into
// memory what a duty is about to read. Under the replica's lock, a wait for the disk would hold up the whole chain.
type Fetch func(dryRun func(kv.Reader))

// InMemory is the Fetch for a state that is all in memory.
func InMemory(dryRun func(kv.Reader)) { dryRun(kv.NewMemory()) }
