package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A page names the entry of another chain that must come before it. That is not enough once ageing or a restore has
// taken either entry. Such a page instead waits until no hand-over of an earlier epoch is still to be handled (F6).
// The earliest of those waits for nothing, so chains never wait for each other.
//
// A held page ages, so it must not wait for the recent moves of other chains, whose epochs may well be low. It passes
// over a release whose target has the acquire still ahead. That target's reader will wait for it, and if the slots came
// on to the page's chain, then a later release on their way holds the page.

// ahead is a reply to NEXTMOVE. The zero value is that of a node which is too old to know the option.
type ahead struct {
	at    Cursor
	what  string // follows at: OUT, IN, NONE or MORE
	epoch view.Epoch
	whole bool // the chain had no hand-over before the cursor that was asked about
	asked time.Time

	unrelated chainSet // no slot can have come from these
	reach     int64    // the last slot that goes OUT or comes IN
	past      Cursor   // just after that hand-over
	other     int      // the chain that those slots go to, or come from
}

// chainSet has a bit for each chain, lowest first.
type chainSet string

func (s chainSet) has(chain int) bool { return chain/8 < len(s) && s[chain/8]>>(chain%8)&1 == 1 }

// lookout has the latest that is known of what lies ahead in one chain's feed.
type lookout struct {
	sync.Mutex
	ahead
}

// search names a lookout. It begins at the chain's reader, or else past one of its hand-overs.
type search struct {
	chain int
	past  Cursor
}

// hold is what a page waits for. The zero value is nothing.
type hold struct {
	chain  int // the page's own
	after  entryRef
	epoch  view.Epoch // 0 if only after is known
	chains int        // if not 0, it waits for all of so many, and not only for that of after
	except chainSet
	slot   int64 // hand-overs of slots below this one hold nothing up
}

func positionOf(cursor Cursor) (at view.Position) {
	fmt.Sscanf(string(cursor), "%d-%d-", &at.View, &at.Seq)
	return at
}

func isStart(cursor Cursor) bool { return cursor == Oldest || cursor == First }

func (f *follower) cursorOf(chain int) Cursor {
	stored, _ := f.passed.Load(chain)
	cursor, _ := stored.(Cursor)
	return cmp.Or(cursor, First)
}

func (f *follower) hasPassed(entry entryRef) bool {
	cursor := f.cursorOf(entry.chain)
	return cursor == End || positionOf(cursor).Seq >= view.Seq(entry.seq)
}

// holdOf returns what a page that has just been read from the cursor must wait for. It sets page.oldest.
func (f *follower) holdOf(ctx context.Context, page *routedPage, cursor Cursor) (h hold, _ error) {
	if !f.hasPassed(page.after) {
		h.after = page.after
		if isStart(f.cursorOf(page.after.chain)) { // That chain may itself be waiting for the slots' older changes.
			h.chains = page.Chains
		}
	}
	if isStart(cursor) && page.key != "" { // A page with no key is from a release that moves no slots.
		start, err := f.askAhead(ctx, page.key, page.Chain, cursor, "COUNT", "0")
		if err != nil || start.what == "" {
			return hold{after: h.after}, err
		}
		if cursor == Oldest {
			page.oldest, h.slot = start.at, page.slot
		}
		cursor = start.at
		if !start.whole {
			h.chains, h.except = page.Chains, start.unrelated
		}
	}
	if h.chains == 0 && h.after == (entryRef{}) {
		return hold{}, nil
	}
	h.chain = page.Chain
	next, err := f.nextMove(ctx, page.key, search{chain: page.Chain}, cursor, time.Now(), 0)
	switch {
	case err != nil || next.what == "":
		return hold{after: h.after}, err
	case next.what == "NONE", next.what == "IN" && next.at == cursor:
		h.epoch = next.epoch
	default:
		h.epoch = next.epoch - 1
	}
	return h, nil
}

// await returns once a chain's hold has ended, or ctx has. It reports whether any chain kept it waiting.
//
// It fails if the held page, which is at a cursor, leaves the feed. Two chains that wait for each other's searches would otherwise never say so.
func (f *follower) await(ctx context.Context, key string, chain int, at Cursor, h hold) (waited bool, _ error) {
	const firstLook, rarestLooks = time.Second, 30 * time.Second
	look := firstLook
	since, other, end := time.Now(), 0, h.chains
	if h.chains == 0 {
		other, end = h.after.chain, h.after.chain+1
	}
	for rest := minPoll; other < end && ctx.Err() == nil; {
		if other == chain || h.except.has(other) || f.isClear(ctx, other, h, since) {
			other++
			continue
		}
		if time.Since(since) >= look {
			if _, err := f.page(ctx, 1, troubledRead, key, chain, at, "COUNT", "1"); errors.Is(err, ErrFellOff) {
				return true, err
			}
			look = time.Since(since) + min(look, rarestLooks)
		}
		wait.Sleep(ctx, rest)
		rest, waited = min(2*rest, maxPoll), true
	}
	return waited, nil
}

