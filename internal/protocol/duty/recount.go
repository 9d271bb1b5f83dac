package duty

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// What cannot be read is left to be mended for recountRetryAfter, which doubles up to recountLongestWait.
const (
	recountRetryAfter  = time.Minute
	recountLongestWait = 24 * time.Hour
)

// recount mends the hashes that an earlier release has left wrong (E5).
//
// It counts outside the replica, in the applied state, which holds all up to its own last entry. So it first moves
// up to a wrong hash, and then counts that again, while it watches the log for the one write that would void the result.
type recount struct {
	pacer *Pacer
	fetch Fetch

	at       command.Recount
	known    bool          // at and unread stand for what the state has
	watched  bool          // at is this head's own, and the key at.Next has not been removed since
	startsAt time.Duration // on the steady clock
	page     *page         // nil unless one is being read, or has been
	most     int           // keys in the next page, unless it is 0

	// unread is the first place that damage has hidden, or nil. The walk goes on, and comes back to it (D1). The state has that place meanwhile.
	unread []byte
	waited time.Duration // before it last came back
}

type page struct {
	command.Counted
	read atomic.Bool
}

// Recount returns the duty that a head needs beside All if its data may be from an earlier release.
// All the heads of a node share the pacer, which is not that of expiry.
func Recount(pacer *Pacer, fetch Fetch) chain.Duty {
	return &recount{pacer: pacer, fetch: fetch}
}

func (r *recount) Due(turn kv.Turn) bool {
	switch {
	case !r.known:
		return true
	case r.page != nil:
		return r.page.read.Load()
	}
	return len(r.at.Next) > 0 && turn.Steady >= r.startsAt
}

func (r *recount) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	if !r.known {
		var found bool
		r.at, found = command.RecountIn(state)
		if r.known, r.watched, r.page, r.unread = true, false, nil, nil; found {
			return nil
		}
		r.at = command.NewRecount(state)
		return r.at.Store(state)
	}
	if r.page == nil {
		r.startPage()
		return nil
	}
	p := r.page
	r.page, r.most = nil, p.Listed
	r.startsAt = r.pacer.book(turn.Steady, p.Work)
	var effects kv.Batch
	if p.Wrong && r.watched && bytes.Equal(p.Next, r.at.Next) {
		effects, p.Next = p.Mend(state), append(p.Next, 0)
	}
	r.at.Next, r.watched = p.Next, true
	if r.unread == nil {
		r.unread = p.Unread
	}
	stored := r.at
	if r.unread != nil {
		stored.Next = r.unread
		if len(r.at.Next) == 0 {
			r.waited = min(max(2*r.waited, recountRetryAfter), recountLongestWait)
			r.at, r.unread, r.startsAt = stored, nil, turn.Steady+r.waited
		}
	}
	return append(effects, stored.Store(state)...)
}

func (r *recount) startPage() {
	at, most, p := r.at, r.most, new(page)
	r.page = p
	r.fetch(func(applied kv.Reader) {
		p.Counted = at.Page(applied, most)
		p.read.Store(true)
	})
}

func (r *recount) Logged(entry kv.Entry) {
	if command.EndsRecount(entry.Effects) {
		r.known = false
	}
	if !r.watched || len(r.at.Next) == 0 {
		return
	}
	for op := range entry.Effects.Ops() {
		if op.Kind != kv.Put && len(op.Field) == 0 && bytes.Equal(op.Key, r.at.Next) {
			r.watched = false
		}
	}
}
