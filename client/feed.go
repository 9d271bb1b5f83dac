package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Cursor is a place in one chain's change feed. It holds on every replica, through failovers and restarts.
type Cursor string

// These words are cursors too.
const (
	Oldest Cursor = "OLDEST" // before the oldest change that is kept; see [Client.Cursors]
	Newest Cursor = "NEWEST" // after every change that has been acknowledged
	First  Cursor = "FIRST"  // before all of a chain that a split has made
	End    Cursor = "END"    // after all of a chain that a merge has retired
)

// Page is the next part of one chain's feed.
type Page struct {
	// Chain may be beyond the cursors that Follow was given, after a split.
	Chain   int
	Entries []Entry
	// Cursor is where to go on. It may move even if there are no entries, and should then be saved too.
	Cursor Cursor
	// Behind is how many entries the chain has logged after that.
	Behind int64
	// Chains is how many chains the cluster has made so far. Their IDs are below that, and a split adds one.
	Chains int
}

// Entry is what a chain committed at one instant.
type Entry struct {
	Cursor   Cursor // just after it
	Time     time.Time
	User     string    // who sent the request; empty for the cluster's own changes, such as expiry, or if it has no users
	Requests []Request // none for a write without a request ID, or an expiry
	Changes  []Change  // of a refused request, only the deletions of keys that had just run out
}

// Request is a request ID and its outcome: OK, or the text of its error. A Transfer shows three times: as
// PENDING, then on the other chain as DELIVERED or UNDELIVERED, and at last as DONE or with its error.
// One with further payees also shows as PAID n or UNPAID n at each, and as SETTLED n at home.
type Request struct {
	ID, Outcome string
	// Tag is what the ID is unique within: a hash tag in braces, or a key that has none. For a Transfer it is the home.
	// It may be empty in an entry that an earlier release wrote or served.
	Tag string
}

// Change is a Redis command that says what a key ends up as, such as SET, HSET, SREM or DEL.
type Change struct {
	Command, Key string
	Args         []string
}

// Cursors returns a place in each chain's feed, indexed by chain. from is [Oldest] or [Newest]. It waits for every chain.
//
// The cursors fit together, so that Follow gives all of each key's changes from some point on. For that, a chain
// starts after any move of its slots whose other end is no longer kept.
func (c *Client) Cursors(ctx context.Context, from Cursor) ([]Cursor, error) {
	if !isWord(from) {
		return nil, fmt.Errorf("%w: a reader starts at %s or %s, and not at %q", ErrBadCursor, Oldest, Newest, from)
	}
	chains, err := c.countChains(ctx)
	if err != nil {
		return nil, err
	}
	starts, err := c.resolve(ctx, slices.Repeat([]Cursor{from}, chains), from)
	if err != nil {
		return nil, err
	}
	cursors := make([]Cursor, len(starts))
	for chain, s := range starts {
		cursors[chain] = s.cursor()
	}
	return cursors, nil
}

