package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/eventloop"
	"github.com/tallow-arcade/picket/internal/server/resp"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// cluster is real Servers over fake replicas. Nodes a, b and c hold both chains, which
// a and b head; d holds nothing. The key "b" is on chain 0, and the key "a" on chain 1.
type cluster struct {
	t      testing.TB
	chains [2]*fakeChain
	nodes  map[string]*fakeNode
}

func newCluster(t testing.TB, options Options) *cluster {
	c := &cluster{t: t, nodes: map[string]*fakeNode{}}
	for i := range c.chains {
		c.chains[i] = &fakeChain{committed: kv.NewMemory(), newest: kv.NewMemory(), next: view.Position{Seq: 1}, dirty: map[string]bool{}}
		c.chains[i].slots = view.EvenSlots(view.ChainID(i), len(c.chains))
		c.chains[i].nodes = c.nodes
		c.chains[i].damaged = new(atomic.Bool)
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		n := &fakeNode{cluster: c, name: name}
		for i, chain := range c.chains {
			n.replicas[i] = &fakeReplica{chain, name}
		}
		options.Name, options.Backend = name, n
		options.DialWakes = n.dialWakes
		options.Loop = eventloop.New()
		t.Cleanup(options.Loop.Close)
		n.server = New(options)
		c.nodes[name] = n
		t.Cleanup(func() { n.server.Shutdown(context.Background()) })
	}
	c.chains[0].setMembers("a", "b", "c")
	c.chains[1].setMembers("b", "c", "a")
	c.tell("a", "b", "c", "d")
	return c
}

// simulate runs a test on a fake clock, over pipes.
func simulate(t *testing.T, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, newCluster(t, Options{})) })
}

// tell gives the nodes a map of the present views.
func (c *cluster) tell(nodes ...string) {
	m := &view.Map{Nodes: map[string]view.NodeInfo{}, Settings: view.Settings{Chains: len(c.chains), Format: format.Known.Newest}}
	for name := range c.nodes {
		m.Nodes[name] = view.NodeInfo{Name: name, Addr: name + ":7000"}
	}
	for _, chain := range c.chains {
		v := chain.view.Load()
		m.Version += uint64(v.Number)
		m.Chains = append(m.Chains, view.EntryOf(view.Assignment{View: *v}))
	}
	for _, name := range nodes {
		c.nodes[name].known.Store(m)
	}
}

type fakeNode struct {
	cluster  *cluster
	name     string
	server   *Server
	replicas [2]backend.Replica
	known    atomic.Pointer[view.Map]
	heard    [2]atomic.Pointer[view.View] // overrules the map
	links    atomic.Int64
	unled    atomic.Bool // it is in touch with no leading manager
	gagged   atomic.Bool // what it sends on its links is lost
	slow     atomic.Bool // or takes slowBy

	wrapLink func(net.Conn) net.Conn // if set, has this node's end of each link that it dials

	mu      sync.Mutex
	down    bool
	mute    bool // it says nothing after its greeting
	paused  bool // it accepts connections, and says nothing at all
	sockets []net.Conn
}

func (n *fakeNode) ViewNumber(id view.ChainID) view.Number { return n.View(id).Number }

func (n *fakeNode) Map() *view.Map { return n.known.Load() }

func (n *fakeNode) AwaitNewestMap(context.Context) bool { return !n.unled.Load() }

func (n *fakeNode) NoteScan() {}

func (n *fakeNode) View(id view.ChainID) *view.View {
	return cmp.Or(n.heard[id].Load(), &n.Map().Chain(id).View)
}

func (n *fakeNode) Replica(id view.ChainID) backend.Replica {
	if n.name == "d" {
		return nil
	}
	return n.replicas[id]
}

// clock is the replicas' clock. It moves at each reading, which the fake time of day does not.
var clock atomic.Int64

func (n *fakeNode) Now() chain.Time { return chain.Time(clock.Add(1)) }

func (n *fakeNode) NoEarlierThanNow() chain.Time { return chain.Time(clock.Load()) }

// openLinks counts the links that the node has dialled and not closed.
func (n *fakeNode) openLinks() int64 {
	synctest.Wait()
	return n.links.Load()
}

type countedLink struct {
	net.Conn
	closed func()
}

func (l countedLink) Close() error {
	l.closed()
	return l.Conn.Close()
}

