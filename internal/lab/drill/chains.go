package drill

import (
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// chains is some chains and their members, head first.
type chains map[view.ChainID][]string

func chainsWhere(status *control.Status, wanted func(control.ChainStatus) bool) chains {
	found := chains{}
	for _, c := range status.Chains {
		if wanted(c) {
			found[c.ID] = c.Members
		}
	}
	return found
}

func everyChain(status *control.Status) chains {
	return chainsWhere(status, func(control.ChainStatus) bool { return true })
}

// owedBy reports whether the op went to a node that one of these chains has for such ops.
func (r *run) owedBy(chains chains, op *history.Op) bool {
	members := chains[op.Chain]
	if op.Kind != history.Read {
		members = members[:min(1, len(members))]
	}
	return slices.ContainsFunc(members, func(name string) bool { return r.cluster.Process(name).Addr == op.Node })
}

func (r *run) keyOn(chain view.ChainID) string {
	for n := 0; ; n++ {
		if key := fmt.Sprint("late:", n); r.cluster.ChainOf(key) == chain {
			return key
		}
	}
}
