package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// followingAndErasing is the story in which each chain's feed has a reader, and a player who is erased again and again.
func (w *world) followingAndErasing() {
	w.boot()
	for _, o := range w.chains {
		o.follower = &follower{oracle: o, cursor: "OLDEST", outcomes: map[string][]string{}}
		w.after(0, o.follower.poll)
		w.after(0, o.newTenant().start)
	}
	w.injectFaults(faults)
	w.calm()
	w.checkFeeds()
}

// checkFeeds runs once every chain has mended, and again after the deaths with which a calm may end.
func (w *world) checkFeeds() {
	for _, o := range w.chains {
		if o.follower != nil && !o.awaitsOperator {
			o.follower.finish()
		}
	}
}

// readAnything is a read of every key on some replica, in the steps that internal/server takes.
// read returns what to do if the lease is then confirmed.
func (o *oracle) readAnything(read func(*replica) (answer func())) {
	if len(o.replicas) == 0 {
		return
	}
	rd := &anyKeyRead{oneOf(o.world, o.replicas...), read}
	rd.after(0, func() {
		if ticket, current := rd.logic.Gate().Admit(nil, chain.JustNow); current {
			rd.Ready(ticket, nil)
			return
		}
		rd.logic.Await(rd.time(), rd)
		rd.inspect()
	})
}

type anyKeyRead struct {
	*replica
	read func(*replica) (answer func())
}

func (*anyKeyRead) Keys() [][]byte      { return nil }
func (*anyKeyRead) Arrived() chain.Time { return chain.JustNow }

func (rd *anyKeyRead) Ready(ticket chain.Ticket, err error) {
	if err != nil {
		return
	}
	rd.after(rd.hesitation(), func() {
		if answer := rd.read(rd.replica); rd.logic.Gate().Confirm(rd.time(), ticket) {
			answer()
		}
	})
}

// checkRunningTime is F4. With more, the feed would drop entries early.
func (o *oracle) checkRunningTime(e kv.Entry) {
	stretch := kv.RunningTimeIn(e.Effects)
	if o.ran += stretch; stretch < 0 || float64(o.ran) > (1+chain.MaxDrift)*float64(o.now) {
		o.fail(FeedAges, "%v logs %v, which makes %v", e.Position, stretch, o.ran)
	}
}

// history is a kv.History whose blocks are short, and now and then unreadable. A snapshot brings it along whole.
type history struct{ *replica }

func (h history) Newest() view.Position { return positionAt(h.stored().entries, h.stored().applied) }
func (h history) GiveUp(view.Seq)       {}

func (h history) Oldest() view.Position { return view.Position{} }

func (h history) Entries(from view.Seq) []kv.Entry {
	if s := h.stored(); from <= s.applied && !h.chance(0.05) {
		return s.entries[from-1 : min(s.applied, from+3)]
	}
	return nil
}

// follower reads a chain's feed, each page from whichever replica it happens to ask.
type follower struct {
	*oracle
	cursor   string
	had      view.Position       // the last entry
	outcomes map[string][]string // by request ID
}

func (f *follower) poll() {
	f.after(f.upTo(4*f.shape.thinkTime), f.poll)
	f.ask()
}

func (f *follower) ask() {
	cursor, committed := f.cursor, f.last()
	feed, err := command.ParseFeed(bytes.Fields(fmt.Appendf(nil, "%d %s COUNT %d RAW", f.id, cursor, 1+f.rand.IntN(20))), f.shape.settings)
	if err != nil {
		f.fail(FeedWhole, "chain %d's cursor %s gets %v", f.id, cursor, err)
	}
	f.readAnything(func(r *replica) func() {
		page, err := feed.Page(history{r}, nil)
		return func() {
			switch {
			case err == command.ErrFellOff || cursor != f.cursor: // It asks again, or has done so.
			case err != nil:
				f.fail(FeedWhole, "%v answers cursor %s with %v", r, cursor, err)
			default:
				f.take(r, parseReply(page), committed)
			}
		}
	})
}

// take checks a page, for which the follower asked when the chain had committed up to a position.
func (f *follower) take(from *replica, page reply, committed view.Position) {
	for _, entry := range page.items[1].items {
		next := positionAt(f.history, f.had.Seq+1)
		if next.Seq == 0 || entry.items[4].text != string(f.history[f.had.Seq].Effects) {
			f.fail(FeedWhole, "%v gives entry %s after %v", from, entry.items[0].text, f.had)
		}
		f.reachIf(f.had.Seq > 0 && next.View > f.had.View, FeedAcrossViews)
		f.had = next
		for _, request := range entry.items[2].items {
			id := request.items[0].text
			if stage, _, _ := strings.Cut(request.items[1].text, " "); stage == "PENDING" || strings.HasSuffix(stage, "DELIVERED") {
				id += " " + strings.TrimPrefix(stage, "UN") // A transfer shows once for each of its stages.
			} else if stage == "SETTLED" || strings.HasSuffix(stage, "PAID") {
				id += " " + strings.TrimPrefix(request.items[1].text, "UN") // These have their part's number (T9).
			}
			if f.outcomes[id] = append(f.outcomes[id], request.items[1].text); len(f.outcomes[id]) > 1+f.clients.namesakes[id] {
				f.fail(FeedWhole, "%v gives request %s a second time", from, id)
			}
		}
	}
	if f.cursor = page.items[0].text; page.items[2].text == "0" && f.had.Seq < committed.Seq {
		f.fail(FeedCurrent, "%v ends its feed at %v, although %v had committed", from, f.had, committed)
	}
	if page.items[2].text != "0" { // Otherwise a chain could write faster than its feed is read.
		f.after(f.hop(), f.ask)
	}
}

// finish reads to the end, and holds the feed against what the clients were told.
func (f *follower) finish() {
	var answered []*order
	for _, a := range f.accounts {
		answered = append(answered, slices.DeleteFunc(slices.Clone(a.orders), func(o *order) bool { return o.reply == nil })...)
	}
	end := f.last()
	if !f.runUntil(10*resumeWithin, func() bool { return f.had.Seq >= end.Seq }) {
		f.fail(FeedWhole, "chain %d's reader is stuck at %v", f.id, f.had)
	}
	unmatched := maps.Clone(f.outcomes)
	for _, o := range answered {
		outcomes := unmatched[o.id]
		i := slices.IndexFunc(outcomes, func(outcome string) bool { return (outcome == "OK") == (o.reply[0] == '*') })
		if i < 0 {
			f.fail(FeedWhole, "%s was answered %q, and the feed says %q", o.id, o.reply, f.outcomes[o.id])
		}
		unmatched[o.id] = slices.Concat(outcomes[:i], outcomes[i+1:])
	}
}

// reply is a RESP2 reply: an array, or the text of anything else.
type reply struct {
	text  string
	items []reply
}

func parseReply(encoded []byte) reply {
	r, _ := cutReply(encoded)
	return r
}

func cutReply(encoded []byte) (r reply, rest []byte) {
	line, rest, _ := bytes.Cut(encoded, []byte("\r\n"))
	n, _ := strconv.Atoi(string(line[1:]))
	switch {
	case line[0] == '*':
		r.items = make([]reply, n)
		for i := range r.items {
			r.items[i], rest = cutReply(rest)
		}
	case line[0] != '$':
		r.text = string(line[1:])
	case n >= 0:
		r.text, rest = string(rest[:n]), rest[n+2:]
	}
	return r, rest
}
