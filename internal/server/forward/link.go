// Package forward carries clients' requests to the nodes that can serve them, and the replies back.
package forward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	dialTimeout = 500 * time.Millisecond // the greeting included
	// A node that owes replies is pinged after each PingEvery of silence. One that runs answers at once,
	// however long its queues are, so the link counts as broken after linkSilence.
	PingEvery   = 200 * time.Millisecond
	linkSilence = 6 * PingEvery
	// Its reads are taken elsewhere sooner, since that puts nothing in doubt. So are its writes given up, once it has been replaced.
	readSilence = 2 * PingEvery
	linkIdle    = 30 * time.Second

	keptBatch = 256 << 10 // A larger buffer is not used again.
)

// ErrUnreachable says that the request had no effect, and that another node may do better.
const ErrUnreachable chain.TryAgain = "the node that serves this key cannot be reached"

var (
	errIdle     = errors.New("idle")
	errReplaced = errors.New("it is silent, and its chains have gone on without it")
)

// Moved is another node's MOVED. It names the head as that node sees it.
type Moved string

func (m Moved) Error() string { return "the head is " + string(m) }

// Call is a request to forward. It ends with one call of either Deliver or Done. No method may block.
type Call interface {
	Words() [][]byte
	IsWrite() bool
	// Credit names the client, and says how large a reply there is room for.
	Credit() (client uint64, room int)
	// Pause hands the call back, with either the room that it needs or a piece of its reply, which it must copy.
	Pause(far *Paused, needs int, piece []byte)
	// Deliver must copy the reply.
	Deliver(reply []byte)
	Done(error)
}

// Cluster is how links find their nodes.
type Cluster interface {
	DialForward(ctx context.Context, node string) (net.Conn, error)
	// IsMember reports whether the node is in any chain.
	IsMember(node string) bool
	Timing() view.Timing
	// Heed takes each error reply, which may tell that slots have moved.
	Heed(reply []byte)
}

// Relayer reaches a node by way of another.
type Relayer interface {
	DialRelayed(ctx context.Context, via, node string) (net.Conn, error)
	// Relays returns the nodes that may be asked.
	Relays() []string
}

// Key says which requests share a link. Reads stay apart from
// writes, so that a large reply to one does not delay the other.
type Key struct {
	Node     string
	Protocol command.Protocol
	Writes   bool
	// Via, if set, is the node that relays the link.
	Via string
}

// Links is a node's connections for forwarding, which all its clients share.
type Links struct {
	// Relayer, if set before the first use, lets a key have a Via.
	Relayer Relayer

	cluster Cluster
	logger  *slog.Logger
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu   sync.RWMutex
	open map[Key]*Link

	// silent has the nodes that did not answer when they were last tried, each with the time.Time of that.
	silent sync.Map
}

// NewLinks returns a set with no links yet.
func NewLinks(cluster Cluster, logger *slog.Logger) *Links {
	ctx, stop := context.WithCancel(context.Background())
	return &Links{cluster: cluster, logger: logger, ctx: ctx, stop: stop, open: map[Key]*Link{}}
}