// isClear reports whether a chain has nothing left that must come before a page which has been held since then.
func (f *follower) isClear(ctx context.Context, chain int, h hold, since time.Time) bool {
	if h.epoch == 0 {
		return chain != h.after.chain || f.hasPassed(h.after)
	}
	next, err := f.findMove(ctx, chain, since, h.epoch, func(move ahead) bool {
		return move.what == "OUT" && move.reach >= h.slot && (move.other == h.chain || !f.isAwaited(ctx, chain, move))
	})
	switch {
	case err != nil: // That chain's own reader reports it, if it lasts.
		return false
	case next.what == "":
		return chain != h.after.chain || f.hasPassed(h.after)
	}
	return next.what == "NONE" || next.epoch > h.epoch
}

// isAwaited reports whether the target of a chain's OUT is known to have the IN ahead of its reader.
func (f *follower) isAwaited(ctx context.Context, chain int, out ahead) bool {
	arrives := func(move ahead) bool {
		return move.whole || move.what == "IN" && move.epoch == out.epoch && move.other == chain
	}
	next, err := f.findMove(ctx, out.other, time.Now(), out.epoch, arrives)
	return err == nil && arrives(next)
}

// findMove returns the first hand-over ahead of a chain's reader that is wanted, or else what follows those up to the epoch.
func (f *follower) findMove(ctx context.Context, chain int, since time.Time, epoch view.Epoch, wanted func(ahead) bool) (ahead, error) {
	key := strconv.Itoa(rand.Int())
	next, err := f.nextMove(ctx, key, search{chain: chain}, f.cursorOf(chain), since, epoch)
	for err == nil && next.past != "" && next.epoch <= epoch && !wanted(next) {
		next, err = f.nextMove(ctx, key, search{chain, next.past}, next.past, since, epoch)
	}
	return next, err
}

// nextMove finds the first hand-over after a cursor. An earlier NONE stands if it is from since or later,
// or if the chain had by then reached the given epoch, which may be 0 for none.
func (f *follower) nextMove(ctx context.Context, key string, s search, cursor Cursor, since time.Time, epoch view.Epoch) (ahead, error) {
	stored, _ := f.lookouts.LoadOrStore(s, new(lookout))
	l := stored.(*lookout)
	l.Lock()
	defer l.Unlock()
	switch {
	case l.what == "NONE" && (l.asked.After(since) || epoch > 0 && l.epoch >= epoch):
		return l.ahead, nil
	case l.what == "" || cursor == End || positionOf(cursor).Compare(positionOf(l.at)) > 0:
	case l.what == "NONE":
		cursor = l.at
	default:
		return l.ahead, nil
	}
	for {
		var err error
		if l.ahead, err = f.askAhead(ctx, key, s.chain, cursor); l.what != "MORE" {
			return l.ahead, err
		}
		cursor = l.at
	}
}

func (f *follower) askAhead(ctx context.Context, key string, chain int, cursor Cursor, options ...string) (ahead, error) {
	asked := time.Now()
	reply, err := f.doUpTo(ctx, 1, read, key, append([]string{"PICKET", "FEED", strconv.Itoa(chain), string(cursor), "MOVES", "NEXTMOVE"}, options...))
	switch {
	case err != nil && strings.Contains(err.Error(), "syntax error"):
		return ahead{}, nil
	case errors.Is(err, ErrFellOff) && f.cursorOf(chain) == Oldest: // The oldest entry went meanwhile.
		return ahead{}, ErrUnavailable
	case err != nil:
		return ahead{}, fmt.Errorf("chain %d: %w", chain, err)
	}
	var p parser
	parts := p.array(reply, 0)
	if len(parts) != 4 && len(parts) != 5 {
		return ahead{}, p.err
	}
	next := ahead{Cursor(p.text(parts[0])), p.text(parts[1]), view.Epoch(p.number(parts[2])), p.number(parts[3]) == 1, asked, "", 0, "", 0}
	if len(parts) > 4 && (next.what == "OUT" || next.what == "IN") {
		move := p.array(parts[4], 3)
		next.reach, next.past, next.other = p.number(move[0]), Cursor(p.text(move[1])), int(p.number(move[2]))
	} else if len(parts) > 4 {
		next.unrelated = chainSet(p.text(parts[4]))
	}
	if p.err != nil {
		return ahead{}, p.err
	}
	return next, nil
}
