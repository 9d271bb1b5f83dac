package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

// readerPool is the readers of a hot key, with their lines to each member of its chain.
type readerPool struct {
	hot, quiet, far                           *drop
	pipelined, varied, shallow, mixed, single shape

	lines [][]*line // by member
	// These are by member too. They read the quiet key, the hot key, and other keys behind the hot key.
	apart, alone, behind []*line
	head, tail           *line
}

// shape is how many lines read from each member, and how many requests each sends at a time.
type shape struct {
	name         string
	lines, depth int
	// varied keeps each request unlike the one before, so that a node could not get by with copying a reply.
	varied bool
	// mixed makes every other request one for another key, or another command.
	mixed bool
}

func (s shape) String() string {
	return fmt.Sprintf("%d connections with %d in flight each", s.lines, s.depth)
}

func (r *run) connectReaders(hot, quiet, far *drop) *readerPool {
	lines := max(int(16*float64(nodeCores(r.options.LoadOf))*r.options.Size), 1)
	depth := max(int(128*r.options.Size), 2)
	c := &readerPool{
		hot: hot, quiet: quiet, far: far,
		pipelined: shape{name: "pipelined", lines: lines, depth: depth},
		varied:    shape{name: "pipelined and varied", lines: lines, depth: depth, varied: true},
		shallow:   shape{name: "shallow pipelines", lines: lines, depth: min(depth, 8)},
		mixed:     shape{name: "pipelined and mixed", lines: lines, depth: depth, mixed: true},
		single:    shape{name: "one in flight", lines: lines, depth: 1},
	}
	members := r.membersOf(hot.key)
	for _, member := range members {
		var own []*line
		for range lines {
			own = append(own, r.direct(member))
		}
		c.lines, c.apart = append(c.lines, own), append(c.apart, r.direct(member))
		c.alone, c.behind = append(c.alone, r.direct(member)), append(c.behind, r.direct(member))
	}
	c.head, c.tail = r.direct(members[0]), r.direct(members[len(members)-1])
	return c
}

// others is what goes between and behind hot reads: another chain's key, no key, and a key of the same chain.
func (c *readerPool) others() []*drop { return []*drop{c.far, {}, c.quiet} }

func (c *readerPool) batch(shape shape) []*drop {
	batch, others := slices.Repeat([]*drop{c.hot}, shape.depth), c.others()
	for i := 0; shape.mixed && 2*i+1 < len(batch); i++ {
		batch[2*i] = others[i%len(others)]
	}
	return batch
}

// spells adds up what the readers saw in several spells of one kind.
type spells struct {
	lasted               time.Duration
	reads, apart, behind latencies
	claims               *claims
	questions            int64
	looks, dirty         int

	// These are of the last spell. The second compares the median times of readerPool.alone and readerPool.behind.
	lastRate, lastAloneToBehind float64
}

func newSpells() *spells {
	return &spells{reads: newLatencies(), apart: newLatencies(), behind: newLatencies(), claims: newClaims()}
}

func (s *spells) rate() float64         { return float64(s.reads.TotalCount()) / s.lasted.Seconds() }
func (s *spells) questionRate() float64 { return float64(s.questions) / s.lasted.Seconds() }
func (s *spells) dirtyShare() float64   { return float64(s.dirty) / float64(s.looks) }

// read has the readers read for a spell, and checks every answer.
func (r *run) read(c *readerPool, shape shape, length time.Duration, s *spells) {
	const bystanderPause = time.Millisecond
	var readers []*reader
	reads, alone, behind := newLatencies(), newLatencies(), newLatencies()
	for member, lines := range c.lines {
		for _, l := range lines[:shape.lines] {
			readers = append(readers, newReader(l, reads, 0, shape.varied, c.batch(shape)...))
		}
		readers = append(readers, newReader(c.apart[member], s.apart, bystanderPause, false, c.quiet),
			newReader(c.alone[member], alone, bystanderPause, false, c.hot),
			newReader(c.behind[member], behind, bystanderPause, false, append([]*drop{c.hot}, c.others()...)...))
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
	lasted := time.Since(began)
	s.lasted += lasted
	s.questions += r.questionsAnswered(c) - questions

	current := r.claim(history.Linearizable, "a read of a drop sees all that any client had seen or claimed, and nothing unsent")
	served := r.claim(history.Recovers, "no read of a drop is refused")
	for _, reader := range readers {
		reader.total.Merge(reader.own.Histogram)
		addCases(current, &reader.current)
		addCases(served, &reader.served)
	}
	s.reads.Merge(reads.Histogram)
	s.behind.Merge(behind.Histogram)
	s.lastRate, s.lastAloneToBehind = float64(reads.TotalCount())/lasted.Seconds(), alone.ms(50)/behind.ms(50)
}

func (r *run) questionsAnswered(c *readerPool) int64 {
	answered, err := c.tail.numberAfter("picket_questions_answered", "INFO", "picket")
	r.must(err)
	return answered
}

// watchHead looks at random moments, lest it fall into step with the claims.
func (c *readerPool) watchHead(ctx context.Context, s *spells) error {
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