// Get returns a link at once. A new one connects in the background.
func (ls *Links) Get(key Key) *Link {
	ls.mu.RLock()
	l := ls.open[key]
	ls.mu.RUnlock()
	if l != nil {
		return l
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.open[key] == nil {
		l := &Link{Key: key, links: ls, wake: wait.NewSignal(), calls: map[uint64]pending{}}
		ls.open[key] = l
		ls.running.Go(func() { ls.run(l) })
	}
	return ls.open[key]
}

// Answers reports whether reads should be sent on the link with this key. If its node has
// been silent, the link is tried again in the background, so that no read has to find out.
func (ls *Links) Answers(key Key) bool {
	since, silent := ls.silent.Load(key.Node)
	if silent && time.Since(since.(time.Time)) > PingEvery && ls.silent.CompareAndSwap(key.Node, since, time.Now()) {
		ls.Get(key).tell(Note{Kind: Ping})
	}
	return !silent
}

func (ls *Links) run(l *Link) {
	ctx, cancel := context.WithTimeout(ls.ctx, ls.cluster.Timing().Dial(dialTimeout))
	greetBy, _ := ctx.Deadline()
	socket, err := ls.dial(ctx, l.Key)
	cancel()
	if err == nil {
		err = l.carry(ls.ctx, socket, greetBy)
	}
	if err != errIdle {
		ls.silent.Store(l.Node, time.Now())
	}
	ls.logger.Debug("stopped forwarding", "to", l.Node, "reason", err)
	ls.mu.Lock()
	delete(ls.open, l.Key)
	ls.mu.Unlock()
	l.failAll()
}

func (ls *Links) dial(ctx context.Context, key Key) (net.Conn, error) {
	if key.Via != "" {
		return ls.Relayer.DialRelayed(ctx, key.Via, key.Node)
	}
	return ls.cluster.DialForward(ctx, key.Node)
}

// Close fails the calls that are under way.
func (ls *Links) Close() {
	ls.stop()
	ls.running.Wait()
}

// Link is one pipelined connection to another node. It never reconnects, so
// requests that are sent over the same link arrive in order or not at all.
// wire.go has its protocol.
type Link struct {
	Key
	links *Links
	wake  wait.Signal

	mu      sync.Mutex
	broken  bool
	out     batch
	calls   map[uint64]pending // those that await a reply, by number
	paused  int
	newest  uint64 // the number of the newest call
	written uint64 // the calls up to this number may have left this node
}

type pending struct {
	Call
	inPieces bool
	dueAt    time.Time // if the head has said when it would give this write up
}

// Send does not block. Its callers bound what a link holds. They say if the client has an earlier call on the slot under way.
func (l *Link) Send(call Call, behind bool) { l.send(call, behind, false) }

// SendLasting is Send for a call whose words never change, even after it has ended. The link keeps no copy of them.
func (l *Link) SendLasting(call Call, behind bool) { l.send(call, behind, true) }

func (l *Link) send(call Call, behind, lasting bool) {
	client, credit := call.Credit()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.broken {
		call.Done(ErrUnreachable)
		return
	}
	l.newest++
	l.calls[l.newest] = pending{Call: call}
	l.outgoing().add(Note{Kind: Request, ID: client, Credit: credit, Behind: behind && l.Writes}, call.Words(), lasting)
}

// Abandon says that a client no longer wants its calls on a slot. They end as usual, but may have no effect.
func (l *Link) Abandon(client uint64, slot view.Slot) {
	l.tell(Note{Kind: Request, ID: client, Credit: int(slot)})
}

func (l *Link) tell(note Note) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue(note)
}

// queue is called with l.mu held.
func (l *Link) queue(note Note) { l.outgoing().add(note, nil, false) }

// outgoing returns the batch to add to, which will be written once l.mu has been released.
func (l *Link) outgoing() *batch {
	if len(l.out.encoded) == 0 {
		l.wake.Wake()
	}
	return &l.out
}

// Paused is a call that the other node has paused. It must get one of Resume and Drop.
type Paused struct {
	link   *Link
	number uint64
	call   pending
}

// Resume gives the call the room that it needs, or asks for its next piece.
func (p *Paused) Resume() {
	l := p.link
	l.mu.Lock()
	defer l.mu.Unlock()
	l.paused--
	if l.broken {
		p.call.Done(ErrUnreachable)
		return
	}
	l.calls[p.number] = p.call
	l.queue(Note{Kind: Resume, ID: p.number})
}

// Drop ends the call, with no further report on it.
func (p *Paused) Drop() {
	l := p.link
	l.mu.Lock()
	defer l.mu.Unlock()
	l.paused--
	l.queue(Note{Kind: Drop, ID: p.number})
}

// failAll ends the link. A write that may have left this node is in doubt (W4).
func (l *Link) failAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(l.calls)) {
		if call := l.calls[number]; call.IsWrite() && number <= l.written {
			call.Done(chain.ErrInDoubt)
		} else {
			call.Done(ErrUnreachable)
		}
	}
	l.broken, l.calls, l.out = true, nil, batch{}
}

// carry runs the link until it breaks or idles.
func (l *Link) carry(ctx context.Context, socket net.Conn, greetBy time.Time) error {
	ctx, end := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })
	if err := l.greet(socket, greetBy); err != nil {
		end(err)
		return err
	}
	var writer sync.WaitGroup
	writer.Go(func() { end(l.writeRequests(ctx, socket)) })
	end(l.readReplies(resp.NewReplyReader(watched{l, socket})))
	writer.Wait()
	return context.Cause(ctx)
}

// greet comes before any call is sent. A node that is paused or cut off may still
// accept connections, and every write that was sent to it would be in doubt.
func (l *Link) greet(socket net.Conn, by time.Time) error {
	socket.SetDeadline(by)
	defer socket.SetDeadline(time.Time{})
	if _, err := fmt.Fprintf(socket, "HELLO %d\r\n", l.Protocol); err != nil {
		return err
	}
	reply, err := resp.NewReplyReader(socket).Await() // Nothing follows it until a request has been sent.
	if err == nil && reply[0] == '-' {
		return fmt.Errorf("greeted with %q", reply)
	}
	return err
}

func (l *Link) writeRequests(ctx context.Context, socket net.Conn) error {
	var leaving batch
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return nil
		}
		l.mu.Lock()
		leaving, l.out = l.out, leaving
		before := l.written
		l.written = l.newest
		l.mu.Unlock()
		if n, err := leaving.writeTo(socket); err != nil {
			if n == 0 { // Nothing of this batch left, so its writes are not in doubt.
				l.mu.Lock()
				l.written = before
				l.mu.Unlock()
			}
			return err
		}
	}
}

