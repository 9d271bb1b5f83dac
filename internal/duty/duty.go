// Package duty is the work that a chain's head does by itself: see chain.Duty.
// It does no I/O and reads no clock.
package duty

import (
	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/view"
)

// All returns a new head's duties. All the heads of a node share the pacer.
func All(settings func() view.Settings, pacer *Pacer) []chain.Duty {
	return []chain.Duty{&horizon{settings: settings}, newExpiry(pacer)}
}