// countChains may give too few while no manager answers. The pages then tell of the rest.
func (c *Client) countChains(ctx context.Context) (int, error) {
	// Any node knows, so each try takes another key, lest one chain that is down hold up the rest.
	for attempt := 1; ; attempt++ {
		reply, err := c.doUpTo(ctx, 1, read, strconv.Itoa(attempt), []string{"PICKET", "CHAINS"})
		if !errors.Is(err, ErrUnavailable) {
			chains, _ := reply.AsInt64()
			return int(chains), err
		} else if !pause(ctx, attempt) {
			return 0, fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}

const (
	// maxOpenPages bounds the memory that a Follow takes, and the requests that it has in flight. Chains in trouble have as many again.
	maxOpenPages = 32
	// A chain that has been read to its end is asked again after minPoll, and ever more seldom while it stays quiet.
	minPoll, maxPoll = 20 * time.Millisecond, 250 * time.Millisecond
)

// Follow reads every chain's feed from its cursor, and passes each page to handle, one at a time. A chain's
// pages come in order, with no gap and no repeat. Its first always comes, and later ones if the cursor has moved.
// To resume exactly, save each page's Cursor together with whatever handle makes of it.
//
// It goes on through splits and merges, and each key's changes come once and in order. A chain that a split has made
// since the cursors were taken is read from its start, if its cursor is missing or empty.
//
// If any cursor is [Oldest] or [Newest], Follow first resolves those as [Client.Cursors] does, and passes on an empty
// page for each, so that the word is never saved beside a cursor that has moved.
//
// Follow waits out any outage. It ends with ctx, with handle's error, or with one such as [ErrFellOff].
// Its pages share connections with the Client's other reads, so give it a Client of its own if those are urgent.
func (c *Client) Follow(ctx context.Context, cursors []Cursor, handle func(Page) error) error {
	chains, err := c.countChains(ctx)
	if err != nil {
		return err
	}
	if chains != len(cursors) { // Only a split may be the reason.
		_, err := c.page(ctx, 1, read, "", min(chains, len(cursors)), First, "COUNT", "0")
		if errors.Is(err, ErrFellOff) {
			return err
		} else if err != nil && !errors.Is(err, ErrUnavailable) {
			return fmt.Errorf("%w: there are %d cursors for %d chains", ErrBadCursor, len(cursors), chains)
		}
	}
	cursors = slices.Clone(cursors)
	for chain, cursor := range cursors {
		cursors[chain] = cmp.Or(cursor, First)
	}
	if slices.ContainsFunc(cursors, isWord) {
		if cursors, err = c.replaceWords(ctx, cursors, handle); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	f := &follower{Client: c, open: make(chan struct{}, maxOpenPages), troubled: make(chan struct{}, maxOpenPages), pages: make(chan routedPage)}
	var readers sync.WaitGroup
	start := func(chain int, key string, cursor Cursor) {
		from := placeOf(cursor)
		f.passed.Store(chain, from.at)
		readers.Go(func() { stop(f.follow(ctx, chain, key, from)) })
	}
	for chain, key := range keysByChain(len(cursors)) {
		start(chain, key, cursors[chain])
	}
	for chains := len(cursors); ctx.Err() == nil; {
		select {
		case page := <-f.pages:
			for ; chains < page.Chains; chains++ {
				start(chains, strconv.Itoa(chains), First)
			}
			if page.early { // The chain that it waits for may be one of those.
				continue
			}
			if err := handle(page.Page); err != nil {
				stop(err)
			}
		case <-ctx.Done():
		}
	}
	stop(nil)
	readers.Wait()
	return context.Cause(ctx)
}

// replaceWords resolves the words among some cursors, and passes on each cursor that has changed.
func (c *Client) replaceWords(ctx context.Context, given []Cursor, handle func(Page) error) ([]Cursor, error) {
	starts, err := c.resolve(ctx, given, First)
	if err != nil {
		return nil, err
	}
	cursors := make([]Cursor, len(starts))
	for chain, s := range starts {
		if cursors[chain] = s.cursor(); chain >= len(given) || cursors[chain] == given[chain] {
			continue
		}
		page := Page{Chain: chain, Cursor: cursors[chain], Chains: len(starts)}
		if seq := seqOf(s.at); s.word == "" {
			page.Behind = 1 // Its end was not looked up, and must not seem to have been reached.
		} else if s.at != End && s.newest > seq {
			page.Behind = int64(s.newest - seq)
		}
		if err := handle(page); err != nil {
			return nil, err
		}
	}
	return cursors, nil
}

type follower struct {
	*Client
	// These are semaphores. Chains whose last read failed take turns among themselves, so that they hold up no others.
	open, troubled chan struct{}
	pages          chan routedPage
	passed         sync.Map // by chain, the Cursor up to which its changes have been handled
}

func (f *follower) follow(ctx context.Context, chain int, key string, from place) error {
	first, turns, via := true, f.open, read
	var awaited entryRef // for the page at this cursor
	for rest := time.Duration(0); rest == 0 && ctx.Err() == nil || wait.Sleep(ctx, rest); {
		turns <- struct{}{}
		// A page has no deadline. On a slow link it would still be sent, only to be thrown away.
		page, err := f.page(ctx, 1, via, key, chain, from.at)
		for errors.Is(err, ErrFellOff) {
			if err = f.slide(ctx, key, chain, &from, err); err != nil {
				break
			}
			page, err = f.page(ctx, 1, via, key, chain, from.at)
		}
		page.early = page.after != awaited && !f.hasPassed(page.after)
		if err == nil && (first || page.Cursor != from.at) {
			select {
			case f.pages <- page:
				if !page.early {
					f.passed.Store(chain, page.Cursor)
				}
			case <-ctx.Done():
			}
		}
		<-turns

		switch {
		case errors.Is(err, ErrUnavailable):
			if first { // The key was a guess, and may be of another chain that is down. Any node will do.
				key = strconv.Itoa(rand.Int())
			}
			rest, turns, via = min(max(2*rest, minPoll), maxPoll), f.troubled, troubledRead
			continue
		case err != nil:
			return err
		case page.early:
			f.await(ctx, page.after, chain)
			awaited, rest = page.after, 0
			continue
		case page.Cursor == End:
			<-ctx.Done()
		case page.Behind > 0:
			rest = 0
		case page.Cursor != from.at:
			rest = minPoll
		default:
			rest = min(max(2*rest, minPoll), maxPoll)
		}
		from, key, first, turns, via = place{at: page.Cursor}, cmp.Or(page.key, key), false, f.open, read
	}
	return ctx.Err()
}

func (f *follower) cursorOf(chain int) Cursor {
	stored, _ := f.passed.Load(chain)
	cursor, _ := stored.(Cursor)
	return cmp.Or(cursor, First)
}

func (f *follower) hasPassed(entry entryRef) bool {
	cursor := f.cursorOf(entry.chain)
	return cursor == End || seqOf(cursor) >= view.Seq(entry.seq)
}

// await returns once the reader has had a source's changes to the slots that it gave to the target, or ctx has ended.
//
// A restore numbers the source's entries anew, so its reader may never get to the given one. While that reader stands
// still, this asks whether the departure lies ahead of it at all. One chain gives slots to another only once.
func (f *follower) await(ctx context.Context, source entryRef, target int) {
	isOurs := func(h handOver) bool { return h.leaves && (h.other == target || h.other == unknownChain) }
	var last, searched Cursor
	for rest := minPoll; !f.hasPassed(source) && wait.Sleep(ctx, rest); rest = min(2*rest, maxPoll) {
		cursor := f.cursorOf(source.chain)
		if rest == maxPoll && cursor == last && cursor != searched {
			// The source's own reader reports an error that lasts.
			if found, err := f.handOversAfter(ctx, strconv.Itoa(rand.Int()), source.chain, cursor); err == nil {
				if !slices.ContainsFunc(found.ahead, isOurs) {
					return
				}
				searched = cursor
			}
		}
		last = cursor
	}
}

// entryRef is an entry of some chain's feed. The zero value is none.
type entryRef struct {
	chain int
	seq   uint64
}

// routedPage is a Page, with what only Follow needs.
type routedPage struct {
	Page
	key   string   // routes a request to the chain's members
	after entryRef // must be handled before this page, since slots have come from that chain
	early bool     // it must wait for changes in other chains
}

// page gives up after so many failed attempts.
func (c *Client) page(ctx context.Context, failures int, via kind, key string, chain int, cursor Cursor, options ...string) (routedPage, error) {
	request := append([]string{"PICKET", "FEED", strconv.Itoa(chain), string(cursor)}, options...)
	var reply rueidis.RedisMessage
	var err error
	for _, known := range [][]string{{"MOVES", "USERS", "TAGS"}, {"MOVES", "USERS"}, nil} { // Nodes of earlier releases know fewer.
		reply, err = c.doUpTo(ctx, failures, via, key, slices.Concat(request, known))
		if err == nil || !strings.Contains(err.Error(), "syntax error") {
			break
		}
	}
	return parsePage(chain, reply, err)
}

// slotKeys has a short key of each slot.
var slotKeys = sync.OnceValue(func() []string { return keysByChain(view.SlotCount) })

// keysByChain returns a key of each chain, by which to route its requests. After a split that is only a guess.
// A cluster can make more chains in its life than there are slots, and some then get the empty key.
func keysByChain(chains int) []string {
	keys := make([]string, chains)
	for n, missing := 0, min(chains, view.SlotCount); missing > 0; n++ {
		key := strconv.Itoa(n)
		if chain := view.EvenChain(view.SlotOf([]byte(key)), chains); keys[chain] == "" {
			keys[chain] = key
			missing--
		}
	}
	return keys
}

func parsePage(chain int, reply rueidis.RedisMessage, err error) (routedPage, error) {
	if err != nil {
		return routedPage{}, fmt.Errorf("chain %d: %w", chain, err)
	}
	var p parser
	parts := p.array(reply, 3)
	page := routedPage{Page: Page{Chain: chain, Cursor: Cursor(p.text(parts[0])), Behind: p.number(parts[2]), Chains: chain + 1}}
	if len(parts) >= 6 {
		page.Chains, page.key = int(min(p.number(parts[3]), view.MaxChainIDs)), slotKeys()[uint64(p.number(parts[5]))%view.SlotCount]
		if after := p.array(parts[4], 0); len(after) == 2 {
			page.after = entryRef{int(p.number(after[0])), uint64(p.number(after[1]))}
		}
	}
	for _, entry := range p.array(parts[1], 0) {
		parts := p.array(entry, 4)
		e := Entry{Cursor: Cursor(p.text(parts[0])), Time: time.UnixMilli(p.number(parts[1])), Changes: p.changes(parts[3])}
		if len(parts) > 4 {
			e.User = p.text(parts[4])
		}
		for _, request := range p.array(parts[2], 0) {
			words := append(p.texts(p.array(request, 2)), "")
			e.Requests = append(e.Requests, Request{ID: words[0], Outcome: words[1], Tag: words[2]})
		}
		page.Entries = append(page.Entries, e)
	}
	return page, p.err
}

// parser takes a nested reply apart. After its first error it returns zero values.
type parser struct{ err error }

func (p *parser) note(err error) {
	if err != nil && p.err == nil {
		p.err = fmt.Errorf("%w: the reply is malformed: %v", ErrInvalid, err)
	}
}

// array returns at least so many items.
func (p *parser) array(m rueidis.RedisMessage, least int) []rueidis.RedisMessage {
	items, err := m.ToArray()
	if p.note(err); len(items) < least {
		p.note(errors.New("an array is too short"))
		return make([]rueidis.RedisMessage, least)
	}
	return items
}

func (p *parser) text(m rueidis.RedisMessage) string {
	text, err := m.ToString()
	p.note(err)
	return text
}

func (p *parser) number(m rueidis.RedisMessage) int64 {
	n, err := m.ToInt64()
	p.note(err)
	return n
}

func (p *parser) texts(items []rueidis.RedisMessage) (texts []string) {
	for _, item := range items {
		texts = append(texts, p.text(item))
	}
	return texts
}

func (p *parser) changes(m rueidis.RedisMessage) (changes []Change) {
	for _, command := range p.array(m, 0) {
		words := p.texts(p.array(command, 2))
		changes = append(changes, Change{Command: words[0], Key: words[1], Args: words[2:]})
	}
	return changes
}
