package importer

import (
	"context"
	"slices"
	"time"
)

// holding is one look at a master of a cluster.
type holding struct {
	Addr       string   `json:"addr"`
	Migrations int64    `json:"migrations"`
	IsEmpty    bool     `json:"empty"`
	Slots      []string `json:"slots"`
	startedBy  time.Time
	// sendsLater says that it uses atomic migrations, which may end long after they are counted.
	sendsLater bool
}

// startedBy returns a time, on this command's clock, by which the process was running. Its uptime counts its own clock's ticks.
func startedBy(info map[string]string) time.Time {
	sinceTick := time.Duration(integer(info["server_time_usec"])) * time.Microsecond % time.Second
	return time.Now().Add(time.Duration(1-integer(info["uptime_in_seconds"]))*time.Second - sinceTick)
}

func migrationsIn(stats map[string]string) int64 {
	return integer(parseFields(stats["cmdstat_migrate"])["calls"]) + atomicMigrationsIn(stats)
}

// atomicMigrationsIn counts those of Valkey 9.
func atomicMigrationsIn(stats map[string]string) int64 {
	atomic := parseFields(stats["cmdstat_cluster|migrateslots"])
	return integer(atomic["calls"]) - integer(atomic["failed_calls"])
}

// wasDrained reports whether a cluster's master needs no heir, since it has handed its keys to the others. It must say so
// itself: one that died, and whose slots were given away empty, has gone from CLUSTER SLOTS just the same.
func (o *origin) wasDrained(ctx context.Context, src *source, then history) bool {
	held, wasInCluster := o.last.Holdings[then.Process]
	if _, hasSlots := src.holdings[then.Process]; !wasInCluster || hasSlots || src.lineage.continues(lineage{then}) {
		return false
	}
	for _, now := range src.lineage { // A replica that lacked writes may have taken its place.
		if !o.wasSpare(now) && !now.stayedMasterSince(history{}) && !slices.ContainsFunc(o.last.Lineage, now.continues) {
			return false
		}
	}
	info, err := askInfo(ctx, reaching(o.options, held.Addr, o.last.Nodes[held.Addr]), held.Addr, catchUpPatience, "all")
	return err == nil && info["run_id"] == then.Process && evictionsIn(info).noneSince(then.evictions) &&
		(held.IsEmpty || migrationsIn(info) > held.Migrations)
}
