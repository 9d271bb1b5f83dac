package store

import (
	"hash/maphash"
	"math"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// A key that misses twice within refetchWindow was in use, and the cache had no room for it.
	refetchWindow = 5 * time.Minute
	// One key in missSample is watched, so that a small table covers millions.
	missSample = 32
)

// misses tells the misses of a cache that is too small from those of players who have been away.
type misses struct {
	all, repeated atomic.Uint64
	// recent has for some keys the upper half of their hash, and then the second of their last miss.
	recent [1 << 16]atomic.Uint64
}

var processStart = time.Now()

func (m *misses) note(chain view.ChainID, key []byte) { m.noteAt(time.Since(processStart), chain, key) }

func (m *misses) noteAt(now time.Duration, chain view.ChainID, key []byte) {
	m.all.Add(1)
	hash := maphash.Bytes(rosterSeed, key) ^ maphash.Comparable(rosterSeed, chain)
	if hash%missSample != 0 {
		return
	}
	miss := hash>>32<<32 | uint64(now/time.Second)
	if last := m.recent[hash/missSample%uint64(len(m.recent))].Swap(miss); miss-last < uint64(refetchWindow/time.Second) {
		m.repeated.Add(missSample)
	}
}

// Misses counts the keys that reads have had to fetch from the tables,
// and estimates how many of them had been fetched in the five minutes before.
func (s *Store) Misses() (all, repeated uint64) { return s.misses.all.Load(), s.misses.repeated.Load() }

// Fit judges whether the keys that are in use fit the cache, by about the last half minute.
type Fit struct{ requests, repeated fading }

// fading is how much a count has grown lately.
type fading struct {
	count  uint64
	lately float64
}

func (f *fading) note(after time.Duration, count uint64) {
	const fadeSeconds = 30
	f.lately = f.lately*math.Exp(-after.Seconds()/fadeSeconds) + float64(count-f.count)
	f.count = count
}

// Note takes the time since its last call, and the counts so far of requests and of repeated Misses.
func (f *Fit) Note(after time.Duration, requests, repeated uint64) {
	f.requests.note(after, requests)
	f.repeated.note(after, repeated)
}

// TooSmall reports whether over 1% of the requests were repeated misses, and enough of them that sampling cannot explain it.
func (f *Fit) TooSmall() bool { return f.repeated.lately > max(f.requests.lately/100, 20*missSample) }
