package importer

import (
	"context"
	"slices"
)

// holding is one look at a master of a cluster.
type holding struct {
	Addr       string `json:"addr"`
	Migrations int64  `json:"migrations"`
	IsEmpty    bool   `json:"empty"`
}

func migrationsIn(stats map[string]string) int64 {
	return integer(parseFields(stats["cmdstat_migrate"])["calls"])
}

// wasDrained reports whether a cluster's master needs no heir, since it has handed its keys to the others. It must say so
// itself: one that died, and whose slots were given away empty, has gone from CLUSTER SLOTS just the same.
func (o *origin) wasDrained(ctx context.Context, src *source, then history) bool {
	held, wasInCluster := o.last.Holdings[then.Process]
	if _, hasSlots := src.holdings[then.Process]; !wasInCluster || hasSlots || src.lineage.continues(lineage{then}) {
		return false
	}
	for _, now := range src.lineage { // A replica that lacked writes may have taken its place.
		if now.parent != "" && !slices.ContainsFunc(o.last.Lineage, now.continues) {
			return false
		}
	}
	info, err := askInfo(ctx, reaching(o.options, held.Addr, o.last.Nodes[held.Addr]), held.Addr, catchUpPatience, "all")
	return err == nil && info["run_id"] == then.Process && integer(info["evicted_keys"]) <= then.Evicted &&
		(held.IsEmpty || migrationsIn(info) > held.Migrations)
}
