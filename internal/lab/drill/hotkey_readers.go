package drill

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

// crowd is the readers of a hot key, with their lines to each member of its chain.
type crowd struct {
	hot, quiet                *drop
	pipelined, varied, single shape

	lines         [][]*line // by member
	apart, behind []*line   // the same, for the quiet key
	head, tail    *line
}

// shape is how many lines read from each member, and how many requests each sends at a time.
type shape struct {
	name         string
	lines, depth int
	// varied keeps each request unlike the one before. A node runs a row of equal waiting
	// reads only once, which is no help when each player asks about themselves.
	varied bool
}

func (s shape) String() string {
	return fmt.Sprintf("%d connections with %d in flight each", s.lines, s.depth)
}

func (r *run) gatherCrowd(hot, quiet *drop) *crowd {
	lines := max(int(16*float64(nodeCores())*r.options.Size), 1)
	depth := max(int(128*r.options.Size), 2)
	c := &crowd{hot: hot, quiet: quiet, pipelined: shape{"pipelined", lines, depth, false},
		varied: shape{"pipelined and varied", lines, depth, true}, single: shape{"one in flight", lines, 1, false}}
	members := r.membersOf(hot.key)
	for _, member := range members {
		var own []*line
		for range lines {
			own = append(own, r.direct(member))
		}
		c.lines, c.apart, c.behind = append(c.lines, own), append(c.apart, r.direct(member)), append(c.behind, r.direct(member))
	}
	c.head, c.tail = r.direct(members[0]), r.direct(members[len(members)-1])
	return c
}

// spells adds up what the crowd saw in several spells of one kind.
type spells struct {
	lasted               time.Duration
	reads, apart, behind latencies
	claims               *claims
	questions            int64
	looks, dirty         int
}

func newSpells() *spells {
	return &spells{reads: newLatencies(), apart: newLatencies(), behind: newLatencies(), claims: newClaims()}
}

func (s *spells) rate() float64         { return float64(s.reads.TotalCount()) / s.lasted.Seconds() }
func (s *spells) questionRate() float64 { return float64(s.questions) / s.lasted.Seconds() }
func (s *spells) dirtyShare() float64   { return float64(s.dirty) / float64(s.looks) }

// read has the crowd read for a spell, and checks every answer.
func (r *run) read(c *crowd, shape shape, length time.Duration, s *spells) {
	const bystanderPause = time.Millisecond
	var readers []*reader
	for member, lines := range c.lines {
		for _, l := range lines[:shape.lines] {
			readers = append(readers, newReader(l, s.reads, 0, shape.varied, slices.Repeat([]*drop{c.hot}, shape.depth)...))
		}
		readers = append(readers, newReader(c.apart[member], s.apart, bystanderPause, false, c.quiet),
			newReader(c.behind[member], s.behind, bystanderPause, false, c.hot, c.quiet))
	}

	questions, began := r.questionsAnswered(c), time.Now()
	spell, cancel := context.WithTimeout(r.ctx, length)
	defer cancel()
	var reading errgroup.Group
	for _, reader := range readers {
		reading.Go(func() error { return reader.run(spell) })
	}
	reading.Go(func() error { return c.watchHead(spell, s) })
	r.must(reading.Wait())
	s.lasted += time.Since(began)
	s.questions += r.questionsAnswered(c) - questions

	current := r.claim(history.Linearizable, "a read of a drop sees all that any client had seen or claimed, and nothing unsent")
	served := r.claim(history.Recovers, "no read of a drop is refused")
	for _, reader := range readers {
		reader.total.Merge(reader.own.Histogram)
		addCases(current, &reader.current)
		addCases(served, &reader.served)
	}
}

func addCases(to, from *history.Finding) {
	to.Cases, to.Failures = to.Cases+from.Cases, to.Failures+from.Failures
	if len(to.Examples) == 0 {
		to.Examples = from.Examples
	}
}

func (r *run) questionsAnswered(c *crowd) int64 {
	answered, err := c.tail.numberAfter("picket_questions_answered", "INFO", "picket")
	r.must(err)
	return answered
}

// watchHead looks at random moments, lest it fall into step with the claims.
func (c *crowd) watchHead(ctx context.Context, s *spells) error {
	for ; ctx.Err() == nil; time.Sleep(rand.N(4 * time.Millisecond)) {
		uncommitted, err := c.head.numberAfter("uncommitted", "PICKET", "VIEW", c.hot.key)
		if err != nil {
			return err
		}
		s.looks++
		if uncommitted > 0 {
			s.dirty++
		}
	}
	return nil
}

// reader sends the same batch of reads over and over.
type reader struct {
	line     *line
	batch    []*drop
	requests []byte
	pause    time.Duration

	own, total      latencies // of the reads of the batch's last key, until the last has been answered
	current, served history.Finding
}

func newReader(l *line, total latencies, pause time.Duration, varied bool, batch ...*drop) *reader {
	r := &reader{line: l, batch: batch, pause: pause, own: newLatencies(), total: total}
	for i, d := range batch {
		request := d.readRequest()
		if varied && i%2 == 1 {
			request = bytes.ToLower(request) // The keys are in lower case already.
		}
		r.requests = append(r.requests, request...)
	}
	return r
}

func (r *reader) run(ctx context.Context) (err error) {
	for ; err == nil && ctx.Err() == nil; time.Sleep(r.pause) {
		err = r.readBatch()
	}
	return err
}

func (r *reader) readBatch() error {
	first, last := r.batch[0], r.batch[len(r.batch)-1]
	floors, began := [2]int64{first.floor.Load(), last.floor.Load()}, time.Now()
	if err := r.line.send(r.requests); err != nil {
		return err
	}
	timed := 0
	for _, d := range r.batch {
		reply, err := r.line.receive()
		if err != nil {
			return err
		}
		floor := &floors[0]
		if d == last {
			floor = &floors[1]
		}
		// Case would allocate for its arguments, millions of times a second.
		switch size, ok := lastNumber(reply); {
		case retryable(reply):
			r.served.Case(false, "%q", reply)
		case !ok || size < *floor || size > d.sent.Load():
			r.current.Case(false, "%s gave %q, not from %d to %d", d.key, reply, *floor, d.sent.Load())
		default:
			r.served.Cases++
			r.current.Cases++
			*floor = size // Reads on one connection take effect in order.
			if d == last {
				timed++
			}
		}
	}
	first.raiseFloor(floors[0])
	last.raiseFloor(floors[1])
	r.own.add(time.Since(began), timed)
	return nil
}
