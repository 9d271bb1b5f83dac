// Package wake tells the connections that wait for a stream when to look at it again.
//
// A wake-up is only a hint. It carries no data, and the read that follows it is an ordinary one, so a hint that is
// early, late, lost or for another key with the same hash costs time at most. A node that is a member of the stream's
// chain hears of entries as it applies them. Any other asks a member to pass its hints on (line.go).
package wake

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// MaxWaits is how many streams a node's clients may wait for together. A stream counts once for each of them.
	MaxWaits = 100_000

	checkRoutesEvery = 20 * time.Millisecond
	// restAfter is how long the lines stay open once nobody waits.
	restAfter = 30 * time.Second
)

var errFull = fmt.Errorf("ERR this node's clients already wait for %d streams; use another node", MaxWaits)

// Dial connects to the named node, which hands its end of the connection to Board.Serve.
type Dial func(ctx context.Context, node string) (net.Conn, error)

// Board lists who waits for which stream at one node. It is safe for concurrent use.
type Board struct {
	node    *backend.Node
	dial    Dial
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	listed atomic.Int64 // the watches and the askers

	mu      sync.Mutex
	watches map[uint64]*watch  // of this node's clients, by the hash of the kv key
	askers  map[uint64][]*line // other nodes, likewise
	waits   int
	waiters int
	routes  map[view.ChainID]route // nil while keepRoutes is not running
	lines   map[string]*line       // those that this node has dialled
}

// watch is one stream's waiters.
type watch struct {
	slot    view.Slot
	route   route
	waiters map[*Waiter]struct{}
}

// route is where a chain's hints come from. Hints may be lost while it changes, so a new one starts with a wake-up.
type route struct {
	chain view.ChainID
	view  view.Number
	line  *line // nil for this node's own replica
}

// Waiter is one request's place on the board.
type Waiter struct {
	hashes []uint64
	wake   func()
	woken  atomic.Bool
}

// Woken reports whether there has been a hint since it was last called.
func (w *Waiter) Woken() bool { return w.woken.Swap(false) }

// NewBoard returns an empty board, which runs nothing until somebody waits.
func NewBoard(node *backend.Node, dial Dial) *Board {
	b := &Board{node: node, dial: dial, watches: map[uint64]*watch{}, askers: map[uint64][]*line{}, lines: map[string]*line{}}
	b.ctx, b.stop = context.WithCancel(context.Background())
	return b
}

// Close must come after the last Add.
func (b *Board) Close() {
	b.stop()
	b.running.Wait()
}

// Add has wake called whenever one of a slot's streams may have gained an entry. It must come before the first look
// at them, and the node must have a map. The function must not block.
func (b *Board) Add(slot view.Slot, keys [][]byte, wake func()) (*Waiter, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waits+len(keys) > MaxWaits {
		return nil, errFull
	}
	if b.routes == nil {
		b.routes = map[view.ChainID]route{}
		b.running.Go(b.keepRoutes)
	}
	waiter := &Waiter{wake: wake}
	for _, key := range keys {
		hash := xxhash.Sum64(key)
		w := b.watches[hash]
		if w == nil {
			w = &watch{slot: slot, waiters: map[*Waiter]struct{}{}}
			b.watches[hash] = w
			b.listed.Add(1)
			b.reroute(hash, w)
		}
		w.waiters[waiter] = struct{}{}
		waiter.hashes = append(waiter.hashes, hash)
	}
	b.waits += len(keys)
	b.waiters++
	return waiter, nil
}

// Remove must follow each Add, once.
func (b *Board) Remove(waiter *Waiter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waits -= len(waiter.hashes)
	b.waiters--
	for _, hash := range waiter.hashes {
		w := b.watches[hash]
		if w == nil { // The request named the stream twice.
			continue
		}
		delete(w.waiters, waiter)
		if len(w.waiters) > 0 {
			continue
		}
		delete(b.watches, hash)
		b.listed.Add(-1)
		if w.route.line != nil {
			w.route.line.send(forget, hash)
		}
	}
}

// Waiters counts the requests that wait.
func (b *Board) Waiters() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiters
}

// Listed counts the streams that are waited for, here and by each other node.
func (b *Board) Listed() int { return int(b.listed.Load()) }

// Applied must follow the applying of committed entries to any of the node's replicas. A nil Board has nobody to wake.
func (b *Board) Applied(entries []kv.Entry) {
	if b == nil || b.Listed() == 0 {
		return
	}
	for i := range entries {
		var last uint64
		for op := range entries[i].Effects.Ops() {
			if !command.AddsToStream(op) {
				continue
			}
			if hash := xxhash.Sum64(op.Key); hash != last {
				last = hash
				b.announce(hash)
			}
		}
	}
}

func (b *Board) announce(hash uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.watches[hash].wake()
	for _, l := range b.askers[hash] {
		l.send(hint, hash)
	}
}

func (w *watch) wake() {
	if w == nil {
		return
	}
	for waiter := range w.waiters {
		if !waiter.woken.Swap(true) {
			waiter.wake()
		}
	}
}

// reroute gives a watch the present route of its slot. It needs the lock.
func (b *Board) reroute(hash uint64, w *watch) {
	id, _ := b.node.ChainOf(w.slot)
	r, known := b.routes[id]
	if !known {
		r = b.chooseRoute(id)
		b.routes[id] = r
	}
	if r == w.route {
		return
	}
	if w.route.line != nil {
		w.route.line.send(forget, hash)
	}
	w.route = r
	if r.line != nil {
		r.line.send(ask, hash) // Its first hint comes at once.
	} else {
		w.wake()
	}
}

// chooseRoute prefers this node, and then the tail, which is the first to know of a commit.
func (b *Board) chooseRoute(id view.ChainID) route {
	v := b.node.View(id)
	r := route{chain: id, view: v.Number}
	if slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Node == b.node.Name }) {
		return r
	}
	for _, member := range slices.Backward(v.Members) {
		r.line = b.lineTo(member.Node)
		if !r.line.broken() {
			break
		}
	}
	return r
}

// keepRoutes follows the views, the moves of slots and the lines' failures, until nobody has waited for a while.
func (b *Board) keepRoutes() {
	var seen *view.Map
	for used, resting := time.Now(), false; !resting && wait.Sleep(b.ctx, checkRoutesEvery); {
		b.mu.Lock()
		if m := b.node.Map(); b.renewRoutes() || m != seen {
			seen = m
			b.rerouteAll()
		}
		if b.waiters > 0 {
			used = time.Now()
		}
		resting = time.Since(used) > restAfter
		if resting {
			b.routes = nil
			for _, l := range b.lines {
				l.end()
			}
			clear(b.lines)
		}
		b.mu.Unlock()
	}
}

func (b *Board) renewRoutes() (changed bool) {
	for id, old := range b.routes {
		if old.view != b.node.ViewNumber(id) || old.line != nil && old.line.broken() {
			b.routes[id] = b.chooseRoute(id)
			changed = changed || b.routes[id] != old
		}
	}
	return changed
}

// rerouteAll lets go of the lock between watches, since a replica may be waiting for it in Applied.
func (b *Board) rerouteAll() {
	for hash, w := range b.watches {
		b.reroute(hash, w)
		b.mu.Unlock()
		b.mu.Lock()
	}
}
