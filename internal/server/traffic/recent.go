package traffic

import (
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/top"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// RecentWindow is about the time over which the busiest are taken.
	RecentWindow = 5 * time.Second
	// samplesKept in each second bound both the memory and the work, whatever the load.
	samplesKept = 1024
	// A request is as likely to be sampled for itself as for so many of its bytes.
	requestWeight = 1 << 10
)

// Recent has a sample of the last seconds' requests, and adds them up only when it is asked.
//
// A request's chance is its weight over a bar, and large ones weigh more. Each second starts with the bar that would have nearly
// filled the last. Whenever it is full, it doubles its bar, which drops about half of the samples. So a quiet node's figures are
// exact, and on a busy one, ten huge replies among a million small ones are all seen.
type Recent struct {
	// These repeat the newest second's, for the many requests that are not sampled and take no lock.
	bar  atomic.Uint64
	ends atomic.Int64

	mu      sync.Mutex
	seconds []second                // oldest first
	slots   map[view.Slot]SlotUsage // of all but the newest second
}

type second struct {
	start   time.Duration
	bar     uint64
	samples []sample
}

type sample struct {
	client            *Client
	command, key      string
	slot              view.Slot
	draw              uint32
	bytesIn, bytesOut int
}

// SlotUsage is an estimate of all that a node has answered on one slot, for other nodes too.
type SlotUsage struct{ Requests, BytesIn, BytesOut float64 }

func clears(bar uint64, bytes int, draw uint32) bool {
	return uint64(requestWeight+bytes) > bar*uint64(draw)>>32
}

// standsFor returns the number of requests.
func (s *sample) standsFor(bar uint64) float64 {
	return max(1, float64(bar)/float64(requestWeight+s.bytesIn+s.bytesOut))
}

func (r *Recent) wants(bytes int, draw uint32, now time.Duration) bool {
	return clears(r.bar.Load(), bytes, draw) || int64(now) >= r.ends.Load()
}

func (r *Recent) add(s sample, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if int64(now) >= r.ends.Load() {
		r.startSecond(now)
	}
	newest := &r.seconds[len(r.seconds)-1]
	misses := func(s sample) bool { return !clears(newest.bar, s.bytesIn+s.bytesOut, s.draw) }
	if !misses(s) {
		newest.samples = append(newest.samples, s)
	}
	for len(newest.samples) > samplesKept {
		newest.bar *= 2
		newest.samples = slices.DeleteFunc(newest.samples, misses)
		r.bar.Store(newest.bar)
	}
}

func (r *Recent) startSecond(now time.Duration) {
	r.slots = r.withNewest(r.slots)
	r.seconds = slices.DeleteFunc(r.seconds, func(s second) bool { return now-s.start > RecentWindow })
	bar := uint64(requestWeight)
	if n := len(r.seconds); n > 0 && now-r.seconds[n-1].start < 2*time.Second {
		bar = max(bar, r.seconds[n-1].bar*uint64(len(r.seconds[n-1].samples))/(samplesKept*7/8))
	}
	r.seconds = append(r.seconds, second{start: now, bar: bar})
	r.bar.Store(bar)
	r.ends.Store(int64(now + time.Second))
}

// withNewest adds the newest second to the slots, which may be nil.
func (r *Recent) withNewest(slots map[view.Slot]SlotUsage) map[view.Slot]SlotUsage {
	if slots == nil {
		slots = map[view.Slot]SlotUsage{}
	}
	for _, newest := range r.seconds[max(0, len(r.seconds)-1):] {
		for _, s := range newest.samples {
			n, sum := s.standsFor(newest.bar), slots[s.slot]
			slots[s.slot] = SlotUsage{sum.Requests + n, sum.BytesIn + n*float64(s.bytesIn), sum.BytesOut + n*float64(s.bytesOut)}
		}
	}
	return slots
}

// Slots returns those that have had requests since the node started.
func (r *Recent) Slots() map[view.Slot]SlotUsage {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.withNewest(maps.Clone(r.slots))
}

// Busiest adds up the requests of the node's own clients. Those that it was forwarded count at the node that they reached first.
func (r *Recent) Busiest(chainOf func(view.Slot) view.ChainID, now time.Duration) *top.Tally {
	r.mu.Lock()
	seconds := slices.DeleteFunc(slices.Clone(r.seconds), func(s second) bool { return now-s.start > RecentWindow })
	for i := range seconds {
		seconds[i].samples = slices.Clone(seconds[i].samples)
	}
	r.mu.Unlock()

	tally := new(top.Tally)
	for _, second := range seconds {
		span := max(time.Second, now-seconds[0].start).Seconds()
		for _, s := range second.samples {
			if n := s.standsFor(second.bar) / span; !s.client.IsNode {
				s.addTo(tally, chainOf(s.slot), top.Rate{Requests: n, Bytes: n * float64(s.bytesIn+s.bytesOut)})
			}
		}
	}
	return tally
}

func (s *sample) addTo(tally *top.Tally, chain view.ChainID, rate top.Rate) {
	tally.Total = tally.Total.Plus(rate)
	tally.Add(top.Keys, top.Printable(s.key), rate)
	if tag := view.TagOf([]byte(s.key)); tag != nil {
		tally.Add(top.Tags, top.Printable("{"+string(tag)+"}"), rate)
	}
	tally.Add(top.Chains, strconv.Itoa(int(chain)), rate)
	tally.Add(top.Users, top.Printable(s.client.User), rate)
	host, _, _ := net.SplitHostPort(s.client.Addr) // A pool's connections count as one client.
	tally.Add(top.Clients, top.Printable(strings.TrimSpace(s.client.Name+" "+s.client.User+"@"+host)), rate)
	tally.Add(top.Commands, s.command, rate)
}