func (l *Link) readReplies(replies *resp.ReplyReader) error {
	for {
		label, err := replies.Await()
		if err != nil {
			return err
		}
		number := parseInt(label)
		value, err := replies.Await()
		if err != nil {
			return err
		}
		if number == 0 {
			if l.Via == "" {
				l.links.silent.Delete(l.Node)
			}
			l.notePatience(value)
		} else if !l.deliver(uint64(max(number, -number)), number < 0, value) {
			return errors.New("a reply to no request")
		}
	}
}

func (l *Link) notePatience(pong []byte) {
	var number, milliseconds uint64
	if _, err := fmt.Sscanf(string(pong), patienceFormat, &number, &milliseconds); err != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if call, found := l.calls[number]; found {
		call.dueAt = time.Now().Add(time.Duration(milliseconds)*time.Millisecond + l.links.cluster.Timing().Resend())
		l.calls[number] = call
	}
}

func parseInt(value []byte) int64 {
	n, _ := strconv.ParseInt(string(bytes.TrimSpace(value[1:])), 10, 64)
	return n
}

// watched is a link's socket, whose reads notice silence.
type watched struct {
	*Link
	socket net.Conn
}

// Read gives up on a node that is silent while it owes a reply, and on an idle link.
func (l watched) Read(p []byte) (int, error) {
	var silent, idle time.Duration
	timing := l.links.cluster.Timing()
	linkSilence, readSilence := timing.Exchange(linkSilence), timing.Exchange(readSilence)
	for {
		l.socket.SetReadDeadline(time.Now().Add(PingEvery))
		if n, err := l.socket.Read(p); n > 0 || silent >= linkSilence || !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		if silent >= readSilence && l.Writes && !l.links.cluster.IsMember(l.Node) {
			return 0, errReplaced
		}
		l.mu.Lock()
		if len(l.calls) > 0 {
			l.giveBack(silent >= readSilence && !l.Writes)
			silent += PingEvery
			l.queue(Note{Kind: Ping})
		} else if l.paused == 0 {
			idle += PingEvery
			l.broken = idle >= linkIdle // Under the lock, so that closing puts no write in doubt.
		}
		closing := l.broken
		l.mu.Unlock()
		if closing {
			return 0, errIdle
		}
	}
}

// giveBack follows a silence. It ends the writes that are overdue, and if so told all reads, which another member can serve.
// The link stays, for the sake of other writes, and of any reply that has begun.
func (l *Link) giveBack(reads bool) {
	if reads {
		l.links.silent.Store(l.Node, time.Now())
	}
	for _, number := range slices.Sorted(maps.Keys(l.calls)) {
		switch call := l.calls[number]; {
		case reads && !call.inPieces:
			call.Done(ErrUnreachable)
		case !call.dueAt.IsZero() && time.Until(call.dueAt) <= 0:
			call.Done(chain.ErrInDoubt)
		default:
			continue
		}
		l.calls[number] = pending{Call: unwanted{}}
	}
}

// unwanted takes the place of a call that has been given back, whose reply may yet come.
type unwanted struct{}

func (unwanted) Words() [][]byte       { return nil }
func (unwanted) Credit() (uint64, int) { return 0, 0 }
func (unwanted) IsWrite() bool         { return false }
func (unwanted) Deliver([]byte)        {}
func (unwanted) Done(error)            {}

// Pause drops a read, whose reply may be of any length, since its next try may be waiting behind it.
// A write goes on, or those behind it would be refused.
func (unwanted) Pause(far *Paused, _ int, _ []byte) {
	if far.link.Writes {
		far.Resume()
	} else {
		far.Drop()
	}
}

// deliver ends or pauses a call, and reports whether there was one of that number.
func (l *Link) deliver(number uint64, pauses bool, value []byte) bool {
	l.mu.Lock()
	call, found := l.calls[number]
	delete(l.calls, number)
	call.dueAt = time.Time{} // A pause starts its wait afresh.
	if found && pauses {
		l.paused++
	}
	l.mu.Unlock()
	switch {
	case !found:
	case pauses && value[0] == ':':
		call.Pause(&Paused{l, number, call}, int(parseInt(value)), nil)
	case pauses:
		call.Pause(&Paused{l, number, pending{Call: call.Call, inPieces: true}}, 0, content(value))
	case call.inPieces && value[0] == '$':
		call.Deliver(content(value))
	case call.inPieces:
		call.Done(ErrUnreachable)
	case value[0] == '-':
		l.links.cluster.Heed(value)
		deliverError(call, value)
	default:
		call.Deliver(value)
	}
	return found
}

// content returns what a bulk string holds.
func content(bulk []byte) []byte { return bulk[bytes.IndexByte(bulk, '\n')+1 : len(bulk)-len("\r\n")] }
