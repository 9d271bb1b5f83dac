package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/eventloop"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// rounds has the log and the links keep to the event loop's pace.Schedule.
//
// On a quiet node the log syncs as soon as it has an entry, and the replicas hear of that at once. On a busy one the log
// starts a sync once in a round. The replicas hear of it in the next exchange, and only then make its keys dirty (W3).
// From that exchange until the next sync begins, entries leave after each turn, so each member's sync has the same ones.
type rounds struct {
	turnsEnd *eventloop.Task // runs after the tasks that were ready when it was woken
	links    links
	loop     *eventloop.Loop
	tell     func([]upcoming)
	maySync  wait.Signal
	// exchangedAt is when the last exchange ended, or 0 once marks have come since.
	exchangedAt atomic.Int64

	mu      sync.Mutex
	untold  []upcoming
	missed  bool // there has been an exchange since the log was last let go
	stopped bool
}

// links are a node's, as its rounds use them.
type links interface {
	// paceLinks sends all that is queued, and sets the pace from now on.
	paceLinks(peer.Pace)
	// sendHeld sends all that is queued.
	sendHeld()
	// endTurn sends what has waited for the end of a turn.
	endTurn()
}

func (n *node) paceLinks(p peer.Pace) { n.withMesh(func(m *peer.Mesh) { m.SetPace(p) }) }
func (n *node) sendHeld()             { n.withMesh((*peer.Mesh).FlushAll) }
func (n *node) endTurn()              { n.withMesh((*peer.Mesh).EndTurn) }

// withMesh does nothing until the node has joined its cluster.
func (n *node) withMesh(do func(*peer.Mesh)) {
	if c := n.cluster.Load(); c != nil {
		do(c.mesh)
	}
}

func (n *node) startRounds() {
	n.loop = eventloop.New()
	n.rounds = newRounds(n.loop, n.Round, n, tellSynced)
}

func newRounds(loop *eventloop.Loop, period time.Duration, links links, tell func([]upcoming)) *rounds {
	r := &rounds{loop: loop, links: links, tell: tell, maySync: wait.NewSignal(), turnsEnd: loop.NewTask()}
	loop.KeepRounds(period, func() { r.exchange(peer.ByTurn) }, r.beginSync)
	r.turnsEnd.Start(links.endTurn)
	return r
}

// afterSync follows each group commit, in the log's goroutine.
//
// Only a star gains by marking late. A line's marks take several hops, or cross regions, and a lone member sends none.
func (n *node) afterSync(entries int) {
	atOnce := slices.ContainsFunc(n.synced, func(u upcoming) bool {
		v := n.View(u.replica.id)
		return !v.Star || len(v.Members) == 1
	})
	n.rounds.afterSync(n.synced, entries, atOnce)
	n.synced = n.synced[:0]
}

// afterSync has the replicas told of a sync, at once or in its round. It returns when the next is due.
func (r *rounds) afterSync(synced []upcoming, entries int, atOnce bool) {
	r.mu.Lock()
	r.untold = append(r.untold, synced...)
	waits := !r.stopped && r.loop.NoteWrites(entries)
	if !waits || atOnce || r.missed { // After a missed exchange, the other members' keys are dirty already.
		r.tellUntold()
		r.links.sendHeld()
	}
	r.mu.Unlock()
	if waits {
		<-r.maySync
		r.mu.Lock()
		r.missed = false
		r.mu.Unlock()
	}
}

func (r *rounds) exchange(then peer.Pace) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed = true
	r.tellUntold()
	r.links.paceLinks(then)
	r.exchangedAt.Store(int64(now()))
}

// noteMarks times the way from the peers, whose exchanges fall together with this node's.
func (r *rounds) noteMarks(arrived chain.Time) {
	if at := r.exchangedAt.Load(); at != 0 && r.exchangedAt.CompareAndSwap(at, 0) {
		r.loop.NoteHop(arrived - chain.Time(at))
	}
}

func (r *rounds) beginSync(inRounds bool) {
	r.maySync.Wake()
	if inRounds {
		r.links.paceLinks(peer.ByRound)
	} else { // A sync that has ended since the last exchange would wait for another in vain.
		r.exchange(peer.AtOnce)
	}
}

// stop must come before the loop or the store closes. From then on the log waits for nothing.
func (r *rounds) stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopped = true
	r.tellUntold()
	r.maySync.Wake()
}

func (r *rounds) tellUntold() {
	r.tell(r.untold)
	clear(r.untold)
	r.untold = r.untold[:0]
}

// tellSynced leaves the replicas' messages queued.
func tellSynced(synced []upcoming) {
	for group := range slices.Chunk(synced, peer.GroupSize) {
		expect(group)
		at := now()
		for _, u := range group {
			r, ticket := u.replica, u.prospect.Ticket
			if !r.tryStep(func(logic *chain.Replica) { logic.Synced(at, ticket) }) {
				r.post(func(logic *chain.Replica) { logic.Synced(now(), ticket) })
			}
		}
	}
}
