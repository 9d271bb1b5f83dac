package importer

import (
	"context"
	"maps"
	"slices"

	"github.com/redis/rueidis"
)

// A replica gets each eviction as a DEL, so an heir cannot tell what its ancestor evicted. Only the ancestor can.

// ancestorsKeptAll reports whether the earlier masters that have been replaced have evicted nothing since they were seen.
func (src *source) ancestorsKeptAll(ctx context.Context, options rueidis.ClientOption, earlier lineage) bool {
	for _, then := range earlier {
		isThere := slices.ContainsFunc(src.lineage, func(now history) bool { return now.Process == then.Process })
		if !isThere && !src.ancestorKeptAll(ctx, options, then) {
			return false
		}
	}
	return true
}

// ancestorKeptAll seeks it among the replicas too, since its address may now lead to its heir. If it is gone, only its policy speaks for it.
func (src *source) ancestorKeptAll(ctx context.Context, options rueidis.ClientOption, then history) bool {
	patience := replicaPatience
	if then.Allowed {
		patience = catchUpPatience
	}
	for _, addr := range append([]string{then.Addr}, slices.Sorted(maps.Keys(src.replicas))...) {
		if info, err := askInfo(ctx, reaching(options, addr, src.nodes[addr]), addr, patience, "all"); err == nil && info["run_id"] == then.Process {
			return evictionsIn(info).noneSince(then.evictions)
		}
	}
	return !then.Allowed
}
