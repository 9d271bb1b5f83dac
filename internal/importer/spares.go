package importer

import (
	"context"
	"slices"
	"strings"
)

// A master that was once a replica does not tell when it was promoted. If that was since the last look, it may have
// taken slots without their last writes. So each look notes the masters that have no slots yet.

// askSpares passes over any that does not answer, which then has no proof.
func (o *origin) askSpares(ctx context.Context, src *source) (spares lineage) {
	nodes, _ := src.shards[0].do(ctx, "CLUSTER", "NODES").ToString()
	for line := range strings.Lines(nodes) {
		fields := strings.Fields(line)
		if len(fields) != 8 || strings.TrimSuffix(fields[2], ",nofailover") != "master" || fields[7] != "connected" {
			continue
		}
		names := strings.Split(fields[1]+",", ",") // ip:port@bus,hostname
		addr, _, _ := strings.Cut(names[0], "@")
		info, err := askInfo(ctx, reaching(o.options, addr, names[1]), addr, replicaPatience, "all")
		if err == nil && info["role"] == "master" && info["db0"] == "" { // One with keys may just have been promoted.
			spares = append(spares, historyOf(info["run_id"], addr, info))
		}
	}
	return spares
}

// wasSpare reports whether a master was an empty one at the last look, and has kept all that it has been given since.
func (o *origin) wasSpare(now history) bool {
	return slices.ContainsFunc(o.last.Spares, func(then history) bool { return now.Process == then.Process && now.continues(then) })
}
