package drill

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

// drop is an item drop: one key that each claim makes larger by one, be it a
// counter or a set of claimants. Every read of it thus has known bounds.
type drop struct {
	key   string
	isSet bool

	// sent counts the claims begun, and is the most that a read may see. floor is the most
	// that any client has been told, and so the least that a read which starts now may see.
	sent, acknowledged, floor atomic.Int64

	mu      sync.Mutex
	replies map[int64]string // the first to each claim
}

func (r *run) newDrop(key string, isSet bool) *drop {
	d := &drop{key: key, isSet: isSet, replies: map[int64]string{}}
	if !isSet {
		_, err := r.direct(r.membersOf(key)[0]).insist(encode("SET", key, "0"))
		r.must(err)
	}
	return d
}

// membersOf returns the members of a key's chain, head first.
func (r *run) membersOf(key string) (members group) {
	for _, name := range r.status().Chains[r.cluster.ChainOf(key)].Members {
		members = append(members, r.cluster.Process(name))
	}
	return members
}

func claimant(n int64) string { return "player-" + strconv.FormatInt(n, 10) }

func (d *drop) claimRequest(n int64) []byte {
	id := d.key + claimant(n)
	if d.isSet {
		return encode("TXN", d.key, id, "3", "SADD", d.key, claimant(n))
	}
	return encode("TXN", d.key, id, "2", "INCR", d.key)
}

func (d *drop) readRequest() []byte {
	if d.isSet {
		return encode("SCARD", d.key)
	}
	return encode("GET", d.key)
}

func (d *drop) raiseFloor(to int64) {
	for floor := d.floor.Load(); floor < to && !d.floor.CompareAndSwap(floor, to); {
		floor = d.floor.Load()
	}
}

// latencies are in microseconds.
type latencies struct{ *hdrhistogram.Histogram }

func newLatencies() latencies { return latencies{hdrhistogram.New(1, 2*patience.Microseconds(), 2)} }

func (l latencies) add(took time.Duration, count int) {
	l.RecordValues(took.Microseconds(), int64(count))
}

func (l latencies) ms(percentile float64) float64 {
	return float64(l.ValueAtQuantile(percentile)) / 1000
}

// claims is what came of a spell of claiming.
type claims struct {
	latencies // from when each was due until its final reply
	retried   int
	example   string // of a reply that was retried
	lasted    time.Duration
}

func newClaims() *claims { return &claims{latencies: newLatencies()} }

func (c *claims) perMinute() float64 { return float64(c.TotalCount()) / c.lasted.Minutes() }

// arrival is a claim, and when it was due.
type arrival struct {
	n   int64
	due time.Time
}

// The claimers are game servers: each pipelines the claims that have arrived since it was last free.
const (
	claimers     = 16
	claimerDepth = 256
)

// claimWhile has claims arrive at a steady rate, however slowly they are answered, and adds them to tally.
func (r *run) claimWhile(d *drop, perSecond float64, tally *claims, meanwhile func()) {
	nodes := append(r.membersOf(d.key)[:1], r.nodes()...)
	arrivals := make(chan arrival, claimers*claimerDepth)
	claiming, failed := errgroup.WithContext(r.ctx)
	for range claimers {
		c := &claimer{drop: d, tally: tally, nodes: nodes}
		c.line, _ = dialLine(nodes[0]) // If this fails, its first claim dials again.
		claiming.Go(func() error { return c.run(failed, arrivals) })
	}
	began := time.Now()
	stop := r.background(func(ctx context.Context) {
		defer close(arrivals)
		for due := began; ctx.Err() == nil; due = due.Add(time.Duration(float64(time.Second) / perSecond)) {
			time.Sleep(time.Until(due))
			select {
			case arrivals <- arrival{d.sent.Add(1), due}:
			case <-failed.Done():
				return
			}
		}
	})
	meanwhile()
	stop()
	r.must(claiming.Wait())
	tally.lasted += time.Since(began)
}

// claimer is a client that turns to the next node when its own does not answer.
type claimer struct {
	*drop
	tally *claims
	nodes []*cluster.Process
	at    int
	line  *line
}

func (c *claimer) run(ctx context.Context, arrivals <-chan arrival) error {
	defer c.hangUp()
	for first := range arrivals {
		batch := []arrival{first}
		for more := true; more && len(batch) < claimerDepth; {
			select {
			case next, open := <-arrivals:
				if more = open; open {
					batch = append(batch, next)
				}
			default:
				more = false
			}
		}
		for batch = c.try(batch); len(batch) > 0; batch = c.try(batch) {
			if time.Sleep(retryPause); ctx.Err() != nil || time.Since(first.due) > patience {
				return errors.Join(fmt.Errorf("claim %d is starved", batch[0].n), ctx.Err())
			}
		}
	}
	return nil
}

// try returns the claims that have no final reply yet.
func (c *claimer) try(batch []arrival) (left []arrival) {
	var err error
	if c.line == nil {
		c.line, err = dialLine(c.nodes[c.at])
	}
	if err == nil {
		var requests []byte
		for _, a := range batch {
			requests = append(requests, c.claimRequest(a.n)...)
		}
		err = c.line.send(requests)
	}
	for _, a := range batch {
		var reply []byte
		if err == nil {
			reply, err = c.line.receive()
		}
		if err == nil && !retryable(reply) {
			c.book(a.n, string(reply), time.Since(a.due))
			continue
		}
		left = append(left, a)
		c.mu.Lock()
		c.tally.retried, c.tally.example = c.tally.retried+1, fmt.Sprintf("%s %v", reply, err)
		c.mu.Unlock()
	}
	if err != nil {
		c.hangUp()
		c.at = (c.at + 1) % len(c.nodes)
	}
	return left
}

func (c *claimer) hangUp() {
	if c.line != nil {
		c.line.Close()
		c.line = nil
	}
}

func (c *claimer) book(n int64, reply string, took time.Duration) {
	place, _ := lastNumber(reply)
	c.raiseFloor(max(place, c.acknowledged.Add(1)))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replies[n] = reply
	c.tally.add(took, 1)
}

// audit repeats every claim, and then asks each member for the result.
func (r *run) audit(d *drop) {
	members, total := r.membersOf(d.key), d.sent.Load()
	var claimed []int64
	own := r.claim(history.AtMostOnce, "each claim on a drop counts once, and has a place of its own")
	places := map[int64]bool{}
	for n, reply := range d.replies {
		place, ok := lastNumber(reply)
		own.Case(ok && (d.isSet && place == 1 || !d.isSet && !places[place] && place >= 1 && place <= total), "claim %d got %q", n, reply)
		claimed, places[place] = append(claimed, n), true
	}
	r.askMany(members[0], len(claimed), r.claim(history.AtMostOnce, "every claim, sent again, gets its first reply"),
		func(i int) ([]byte, string) { return d.claimRequest(claimed[i]), d.replies[claimed[i]] })

	whole := r.claim(history.Durable, "every replica of a drop has exactly the claims that were made")
	for _, member := range members {
		reply, err := r.direct(member).insist(d.readRequest())
		size, _ := lastNumber(reply)
		whole.Case(size == total, "%s has %q of %d in %s: %v", member.Name, reply, total, d.key, err)
		if d.isSet {
			r.askMany(member, len(claimed), whole, func(i int) ([]byte, string) {
				return encode("SISMEMBER", d.key, claimant(claimed[i])), ":1\r\n"
			})
		}
	}
}
