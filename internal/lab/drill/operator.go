package drill

import (
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// declareLost is `picket node lost`. A chain needs that word if most witnesses have gone with its members (M11),
// or if it has stopped and one of its nodes is back without its disk (C3). It returns when the managers took it.
func (r *run) declareLost(gone ...*cluster.Process) history.Time {
	r.poll("the managers to take the operator's word", 50*time.Millisecond, func() error {
		return r.cluster.Admin().Lost(r.ctx, group(gone).names()...)
	})
	r.event(cure, "declare %v lost", group(gone))
	return history.Now()
}

// writeOffWiped waits until every chain takes writes. It declares the disks of these nodes lost, if a chain waits for them.
func (r *run) writeOffWiped(wiped ...*cluster.Process) {
	r.await("every chain to take writes", func(s *control.Status) bool {
		for _, p := range wiped {
			r.writeOffIfAwaited(s, p)
		}
		return s.Writable()
	})
}

func (r *run) writeOffIfAwaited(s *control.Status, wiped *cluster.Process) {
	awaits := func(c control.ChainStatus) bool {
		return strings.Contains(c.Problem, "empty folders") && slices.Contains(c.WaitingFor, wiped.Name)
	}
	if slices.ContainsFunc(s.Chains, awaits) && r.cluster.Admin().Lost(r.ctx, wiped.Name) == nil {
		r.event(cure, "declare the disk of %s lost", wiped.Name)
	}
}