func (n *fakeNode) DialForward(_ context.Context, name string) (net.Conn, error) {
	far := n.cluster.nodes[name]
	far.mu.Lock()
	defer far.mu.Unlock()
	if far.down {
		return nil, errors.New("connection refused")
	}
	ours, theirs := net.Pipe()
	far.sockets = append(far.sockets, theirs)
	switch {
	case far.paused:
		go io.Copy(io.Discard, theirs)
	case far.mute:
		go io.Copy(io.Discard, theirs)
		go io.WriteString(theirs, "+OK\r\n")
	default:
		go far.server.ServeForwarded(gaggable{theirs, &far.gagged, &far.slow})
	}
	if n.wrapLink != nil {
		ours = n.wrapLink(ours)
	}
	n.links.Add(1)
	return countedLink{ours, sync.OnceFunc(func() { n.links.Add(-1) })}, nil
}

type gaggable struct {
	net.Conn
	gagged, slow *atomic.Bool
}

const slowBy = 50 * time.Millisecond

func (g gaggable) Write(p []byte) (int, error) {
	if g.gagged.Load() {
		return len(p), nil
	}
	if g.slow.Load() {
		time.Sleep(slowBy)
	}
	return g.Conn.Write(p)
}

// cut breaks the links to the node, and decides whether new ones are refused.
func (n *fakeNode) cut(down bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, socket := range n.sockets {
		socket.Close()
	}
	n.down, n.sockets = down, nil
}

// fakeChain is all the replicas of a chain in one. It commits at once unless it is held.
type fakeChain struct {
	format format.Level // that its head has heard of

	nodes       map[string]*fakeNode
	slots       view.Range
	view        atomic.Pointer[view.View]
	unconfirm   atomic.Int32 // so many Confirms will fail
	standsStill atomic.Bool
	shortReads  atomic.Int32 // that have taken the short path
	failingOver atomic.Bool
	doubtsClock atomic.Bool  // for local reads
	damaged     *atomic.Bool // shared with the copies that State makes
	moving      atomic.Bool  // requests may wait for as long as it is held
	diskDelay   atomic.Int64 // for each read; if it is set, nothing is in memory
	evicted     sync.Map     // the keys that end in these words are not in memory, and take so long to read
	headLostAt  atomic.Pointer[time.Time]
	warmMates   sync.Map    // by node
	newcomers   atomic.Bool // all keys are those of players who are new to every member
	inPageCache atomic.Bool // A fetch at once then brings all keys into memory.
	slowDisks   sync.Map    // by node, what each read takes in place of diskDelay

	stateMu   sync.RWMutex
	committed *kv.Memory

	mu                 sync.RWMutex
	newest             *kv.Memory
	next               view.Position
	watches            kv.Watches
	held               bool
	commits            int
	overdue, loneClock bool  // for each kv.Turn
	refusal            error // for every write
	damagedWrites      int   // so many will meet damage
	backlogged         bool  // writes wait in backlog, and have not run
	backlog            []chain.Write
	dirty              map[string]bool
	effects            kv.Batch
	writes             []chain.Write
	reads              []chain.Read
	// The state is current for reads that arrived before currentAsOf, which is when the last commit's last Await was made.
	askedAt, currentAsOf chain.Time
}

func (f *fakeChain) setMembers(nodes ...string) {
	v := &view.View{Number: 1}
	if old := f.view.Load(); old != nil {
		v.Number = old.Number + 1
	}
	for _, node := range nodes {
		v.Members = append(v.Members, view.Member{Node: node})
	}
	f.view.Store(v)
}

func (f *fakeChain) locked(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fakeChain) hold()   { f.locked(func() { f.held = true }) }
func (f *fakeChain) commit() { f.locked(f.commitLocked) }

func (f *fakeChain) commitLocked() {
	f.stateMu.Lock()
	f.committed.Apply(f.effects)
	f.stateMu.Unlock()
	for _, member := range f.view.Load().Members {
		f.nodes[member.Node].server.Wakes.Applied([]kv.Entry{{Effects: f.effects}})
	}
	for _, write := range f.writes {
		write.Done(nil)
	}
	for _, read := range f.reads {
		read.Ready(1, nil)
	}
	f.effects, f.writes, f.reads = nil, nil, f.reads[:0]
	clear(f.dirty)
	f.commits++
	f.currentAsOf = f.askedAt
}

