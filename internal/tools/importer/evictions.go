package importer

import "cmp"

// evictions is a process's account of the keys that it has dropped for want of memory.
type evictions struct {
	Evicted int64 `json:"evicted"`
	// Since names the reset of the statistics from which Evicted counts. It is empty if there is no trace of one.
	Since string `json:"since,omitempty"`
	// Allowed says that its policy lets it evict.
	Allowed bool `json:"may_evict,omitempty"`
	// Seal and Commands are counts that any client may raise, but only a reset lowers.
	Seal     int64 `json:"seal,omitempty"`
	Commands int64 `json:"commands,omitempty"`
	// Lost says that it has lost keys since this look, or has failed to show otherwise. Nothing then continues the look.
	Lost bool `json:"lost,omitempty"`
	// configured says that a Redis before 7.0 has run CONFIG, which is all the trace that a reset leaves there.
	configured bool
}

// evictionsIn needs INFO's commandstats too. From Redis 7 on, those count the reset itself.
func evictionsIn(info map[string]string) evictions {
	mark := sealIn(info).mark
	return evictions{Evicted: integer(info["evicted_keys"]), Since: info["cmdstat_config|resetstat"], Allowed: hasEvictingPolicy(info),
		Seal: integer(cmp.Or(parseFields(mark)["calls"], mark)), Commands: integer(info["total_commands_processed"]),
		configured: info["cmdstat_config"] != ""}
}

func hasEvictingPolicy(info map[string]string) bool {
	return cmp.Or(info["maxmemory_policy"], "noeviction") != "noeviction"
}

// noneSince reports whether a process is known to have evicted nothing since an earlier look.
func (now evictions) noneSince(then evictions) bool {
	if then.Lost {
		return false
	} else if now.wasResetSince(then) {
		return now.Evicted == 0 && !now.Allowed && !then.Allowed
	}
	return now.Evicted == then.Evicted
}

// noneEver is noneSince for a process that has not been seen before. Its policy of today says nothing of the past.
func (now evictions) noneEver() bool {
	return now.Evicted == 0 && now.Since == "" && !now.configured
}

func (now evictions) wasResetSince(then evictions) bool {
	return now.Since != then.Since || now.Seal < then.Seal || now.Commands < then.Commands || now.Evicted < then.Evicted
}
