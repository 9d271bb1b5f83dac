package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/net/dial"
	"github.com/tallow-arcade/picket/internal/net/near"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// attemptTimeout is how long a connection may be silent while it owes a reply. A node that runs answers within 1.5 s,
	// but counts no time behind the connection's earlier requests, so neither does this.
	attemptTimeout = 2 * time.Second
	// connectTimeout is longer, because a node checks a password with a slow hash, one
	// at a time. A request does not wait that long, but tries another node meanwhile.
	connectTimeout = 15 * time.Second
	// A long request may meet silence for firstVouching times attemptTimeout. After maxDoublings, rueidis's own limit of 150 s comes first.
	firstVouching, maxDoublings = 4, 5
	doublingsLast               = 10 * time.Minute
	// maxUnanswered keeps a link's requests within rueidis's queue of 1,024, in which a request waits for room whatever its context says.
	maxUnanswered = 1000
)

var (
	errStillConnecting = errors.New("the connection is not ready yet")
	errRedial          = errors.New("the connection broke while it was idle")
	errOtherCluster    = errors.New("the node is of another cluster")
	errSilent          = errors.New("the node has stopped answering")
)

// links holds the connections, each made when it is first needed.
//
// They are rueidis's single-node clients. Its cluster client gives all the
// chains of one head the same replicas, and learns of a new head up to a second late.
type links struct {
	options Options
	timeout time.Duration // attemptTimeout, except in tests
	// doublings counts the times that a vouched link stayed silent for longer than it was given, the last at doubledAt.
	doublings atomic.Int32
	doubledAt atomic.Int64
	paces     [quickRead + 1]pace // by kind
	// cluster is that of the first node that named one. No connection to a node of another is ever used.
	cluster atomic.Pointer[string]

	// closing ends with close.
	closing context.Context
	stop    context.CancelFunc

	mu   sync.RWMutex
	open map[linkID]*link // nil once closed
}

// Replies on a connection keep their order, so each kind of request has its own. Reads
// then wait neither behind a write's disk syncs, nor behind a read that is dirty or large.
type linkID struct {
	addr string
	kind kind
}

type link struct {
	dialed chan struct{} // closed once conn and err are set
	conn   rueidis.Client
	err    error
	// places has an element for each request that has no reply yet. Those whose callers have left are counted in abandoned too.
	places    chan struct{}
	abandoned atomic.Int32
	uploads   uploads
	// hasSocket is set by the first and only dial.
	hasSocket atomic.Bool
	// heardAt is when the node last sent anything, as the time since started.
	heardAt atomic.Int64
	// vouchedAt is when its node last answered on another link, likewise. That no longer counts once the link is forsaken.
	vouchedAt atomic.Int64
	forsaken  atomic.Bool
	// nudges counts those that have no reply yet, and the last was sent at nudgedAt.
	nudges   atomic.Int32
	nudgedAt atomic.Int64
}

var started = time.Now()

// untilSilent returns a context that ends once the node has sent nothing for the timeout,
// or sooner if its reply is overdue and the watcher says that another node has taken its place.
// With a pace, the same timer first acts on a reply that is merely late, so a prompt one pays nothing for that.
func (l *link) untilSilent(caller context.Context, timeout time.Duration, usual *pace, w watcher) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(caller)
	began := time.Since(started)
	var check func()
	check = func() {
		silence := time.Since(started) - max(began, time.Duration(l.heardAt.Load()), time.Duration(l.vouchedAt.Load()))
		if ctx.Err() != nil || silence >= timeout && silence >= timeout+l.uploads.mayTake(timeout) || silence >= near.Overdue && w.failedOver() {
			cancel(nil)
		} else {
			time.AfterFunc(max(near.Overdue-silence, near.RecheckEvery), check)
		}
	}
	if usual == nil {
		first := time.AfterFunc(near.Overdue, check)
		return ctx, func() { first.Stop(); cancel(nil) }
	}
	first := time.AfterFunc(min(usual.lateAfter(), near.Overdue), func() {
		if ctx.Err() != nil {
			return
		}
		l.nudge()
		w.late(cancel)
		check()
		if wait.Sleep(ctx, usual.lateAfter()) { // The nudge may be lost too, or have come before the reply was sent.
			l.nudge()
		}
	})
	return ctx, func() {
		first.Stop()
		cancel(nil)
		if rand.N(sampledOneIn) == 0 {
			usual.note(time.Since(started) - began)
		}
	}
}

// hasLeft reports whether a request's caller no longer wants the reply, given the context from untilSilent.
func hasLeft(caller, ctx context.Context) bool {
	_, answered := context.Cause(ctx).(overtaken)
	return answered || caller.Err() != nil
}

// heardConn keeps its link's heardAt.
type heardConn struct {
	net.Conn
	link *link
}