// wantWaiting checks how many Writes and Awaits wait for a commit once all has come to rest.
func (f *fakeChain) wantWaiting(t *testing.T, writes, reads int) {
	t.Helper()
	synctest.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.writes) != writes || len(f.reads) != reads {
		t.Fatalf("%d writes and %d reads wait, want %d and %d", len(f.writes), len(f.reads), writes, reads)
	}
}

type fakeReplica struct {
	*fakeChain
	node string
}

func (r *fakeReplica) Admit(keys [][]byte, arrived chain.Time) (chain.Ticket, bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	dirty := keys == nil && len(r.dirty) > 0 || slices.ContainsFunc(keys, func(key []byte) bool { return r.dirty[string(key)] })
	return 1, (!dirty || arrived < r.currentAsOf) && r.view.Load().Names(r.node)
}

func (r *fakeReplica) Await(read chain.Read) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.view.Load().Names(r.node) {
		read.Ready(0, chain.ErrElsewhere)
	} else if r.held {
		r.reads, r.askedAt = append(r.reads, read), chain.Time(clock.Add(1))
		giveUp(r.fakeChain, &r.reads, read, func() { read.Ready(0, chain.ErrStalled) })
	} else {
		read.Ready(1, nil)
	}
}

func (r *fakeReplica) Write(write chain.Write) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.view.Load().Members[0].Node != r.node {
		write.Done(chain.ErrElsewhere)
		return
	}
	if r.refusal != nil {
		write.Done(r.refusal)
		return
	}
	if r.backlogged {
		r.backlog = append(r.backlog, write)
		return
	}
	r.run(write)
}

// runBacklog runs so many of the writes that the head has held back.
func (f *fakeChain) runBacklog(writes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; writes > 0 && len(f.backlog) > 0; f.backlog = f.backlog[1:] {
		if (&fakeReplica{fakeChain: f}).run(f.backlog[0]) {
			writes--
		}
	}
}

// run reports whether the write had any effect.
func (r *fakeReplica) run(write chain.Write) bool {
	now, doubt := fakeTime(r.loneClock)
	effects := write.Execute(r.newest, kv.Turn{Position: r.next, Time: now, Doubt: doubt, Watches: &r.watches, Overdue: r.overdue, Format: r.format})
	if r.damagedWrites > 0 {
		r.damagedWrites--
		write.Done(chain.ErrDamaged)
		return false
	}
	r.newest.Apply(effects)
	r.watches.Note(kv.Entry{Position: r.next, Effects: effects})
	r.next.Seq++
	for op := range effects.Ops() {
		r.dirty[string(op.Key)] = true
	}
	r.effects, r.writes = append(r.effects, effects...), append(r.writes, write)
	if !r.held {
		r.commitLocked()
	} else {
		giveUp(r.fakeChain, &r.writes, write, func() { write.Done(chain.ErrInDoubt) })
	}
	return len(effects) > 0
}

// giveUp fails a request if the chain commits nothing for as long as a real one would wait (W7).
func giveUp[T comparable](f *fakeChain, waiting *[]T, request T, fail func()) {
	commits := f.commits
	time.AfterFunc((view.Timing{}).Patience(), func() {
		f.locked(func() {
			if i := slices.Index(*waiting, request); i >= 0 && f.commits == commits && !f.moving.Load() {
				*waiting = slices.Delete(*waiting, i, i+1)
				fail()
			}
		})
	})
}

func (r *fakeReplica) TimeOfDay() (kv.Timestamp, kv.Doubt) { return fakeTime(r.doubtsClock.Load()) }

// fakeTime in doubt is that of a node which knows only how late it can be.
func fakeTime(inDoubt bool) (now kv.Timestamp, doubt kv.Doubt) {
	now = kv.Timestamp(time.Now().UnixMilli())
	if inDoubt {
		doubt.Span = now
	}
	return now, doubt
}

type fakeReading fakeChain

// State copies the keys that are named, since a streamed read keeps its state open.
func (r *fakeReplica) State(keys ...[]byte) kv.Reading {
	if delay, slow := r.slowDisks.Load(r.node); slow {
		time.Sleep(delay.(time.Duration))
	} else if delay := r.diskDelay.Load(); delay > 0 {
		time.Sleep(time.Duration(delay))
	}
	r.stateMu.RLock()
	if len(keys) == 0 {
		return &evictions{fakeReading: (*fakeReading)(r.fakeChain)}
	}
	defer r.stateMu.RUnlock()
	var copied kv.Batch
	for _, key := range slices.CompactFunc(slices.Clone(keys), bytes.Equal) {
		r.committed.Fields(key, nil, func(field, value []byte) bool {
			copied.Add(kv.Op{Kind: kv.Put, Key: key, Field: field, Value: value})
			return true
		})
	}
	snapshot := &fakeChain{committed: kv.NewMemory(), damaged: r.damaged}
	snapshot.committed.Apply(copied)
	snapshot.stateMu.RLock()
	return (*fakeReading)(snapshot)
}

