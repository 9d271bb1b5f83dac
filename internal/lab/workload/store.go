package workload

import (
	"context"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Store is the system under test. Package wire has the one for Picket.
type Store interface {
	// String says how the store is reached, for the result.
	String() string
	// Chains counts the store's replication groups, and ChainOf finds a slot's.
	// Neither may change during a run.
	Chains() int
	ChainOf(view.Slot) int
	// Open returns a new set of connections.
	Open() Conn
	// Usage reports on each server process that answers.
	Usage(context.Context) []Usage
}

// Conn carries operations. One goroutine calls its methods, and only Close may block.
type Conn interface {
	// Send queues one attempt. The Conn ends it with the Op's Answer or Fail,
	// from any goroutine, and must not touch the Op afterwards.
	Send(*Op)
	// Flush starts what is queued on its way.
	Flush()
	// Close returns once every attempt has ended, failing those that it must.
	Close()
}

// Usage is what a server process has used since it started.
type Usage struct {
	Process    string // the same across restarts
	Manager    bool
	CPUSeconds float64
	RSSBytes   int64
}

// Reply is a store's final answer. Its slices are needed only during Answer.
type Reply struct {
	// Declined says that a condition failed and nothing was changed.
	Declined bool
	// Balance is the wallet that was read, or that a write left; -1 if there is none.
	Balance int64
	// Count is how many of an item were read, or a purchase left.
	Count int64
	// Entitled is the answer to ReadEntitlement. For a purchase, it says that the entitlement was new.
	Entitled bool
	Save     []byte
	// Holdings is a whole inventory, or all entitlements with a count of 1 each.
	Holdings []Holding
}

// Holding is an item or an entitlement, by its number in the player's catalogue.
type Holding struct {
	Number int
	Count  int64
}
