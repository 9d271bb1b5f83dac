package history

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// maxBooks is few, since each clerk needs a connection to itself.
	maxBooks = 8
	// clerkPace is about how long a clerk thinks between its WATCH and its EXEC. Faults then fall in between.
	clerkPace = 150 * time.Millisecond
)

// desk is where a Book's clerks work.
type desk struct {
	account *account

	mu    sync.Mutex
	book  Book
	known int64
}

// openDesks returns the clerks.
func (p *Probe) openDesks() (clerks []func(context.Context)) {
	for i, books := 0, min(maxBooks, len(p.accounts)); i < books; i++ {
		a := p.accounts[i*len(p.accounts)/books]
		d := &desk{account: a, book: Book{Key: a.balanceKey + ":book:" + cryptorand.Text()[:8]}}
		clerk := func(ctx context.Context) { p.clerk(ctx, d) }
		p.desks, clerks = append(p.desks, d), append(clerks, clerk, clerk)
	}
	return clerks
}

// clerk works through any node, which forwards for it, and now and then moves to another.
func (p *Probe) clerk(ctx context.Context, d *desk) {
	for rest(ctx, clerkPace, nil) {
		node := pick(d.account.currentRoute().members)
		if rand.IntN(2) == 0 {
			node = pick(p.config.Seeds)
		}
		if c, err := p.connect(ctx, node); err == nil {
			for d.post(ctx, c) && rand.IntN(8) > 0 && rest(ctx, clerkPace, nil) {
			}
			c.socket.Close()
		}
	}
}

// post reports whether the connection can be used again. A clerk never repeats an EXEC. Nor does
// it look at whether its WATCH failed, since the store must then abort the EXEC by itself.
func (d *desk) post(ctx context.Context, c *conn) bool {
	key := d.book.Key
	posting := Posting{Name: cryptorand.Text()[:12], Known: d.learn(0), Outcome: Unanswered}
	replies, err := c.do([]string{"WATCH", key + ":flag"}, []string{"XLEN", key})
	if err != nil {
		return false
	}
	watchFailed := fmt.Sprint(replies[0]) != "OK"
	if posting.Seen, err = strconv.ParseInt(fmt.Sprint(replies[1]), 10, 64); err != nil {
		if posting.fail(replies[1]); posting.Outcome == Unexpected {
			d.record(posting)
		}
		return false
	}
	d.learn(posting.Seen)
	rest(ctx, clerkPace, nil)

	replies, err = c.do([]string{"MULTI"}, []string{"SET", key + ":flag", "up"},
		[]string{"XADD", key, "*", posting.Name, fmt.Sprint(posting.Seen)}, []string{"INCR", key + ":count"}, []string{"EXEC"})
	if err == nil {
		if steps, _ := replies[4].([]any); len(steps) == 3 {
			posting.Outcome, posting.ID = OK, fmt.Sprint(steps[1])
			d.learn(posting.Seen + 1)
		} else if replies[4] == nil || watchFailed && strings.HasPrefix(fmt.Sprint(replies[4]), "EXECABORT Transaction discarded because a WATCH") {
			posting.Outcome = Refused
		} else {
			posting.fail(replies[4])
		}
	}
	d.record(posting)
	return err == nil
}

func (p *Posting) fail(reply any) {
	p.Outcome, p.Error = Unexpected, fmt.Sprintf("%.200v", reply)
	if prefix, _, _ := strings.Cut(p.Error, " "); prefix != "MOVED" && prefix != "REFUSED" && outcomeOfError[prefix] != "" {
		p.Outcome = outcomeOfError[prefix]
	}
}

// learn notes that the stream has been seen to be so long, and returns the greatest such length.
func (d *desk) learn(length int64) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.known = max(d.known, length)
	return d.known
}

func (d *desk) record(p Posting) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.book.Postings = append(d.book.Postings, p)
}

// closeDesks has every replica show its books. An EXEC that only reads needs no head, and sees one instant.
func (p *Probe) closeDesks(ctx context.Context) (books []*Book) {
	for _, d := range p.desks {
		b := &d.book
		for place, node := range d.account.currentRoute().members {
			replies, outcome := p.insistOn(ctx, d.account, place,
				[]string{"MULTI"}, []string{"XRANGE", b.Key, "-", "+"}, []string{"GET", b.Key + ":count"}, []string{"EXEC"})
			if outcome == OK {
				b.Copies = append(b.Copies, parseCopy(node, replies[3].([]any)))
			}
		}
		books = append(books, b)
	}
	return books
}

func parseCopy(node string, replies []any) Copy {
	c := Copy{Node: node}
	c.Count, _ = strconv.ParseInt(fmt.Sprint(replies[1]), 10, 64)
	for _, entry := range replies[0].([]any) {
		line := Line{ID: fmt.Sprint(entry.([]any)[0])}
		for name, seen := range fields(entry.([]any)[1]) {
			line.Name = name
			line.Seen, _ = strconv.ParseInt(seen, 10, 64)
		}
		c.Lines = append(c.Lines, line)
	}
	return c
}
