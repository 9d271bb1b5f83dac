package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const hotKeysShown = 10

// Traffic is what clients did in about the last second. But for Usage it is
// for people to look at, and no decision rests on it. Rates are per second.
type Traffic struct {
	Reads float64 `json:"reads,omitempty"`
	// Writes leaves out those that got an error, such as UNAVAILABLE or REFUSED.
	Writes float64 `json:"writes,omitempty"`
	// DiskReads are the reads that the cache could not serve.
	DiskReads float64 `json:"disk_reads,omitempty"`
	// Keys counts those of the chains that the node heads, so that the sum has each key once.
	Keys int64 `json:"keys,omitempty"`
	// BlindChains counts those among them that refuse new transfers from some slots, after a partial restore (B10).
	BlindChains int64 `json:"blind_chains,omitempty"`
	// LastBackup is when a backup or an archive's cut was last stored, in seconds since 1970. A sum has the latest.
	LastBackup int64 `json:"last_backup,omitempty"`
	// Failures are the replies UNAVAILABLE and INDOUBT.
	Failures     float64  `json:"failures,omitempty"`
	ReadLatency  Latency  `json:"read_latency,omitempty"`
	WriteLatency Latency  `json:"write_latency,omitempty"`
	HotKeys      []HotKey `json:"hot_keys,omitempty"` // hottest first
	// These are left out of sums.
	Usage      *view.Usage `json:"usage,omitempty"`
	Memory     Memory      `json:"memory,omitzero"`
	Disk       Disk        `json:"disk,omitzero"`
	NearlyFull bool        `json:"disk_nearly_full,omitempty"`
	// Damaged lists the chains of which damage to the node's disk has taken something that is not back yet.
	// After a restart it has them all, until the node has found which lack a value.
	Damaged []view.ChainID `json:"damaged,omitempty"`
	// ClockDoubted says that most clocks have jumped, and that the node holds the deadlines between the two times (E1).
	ClockDoubted bool `json:"clock_doubted,omitempty"`
	// ClockJump is by how many seconds, and is negative for a jump back. The previous release leaves it out.
	ClockJump float64 `json:"clock_jump_seconds,omitempty"`
	// LoneClock says that the node has had no time to trust since it started, for lack of other clocks that agree (E1).
	LoneClock bool `json:"lone_clock,omitempty"`
	// Aside lists the files of writes that the node has set aside, since their chains went on without them (C7).
	Aside []string `json:"aside,omitempty"`
	// Differences are what the node's scrubs have found between replicas, with what to do about each.
	Differences []string `json:"differences,omitempty"`
}

// Memory is how much of their room a node's small keys take.
type Memory struct {
	Bytes    int64 `json:"bytes"`
	Capacity int64 `json:"capacity"`
	// Full says that some of them are only on the disk. That is normal, since most players are idle.
	Full bool `json:"full,omitempty"`
	// TooSmall says that those in use do not fit: over 1% of recent requests fetched a key for the second time in five minutes.
	TooSmall bool `json:"too_small,omitempty"`
}

// Disk describes the file system of a node's folder, which others may use too.
type Disk struct {
	FreeBytes int64 `json:"free_bytes"`
	SizeBytes int64 `json:"size_bytes"`
}

// Latency counts sampled requests by the upper bound of the time that they took.
type Latency map[time.Duration]uint64

// HotKey is a key, perhaps cut short, with its estimated rate of requests.
type HotKey struct {
	Key   string       `json:"key"`
	Chain view.ChainID `json:"chain"`
	Rate  float64      `json:"rate"`
}

// SumTraffic adds up the traffic of several nodes.
func SumTraffic(parts []*Traffic) Traffic {
	sum := Traffic{ReadLatency: Latency{}, WriteLatency: Latency{}}
	keys := map[string]HotKey{}
	for _, part := range parts {
		sum.Reads += part.Reads
		sum.Writes += part.Writes
		sum.DiskReads += part.DiskReads
		sum.Keys += part.Keys
		sum.BlindChains += part.BlindChains
		sum.LastBackup = max(sum.LastBackup, part.LastBackup)
		sum.Failures += part.Failures
		sum.ReadLatency.add(part.ReadLatency)
		sum.WriteLatency.add(part.WriteLatency)
		for _, hot := range part.HotKeys {
			hot.Rate += keys[hot.Key].Rate
			keys[hot.Key] = hot
		}
	}
	sum.HotKeys = slices.SortedFunc(maps.Values(keys), func(a, b HotKey) int {
		return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Key, b.Key))
	})
	sum.HotKeys = sum.HotKeys[:min(len(sum.HotKeys), hotKeysShown)]
	return sum
}

func (l Latency) add(more Latency) {
	for bound, count := range more {
		l[bound] += count
	}
}