func (r *fakeReplica) Expect([][]byte) {}

func (r *fakeReplica) FetchAtOnce([][]byte) bool {
	return r.inPageCache.Load() && r.diskDelay.Swap(0) > 0
}

func (r *fakeReplica) IsNewcomer([][]byte) bool { return r.newcomers.Load() }

func (r *fakeReplica) Holds(keys [][]byte) bool {
	state := r.Peek()
	defer state.Close()
	for _, key := range keys {
		if state.FirstByte(key, nil); state.Missed() {
			return false
		}
	}
	return true
}

func (r *fakeReplica) Peek(...[]byte) backend.Peek {
	if r.diskDelay.Load() > 0 {
		return miss{kv.NewMemory()}
	}
	r.stateMu.RLock()
	return &evictions{fakeReading: (*fakeReading)(r.fakeChain), peeking: true}
}

type fakeGlance struct {
	backend.Peek
	replica *fakeReplica
	key     []byte
	closing func() // or nil
}

func (r *fakeReplica) Attach(g backend.Glance) { g.(*fakeGlance).replica = r }

func (n *fakeNode) Aim(spare backend.Glance, _ view.ChainID, key []byte) backend.Glance {
	g, ok := spare.(*fakeGlance)
	if !ok {
		g = new(fakeGlance)
	}
	*g = fakeGlance{key: key}
	return g
}

func (g *fakeGlance) Fetch(bool) {}

func (g *fakeGlance) IsCold() bool { return g.replica != nil && g.replica.diskDelay.Load() > 0 }

func (g *fakeGlance) CloseFromDisk() bool { return g.Close() }

func (g *fakeGlance) FetchField([]byte) {}

func (g *fakeGlance) Value(field []byte) ([]byte, int) {
	if len(field) == 0 {
		g.replica.shortReads.Add(1)
	}
	if value, found := g.Get(g.key, field); found {
		return value, len(value)
	}
	return nil, -1
}

func (g *fakeGlance) CopyLater([]byte, int) { panic("no value lies apart") }

func (g *fakeGlance) Packed(key, from []byte) (record.Packed, bool) {
	whole := record.NewWhole(nil)
	g.Fields(key, from, func(field, value []byte) bool {
		whole = whole.Add(field, value)
		return whole.IsSmall()
	})
	return whole.Fields().Packed(), whole.IsSmall()
}

func (g *fakeGlance) Open() bool {
	if g.replica == nil || g.replica.inPageCache.Load() && g.IsCold() {
		return false
	}
	g.Peek = g.replica.Peek()
	return true
}

func (g *fakeGlance) Close() bool {
	defer g.Peek.Close()
	if g.closing != nil {
		g.closing()
	}
	return !g.Missed() && g.Err() == nil
}

func (r *fakeReplica) ConfirmAt(_ chain.Time, ticket chain.Ticket) bool { return r.Confirm(ticket) }

// evictions is a reading that misses the keys in fakeChain.evicted, or else waits for them.
type evictions struct {
	*fakeReading
	peeking, missed bool
}

func (e *evictions) Missed() bool                             { return e.missed }
func (e *evictions) FirstByte(key, field []byte) (byte, bool) { return kv.First(e.Get(key, field)) }

func (e *evictions) Get(key, field []byte) ([]byte, bool) {
	for name, delay := range e.evicted.Range {
		if !bytes.HasSuffix(key, []byte(name.(string))) {
			continue
		}
		if e.missed = e.peeking; !e.peeking {
			e.stateMu.RUnlock()
			time.Sleep(delay.(time.Duration))
			e.stateMu.RLock()
			e.evicted.Delete(name)
		}
	}
	return e.fakeReading.Get(key, field)
}

type miss struct{ kv.Reader }

func (miss) Missed() bool { return true }
func (miss) Err() error   { return nil }
func (miss) Close()       {}

func (r *fakeReading) Err() error {
	if r.damaged.Load() {
		return chain.ErrDamaged
	}
	return nil
}

