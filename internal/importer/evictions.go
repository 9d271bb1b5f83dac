package importer

import "cmp"

// evictions is a process's account of the keys that it has dropped for want of memory.
type evictions struct {
	Evicted int64 `json:"evicted"`
	// Since names the reset of the statistics from which Evicted counts. It is empty if there is no trace of one.
	Since string `json:"since,omitempty"`
	// Allowed says that its policy lets it evict.
	Allowed bool `json:"may_evict,omitempty"`
}

// evictionsIn needs INFO's commandstats too. From Redis 7 on, those count the reset itself.
func evictionsIn(info map[string]string) evictions {
	e := evictions{Evicted: integer(info["evicted_keys"]), Since: info["cmdstat_config|resetstat"], Allowed: hasEvictingPolicy(info)}
	if e.Since != "" || info["cmdstat_command|info"] == "" { // dialShard has sent that, so only an older Redis lacks it.
		e.Since += sealIn(info).mark
	}
	return e
}

func hasEvictingPolicy(info map[string]string) bool {
	return cmp.Or(info["maxmemory_policy"], "noeviction") != "noeviction"
}

// noneSince reports whether a process is known to have evicted nothing since an earlier look. The zero look is its start.
func (now evictions) noneSince(then evictions) bool {
	if now.Since != then.Since || now.Evicted < then.Evicted {
		return now.Evicted == 0 && !now.Allowed && !then.Allowed
	}
	return now.Evicted == then.Evicted
}
