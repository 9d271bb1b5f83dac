package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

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

func (r *run) claimWhile(d *drop, perSecond float64, tally *claims, meanwhile func()) {
	r.must(d.claimWhile(r.ctx, append(r.membersOf(d.key)[:1], r.nodes()...), perSecond, tally, meanwhile))
}

// claimWhile has claims arrive at a steady rate, however slowly they are answered, and adds them to tally.
// They go to the first of the nodes for as long as it answers.
func (d *drop) claimWhile(ctx context.Context, nodes []*cluster.Process, perSecond float64, tally *claims, meanwhile func()) error {
	arrivals := make(chan arrival, claimers*claimerDepth)
	claiming, failed := errgroup.WithContext(ctx)
	for range claimers {
		c := &claimer{drop: d, tally: tally, nodes: nodes}
		c.line, _ = dialLine(nodes[0]) // If this fails, its first claim dials again.
		claiming.Go(func() error { return c.run(failed, arrivals) })
	}
	began := time.Now()
	arriving, stop := context.WithCancel(failed)
	defer stop()
	claiming.Go(func() error {
		defer close(arrivals)
		for due := began; arriving.Err() == nil; due = due.Add(time.Duration(float64(time.Second) / perSecond)) {
			time.Sleep(time.Until(due))
			select {
			case arrivals <- arrival{d.sent.Add(1), due}:
			case <-failed.Done():
			}
		}
		return nil
	})
	meanwhile()
	stop()
	err := claiming.Wait()
	tally.lasted += time.Since(began)
	return err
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