func (r *fakeReading) Missed() bool                              { return false }
func (r *fakeReading) Close()                                    { r.stateMu.RUnlock() }
func (r *fakeReading) FirstByte(key, field []byte) (byte, bool)  { return kv.First(r.Get(key, field)) }
func (r *fakeReading) Get(key, field []byte) ([]byte, bool)      { return r.committed.Get(key, field) }
func (r *fakeReading) Keys(from []byte, yield func([]byte) bool) { r.committed.Keys(from, yield) }
func (r *fakeReading) Fields(key, from []byte, yield func(_, _ []byte) bool) {
	r.committed.Fields(key, from, yield)
}

func (r *fakeReplica) Confirm(ticket chain.Ticket) bool {
	return ticket == 1 && (r.unconfirm.Load() == 0 || r.unconfirm.Add(-1) < 0)
}

func (r *fakeReplica) TailStandsStill() bool { return r.standsStill.Load() }

func (r *fakeReplica) History() kv.History { return nil }

func (r *fakeReplica) FailingOver() bool { return r.failingOver.Load() }

func (r *fakeReplica) WarmMate() string {
	if node, found := r.warmMates.Load(r.node); found {
		return node.(string)
	}
	return ""
}

func (r *fakeReplica) HeadLost() (time.Duration, bool) {
	if at := r.headLostAt.Load(); at != nil {
		return time.Since(*at), true
	}
	return 0, false
}

func (r *fakeReplica) Status() chain.Status {
	status := chain.Status{View: uint64(r.view.Load().Number), Role: chain.Middle, Lease: true, Committed: 9, Answered: 3}
	if r.moving.Load() {
		status.Patience = (view.Timing{}).Patience()
	}
	return status
}

// client takes inline commands, and sends the plain ones as arrays, as a library would. It shows replies with a space for each line break.
type client struct {
	t       testing.TB
	socket  net.Conn
	replies *resp.ReplyReader
	broken  bool
}

func newClient(t testing.TB, socket net.Conn) *client {
	t.Cleanup(func() { socket.Close() })
	return &client{t: t, socket: socket, replies: resp.NewReplyReader(socket)}
}

func (c *cluster) pipe(node string) net.Conn {
	ours, theirs := net.Pipe()
	go c.nodes[node].server.serve(theirs, view.HeadPort)
	return ours
}

func (c *cluster) connect(node string) *client { return newClient(c.t, c.pipe(node)) }

// listen serves a real port, and returns its address.
func (c *cluster) listen(node string) string {
	listener, err := transport.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	go c.nodes[node].server.Serve(listener, view.HeadPort)
	return listener.Addr().String()
}

func (c *cluster) dial(node string) net.Conn {
	socket, err := net.Dial("tcp", c.listen(node))
	if err != nil {
		c.t.Fatal(err)
	}
	return socket
}

// send writes the requests as one batch.
func (c *client) send(requests ...string) *client {
	c.t.Helper()
	var batch []byte
	for _, request := range requests {
		if words := strings.Fields(request); len(words) > 0 && !strings.ContainsAny(request, "\"'\r\n") && isName(words[0]) && len(request) < 1000 {
			batch = append(batch, encode(words...)...)
		} else {
			batch = append(append(batch, request...), "\r\n"...)
		}
	}
	if _, err := c.socket.Write(batch); err != nil {
		c.t.Fatal(err)
	}
	return c
}

func (c *client) reply() string {
	c.socket.SetReadDeadline(time.Now().Add(time.Minute))
	for {
		reply, err := c.replies.Next()
		if reply != nil {
			return strings.ReplaceAll(strings.TrimSuffix(string(reply), "\r\n"), "\r\n", " ")
		}
		if err == nil {
			err = c.replies.Fill()
		}
		if err != nil {
			return err.Error()
		}
	}
}

// want checks the next replies. One that ends in "..." needs only to start so.
func (c *client) want(replies ...string) *client {
	c.t.Helper()
	for i, want := range replies {
		got := c.reply()
		if prefix, open := strings.CutSuffix(want, "..."); got != want && !(open && strings.HasPrefix(got, prefix)) {
			c.t.Fatalf("reply %d is %.300q, want %.300q", i+1, got, want)
		}
	}
	return c
}

func (n *fakeNode) NoteReleased(view.Move) {}

func (c *fakeChain) Served() view.Range { return c.slots }

// isName tells the start of a request from the rest of one that a test has sent in part.
func isName(word string) bool { return strings.Trim(word, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") == "" }
