// Package traffic counts and samples the requests that a node's clients send.
package traffic

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Stats counts what a Server has done since it started.
type Stats struct {
	Blocked int // the clients that wait in XREAD

	Clients  int    // connected now, other nodes aside
	Accepted uint64 // connections, other nodes' included
	Rejected uint64 // connections beyond MaxClients
	Stalled  uint64 // clients that were cut off for making no progress
	// Reads and Writes count clients' data commands at the node that they reached
	// first, whatever the outcome, so that they add up over a cluster.
	Reads, Writes uint64
	// Written counts the writes whose reply was no error.
	Written uint64
	// Awaited counts the reads that a local replica could not admit at once.
	Awaited uint64
	// FromDisk counts the reads that memory could not serve.
	FromDisk  uint64
	Forwarded uint64 // each attempt
	// Errors counts the error replies to clients by their first word.
	Errors map[string]uint64
	// QueuedBytes waits for replies; BufferedBytes waits for clients to read.
	QueuedBytes, BufferedBytes int64

	// The rest comes from one request in SampleEvery.
	ReadLatency, WriteLatency Histogram
	HotKeys                   []HotKey // of the last few seconds, hottest first
}

// SampleEvery is the mean number of requests for each one that is timed.
const SampleEvery = 64

// LatencyBounds are the upper bounds of a Histogram's buckets.
var LatencyBounds = [...]time.Duration{
	50 * time.Microsecond, 100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond,
}

// Histogram holds the times from a request's arrival until its reply was next to be sent.
type Histogram struct {
	Buckets [len(LatencyBounds) + 1]uint64 // not cumulative; the last has no bound
	Sum     time.Duration
}

// Over counts the requests that took longer than one of the LatencyBounds, or than 0.
func (h *Histogram) Over(bound time.Duration) (count uint64) {
	for _, requests := range h.Buckets[slices.Index(LatencyBounds[:], bound)+1:] {
		count += requests
	}
	return count
}

// HotKey is a key with its estimated requests a second on this node.
type HotKey struct {
	Key  string
	Rate float64
}

// errorPrefixes starts with ERR, which also counts any that is not listed.
var errorPrefixes = [...]string{
	"ERR", "UNAVAILABLE", "MOVED", "INDOUBT", "REFUSED", "HELD", "IDREUSED", "IDEXPIRED", "IDERASED", "FELLOFF", "RESHARDED",
	"WRONGTYPE", "CROSSSLOT", "NOAUTH", "NOPERM", "WRONGPASS", "CLUSTERDOWN", "WOULDWAIT", "NOSPACE",
}

// Counters belongs to one connection, so no two cores fight over it.
type Counters struct {
	Reads, Writes, Written, Awaited, FromDisk, Forwarded atomic.Uint64
	errors                                               [len(errorPrefixes)]atomic.Uint64
}

// AddError counts an error reply.
func (c *Counters) AddError(reply []byte) {
	prefix, _, _ := bytes.Cut(bytes.TrimSpace(reply[1:]), []byte(" "))
	c.errors[max(0, slices.Index(errorPrefixes[:], string(bytes.TrimSuffix(prefix, []byte(":")))))].Add(1)
}

// AddTo adds the counts to stats, whose Errors must not be nil.
func (c *Counters) AddTo(stats *Stats) {
	stats.Reads += c.Reads.Load()
	stats.Writes += c.Writes.Load()
	stats.Written += c.Written.Load()
	stats.Awaited += c.Awaited.Load()
	stats.FromDisk += c.FromDisk.Load()
	stats.Forwarded += c.Forwarded.Load()
	for i, prefix := range errorPrefixes {
		if n := c.errors[i].Load(); n > 0 {
			stats.Errors[prefix] += n
		}
	}
}

// NewStats returns the Stats of a server that has done nothing.
func NewStats() Stats {
	stats := Stats{Errors: map[string]uint64{}}
	for _, prefix := range errorPrefixes {
		stats.Errors[prefix] = 0
	}
	return stats
}

const (
	hotKeysKept  = 64
	hotKeysShown = 10
	// HotKeysWindow is the time over which the rates of hot keys are taken.
	HotKeysWindow = 5 * time.Second
)

// Sampler gathers the sampled requests of all connections.
type Sampler struct {
	mu            sync.Mutex
	reads, writes Histogram
	heat          heat
	// keys is a Misra-Gries summary of the present window: a key that makes up more
	// than 1/hotKeysKept of it is certain to be there, and no count is too high.
	keys        map[string]int
	windowStart time.Duration
	hottest     []HotKey // of the window before
}

// Add records a data command that has just been answered.
func (s *Sampler) Add(key []byte, write bool, arrived, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &s.reads
	if write {
		h = &s.writes
	}
	bucket, _ := slices.BinarySearch(LatencyBounds[:], now-arrived)
	h.Buckets[bucket]++
	h.Sum += now - arrived
	s.heat.add(view.SlotOf(key), write, now)

	s.roll(now)
	if len(s.keys) < hotKeysKept || s.keys[string(key)] > 0 {
		s.keys[string(key)]++
		return
	}
	for key := range s.keys {
		if s.keys[key]--; s.keys[key] == 0 {
			delete(s.keys, key)
		}
	}
}

// roll starts a new window if one is due.
func (s *Sampler) roll(now time.Duration) {
	window := now - s.windowStart
	if s.keys != nil && window < HotKeysWindow {
		return
	}
	var hottest []HotKey
	for key, count := range s.keys {
		if count > 1 { // One sample says nothing about a rate.
			hottest = append(hottest, HotKey{key, float64(count*SampleEvery) / window.Seconds()})
		}
	}
	slices.SortFunc(hottest, func(a, b HotKey) int { return cmp.Compare(b.Rate, a.Rate) })
	s.hottest, s.keys, s.windowStart = hottest[:min(len(hottest), hotKeysShown)], map[string]int{}, now
}

// AddTo sets the latencies and the hot keys.
func (s *Sampler) AddTo(stats *Stats, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.roll(now)
	stats.ReadLatency, stats.WriteLatency, stats.HotKeys = s.reads, s.writes, slices.Clone(s.hottest)
}

// Latencies returns those of all the requests that have been sampled.
func (s *Sampler) Latencies() (reads, writes Histogram) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reads, s.writes
}