func (c heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.link.heardAt.Store(int64(time.Since(started)))
	c.link.forsaken.Store(false)
	return n, err
}

// dialSocket does not let rueidis redial, since another cluster's node may have the address by then.
func (l *link) dialSocket(ctx context.Context, addr string, dialer *net.Dialer, config *tls.Config) (net.Conn, error) {
	if l.hasSocket.Swap(true) {
		return nil, errRedial
	}
	conn, err := dial.Server(ctx, addr, dialer, config)
	if err != nil {
		return nil, err
	}
	near.ResetOnClose(conn)
	l.uploads.watch(conn)
	return heardConn{conn, l}, nil
}

func newLinks(options Options) *links {
	ls := &links{options: options, timeout: attemptTimeout, open: map[linkID]*link{}}
	ls.closing, ls.stop = context.WithCancel(context.Background())
	return ls
}

func (ls *links) connected(id linkID) bool {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	l := ls.open[id]
	return l != nil && l.isDialed()
}

func (l *link) isDialed() bool {
	select {
	case <-l.dialed:
		return true
	default:
		return false
	}
}

// watcher is what a sender knows of a node beyond its link, and whom to tell when the link fails with no caller left to see it.
type watcher interface {
	failedOver() bool
	fail()
	// late may end the attempt with an overtaken. It must not block.
	late(end context.CancelCauseFunc)
}

// unwatched is for requests that only ask after a node.
type unwatched struct{}

func (unwatched) failedOver() bool             { return false }
func (unwatched) fail()                        {}
func (unwatched) late(context.CancelCauseFunc) {}

// send makes one attempt. A nil reply is no error.
func (ls *links) send(caller context.Context, id linkID, words []string, w watcher) (reply rueidis.RedisMessage, err error) {
	if reply, err = ls.sendOnce(caller, id, words, w); errors.Is(err, errRedial) {
		return ls.sendOnce(caller, id, words, w)
	}
	return reply, err
}

func (ls *links) sendOnce(caller context.Context, id linkID, words []string, w watcher) (reply rueidis.RedisMessage, err error) {
	l := ls.get(id)
	// A link that died while idle would be vouched for all the same, so such requests start on a new one.
	if l != nil && id.kind.vouched() && len(l.places) == 0 && time.Since(started)-time.Duration(l.heardAt.Load()) > ls.timeout/4 {
		ls.drop(id, l)
		l = ls.get(id)
	}
	if l == nil {
		return reply, ErrClosed
	}
	ctx, cancel := l.untilSilent(caller, ls.timeout, ls.paceOf(id.kind), w)
	defer cancel()
	defer func() {
		if err != nil {
			if second, answered := context.Cause(ctx).(overtaken); answered {
				err = second
			}
		}
	}()
	if id.kind.vouched() {
		go ls.vouch(ctx, id.addr, l)
	}
	select {
	case l.places <- struct{}{}:
	case <-ctx.Done():
		return reply, unsentError{cmp.Or(caller.Err(), errSilent)}
	}
	reply, err = ls.exchange(caller, ctx, id, l, words)
	if _, answered := errors.AsType[*rueidis.RedisError](err); err == nil || answered || !hasLeft(caller, ctx) {
		<-l.places
	} else if l.abandoned.Add(1) == 1 {
		go ls.outwait(id, l, w)
	}
	return reply, err
}

// vouch keeps a link from counting as silent, while its node answers on another. A link that has died looks
// just the same, so that has a limit. It doubles each time it is reached, and a request that is merely long gets through in the end.
func (ls *links) vouch(ctx context.Context, addr string, l *link) {
	began := time.Since(started)
	if began-time.Duration(ls.doubledAt.Load()) > doublingsLast {
		ls.doublings.Store(0)
	}
	doublings := ls.doublings.Load()
	for wait.Sleep(ctx, ls.timeout/4) {
		if _, err := ls.send(ctx, linkID{addr, quickRead}, []string{"PING"}, unwatched{}); err != nil || l.forsaken.Load() {
			continue
		}
		now := time.Since(started)
		if now-max(began, time.Duration(l.heardAt.Load())) < firstVouching*ls.timeout<<doublings {
			l.vouchedAt.Store(int64(now))
			continue
		}
		l.forsaken.Store(true)
		ls.doubledAt.Store(int64(now))
		ls.doublings.CompareAndSwap(doublings, min(doublings+1, maxDoublings))
	}
}

// outwait stands in for callers that have left before their replies came. Otherwise, with short deadlines, nobody would
// stay long enough to find a link silent. Replies keep their order, so that to a PING frees the places of all before it.
func (ls *links) outwait(id linkID, l *link, w watcher) {
	for left := l.abandoned.Load(); left > 0; left = l.abandoned.Add(-left) {
		ctx, cancel := l.untilSilent(context.Background(), ls.timeout, nil, w)
		_, err := ls.exchange(context.Background(), ctx, id, l, []string{"PING"})
		cancel()
		if _, answered := errors.AsType[*rueidis.RedisError](err); err != nil && !answered {
			w.fail()
		}
		for range left {
			<-l.places
		}
	}
}

// exchange sends a request and waits for its reply, until ctx ends. It drops a link that fails while the caller is still there.
func (ls *links) exchange(caller, ctx context.Context, id linkID, l *link, words []string) (reply rueidis.RedisMessage, err error) {
	select {
	case <-l.dialed:
	case <-ctx.Done():
		return reply, unsentError{cmp.Or(caller.Err(), errStillConnecting)}
	}
	if l.err != nil {
		return reply, unsentError{l.err}
	}
	if size := sizeOf(words); size >= largeRequest {
		defer l.uploads.begin(size)()
	}
	result := l.conn.Do(ctx, l.conn.B().Arbitrary(words...).Build())
	if result.NonRedisError() != nil && !hasLeft(caller, ctx) {
		if ls.drop(id, l); ctx.Err() != nil {
			return reply, errSilent
		}
	}
	reply, err = result.ToMessage()
	if rueidis.IsRedisNil(err) {
		return reply, nil
	}
	if errors.Is(err, errRedial) {
		return reply, unsentError{err}
	}
	// No node sends a client to itself, so the name led to another when it was dialled.
	if refusal, ok := rueidis.IsRedisErr(err); ok {
		if to, moved := refusal.IsMoved(); moved && to == id.addr {
			ls.drop(id, l)
		}
	}
	return reply, err
}

func sizeOf(words []string) (size int64) {
	for _, word := range words {
		size += int64(len(word))
	}
	return size
}

func (ls *links) get(id linkID) *link {
	ls.mu.RLock()
	l := ls.open[id]
	ls.mu.RUnlock()
	if l != nil {
		return l
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l = ls.open[id]; l == nil && ls.open != nil {
		l = &link{dialed: make(chan struct{}), places: make(chan struct{}, maxUnanswered)}
		l.heardAt.Store(int64(time.Since(started)))
		ls.open[id] = l
		go ls.dial(id, l)
	}
	return l
}

func (ls *links) dial(id linkID, l *link) {
	defer close(l.dialed)
	l.conn, l.err = rueidis.NewClient(rueidis.ClientOption{
		InitAddress:       []string{id.addr},
		ForceSingleClient: true,
		TLSConfig:         ls.options.TLS,
		Username:          ls.options.Username,
		Password:          ls.options.Password,
		Dialer:            net.Dialer{Timeout: connectTimeout, KeepAlive: 15 * time.Second},
		DialCtxFn:         l.dialSocket,
		DisableCache:      true, // A cached value would not be current.
		DisableRetry:      true,
		AlwaysPipelining:  true, // Else one caller's deadline would close the connection for all.
		PipelineMultiplex: -1,
		// A client may reach thousands of nodes, and the defaults take 1 MiB for each.
		ReadBufferEachConn:  32 << 10,
		WriteBufferEachConn: 32 << 10,
	})
	if l.err != nil {
		l.conn = nil
	} else {
		l.err = ls.greet(id, l.conn)
	}
	if l.err != nil {
		ls.drop(id, l)
	}
}

// greet makes a new connection ready for requests, if its node is of the client's cluster (I7 of docs/design/protocol.md).
func (ls *links) greet(id linkID, conn rueidis.Client) error {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	requests := rueidis.Commands{conn.B().Arbitrary("PICKET", "CLUSTER").Build()}
	if id.kind == quickRead {
		requests = append(requests, conn.B().Arbitrary("PICKET", "NOWAIT").Build())
	}
	theirs, err := conn.DoMulti(ctx, requests...)[0].ToString()
	if err != nil {
		return err
	}
	if ls.cluster.CompareAndSwap(nil, &theirs); theirs != *ls.cluster.Load() {
		return fmt.Errorf("%w: %s, not %s", errOtherCluster, theirs, *ls.cluster.Load())
	}
	return nil
}

// drop gives up on a link, so that the next attempt at its address dials anew.
func (ls *links) drop(id linkID, l *link) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.open[id] == l {
		delete(ls.open, id)
		go l.close()
	}
}

func (ls *links) close() {
	ls.stop()
	ls.mu.Lock()
	open := ls.open
	ls.open = nil
	ls.mu.Unlock()
	for _, l := range open {
		go l.close() // It may still be connecting.
	}
}

func (l *link) close() {
	<-l.dialed
	if l.conn != nil {
		l.conn.Close()
	}
}
