package courier

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// lookEvery is how soon a new head takes up an outbox. A new transfer does not wait for that.
	lookEvery = 250 * time.Millisecond
	// A delivery that fails is tried again after firstPause, which doubles up to longestPause.
	firstPause   = 20 * time.Millisecond
	longestPause = 500 * time.Millisecond
	// complainAfter outlasts a failover.
	complainAfter = 10 * time.Second
	// relistAfter is how long a transfer that has been mended may wait because another has not.
	relistAfter = time.Minute
)

// Courier delivers and settles the transfers of the chains that its node heads.
type Courier struct {
	node    *backend.Node
	links   *forward.Links
	send    func(context.Context, view.ChainID, [][]byte) (reply []byte, _ error)
	detour  func(context.Context, view.ChainID, [][]byte) (reply []byte, _ error)
	logger  *slog.Logger
	callers callers
	wanted  wanted
	wake    wait.Signal
	hands   hands
	running sync.WaitGroup

	done, refunded, unclaimed atomic.Uint64
	latest                    atomic.Pointer[view.Map] // no older than lookEvery
	complainedAt              atomic.Int64             // an uptime

	mu       sync.Mutex
	due      map[view.ChainID]bool // chains whose outbox is worth a look now
	stirred  map[view.ChainID]bool // and within lookEvery
	outboxes map[view.ChainID]*outbox
}

// outbox is the work on one chain, for as long as the replica serves as its head without a break.
type outbox struct {
	replica backend.Replica
	ticket  chain.Ticket
	ctx     context.Context
	stop    context.CancelFunc
	// These are for Run: when it first met damage in the outbox, if ever, and when it last looked whether that is mended.
	damagedAt, checkedAt time.Time
	// sealedTurns has all the deliveries to sealed tags together tried no more often than one full window would be.
	sealedTurns chan struct{}

	mu    sync.Mutex
	queue *Queue
	began map[command.Serial]time.Time // the deliveries that are under way
}

// NewCourier returns a courier for the named node. It has links of its own, so that no client's backlog holds it up.
func NewCourier(name string, node backend.Backend, logger *slog.Logger) *Courier {
	n := &backend.Node{Backend: node, Name: name, Started: time.Now()}
	links := forward.NewLinks(n, logger)
	links.Relayer, _ = node.(forward.Relayer)
	router := forward.Router{Links: links, View: n.View}
	return &Courier{
		node: n, links: links, send: router.Write, detour: router.WriteRelayed, logger: logger,
		wake: wait.NewSignal(), due: map[view.ChainID]bool{}, stirred: map[view.ChainID]bool{}, outboxes: map[view.ChainID]*outbox{},
	}
}

// Stirred says that a chain's replica has had an event, so that it may have become the head, or got transfers by a move or a restore.
func (c *Courier) Stirred(id view.ChainID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stirred[id] = true
}

// Run returns once ctx has ended and no replica is in use.
func (c *Courier) Run(ctx context.Context) {
	defer c.links.Close()
	defer c.running.Wait()
	defer c.hands.review(false)
	all := time.NewTimer(lookEvery)
	defer all.Stop()
	for {
		select {
		case <-all.C:
			c.wanted.forgetOld()
			c.hands.review(true)
			c.latest.Store(c.node.Map())
			c.lookAtAll(ctx, &c.stirred)
			all.Reset(wait.Round(lookEvery))
		case <-c.wake:
			c.lookAtAll(ctx, &c.due)
		case <-ctx.Done():
			return
		}
	}
}

// lookAtAll empties the set.
func (c *Courier) lookAtAll(ctx context.Context, set *map[view.ChainID]bool) {
	c.mu.Lock()
	chains := *set
	*set = map[view.ChainID]bool{}
	c.mu.Unlock()
	for id := range chains {
		c.look(ctx, id)
	}
}

func (c *Courier) chainOf(slot view.Slot) view.ChainID { return c.node.Map().ChainOf(slot) }

func (c *Courier) lookSoon(id view.ChainID) {
	c.mu.Lock()
	c.due[id] = true
	c.mu.Unlock()
	c.wake.Wake()
}

// look starts the deliveries that are due on a chain.
func (c *Courier) look(ctx context.Context, id view.ChainID) {
	o := c.outbox(ctx, id)
	if o == nil {
		return
	}
	state := o.replica.State()
	o.mu.Lock()
	deliveries := o.queue.Start(state)
	behind := o.queue.IsBehind()
	damage := state.Err()
	state.Close()
	passed := damage != nil && o.queue.PassDamage(func() kv.Reading { return o.replica.State() })
	o.mu.Unlock()
	if !o.replica.Confirm(o.ticket) { // The state may have been replaced meanwhile.
		c.drop(id)
		c.Stirred(id)
		return
	}
	if damage != nil && o.damagedAt.IsZero() {
		o.damagedAt = time.Now()
		c.logger.Warn("a transfer cannot be read, and waits to be mended; the chain's others go on", "from", id, "error", damage)
	}
	if behind || !o.damagedAt.IsZero() { // Mending is no event of the replica.
		c.Stirred(id)
	}
	if passed {
		c.lookSoon(id)
	}
	for _, d := range deliveries {
		c.running.Add(1)
		c.hands.do(func() {
			defer c.running.Done()
			c.carry(id, o, d)
		})
	}
}

// outbox returns nil unless this node heads the chain. Only Run changes outboxes, so it reads them with no lock.
func (c *Courier) outbox(ctx context.Context, id view.ChainID) *outbox {
	members, replica := c.node.View(id).Members, c.node.Replica(id)
	// Status takes the replica's lock, so the event that committed a new transfer has applied it too.
	if len(members) == 0 || members[0].Node != c.node.Name || replica == nil || replica.Status().Role != chain.Head {
		c.drop(id)
		return nil
	}
	// Any committed state will do, so this is a read that names no key.
	ticket, serving := replica.Admit([][]byte{}, chain.JustNow)
	if o := c.outboxes[id]; o != nil && o.replica == replica && o.ticket == ticket && !o.shouldStartAfresh() {
		return o
	}
	if c.drop(id); !serving {
		return nil
	}
	o := &outbox{replica: replica, ticket: ticket, queue: NewQueue(id, c.node.Map().Settings.ChainsAtInit())}
	o.queue.ChainOf = c.chainOf
	o.began = map[command.Serial]time.Time{}
	o.sealedTurns = make(chan struct{}, window)
	o.ctx, o.stop = context.WithCancel(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outboxes[id] = o
	return o
}

// shouldStartAfresh reports whether a new queue may find what damage has hidden from this one.
func (o *outbox) shouldStartAfresh() bool {
	if o.damagedAt.IsZero() || time.Since(o.checkedAt) < lookEvery/2 {
		return false
	}
	o.checkedAt = time.Now()
	return time.Since(o.damagedAt) > relistAfter || isReadable(o.replica.State(), 0, math.MaxInt)
}

func (c *Courier) drop(id view.ChainID) {
	if o := c.outboxes[id]; o != nil {
		o.stop()
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.outboxes, id)
	}
}

// carry never gives up, since only the other chain may refuse a transfer (T4).
func (c *Courier) carry(id view.ChainID, o *outbox, d Delivery) {
	began := time.Now()
	o.mu.Lock()
	o.began[d.Number] = began
	o.mu.Unlock()
	var held time.Duration    // how long it has waited for a refund, which is not while the other chain gives no answer (T3)
	var queued command.Serial // the newest transfer when that began
	var known time.Time       // since when the other head has known without a break that it waits
	var before time.Time      // when the previous try began
	patient, hasTime, aside := true, true, false
	var way route
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		tried := time.Now()
		err := c.try(o, d, patient, way)
		way.note(tried, err)
		if isSealed(err) {
			err = c.awaitUnsealing(id, o, d)
		}
		if err == nil {
			break
		}
		if last, now := c.complainedAt.Load(), c.node.Uptime(); time.Since(began) > complainAfter &&
			now-time.Duration(last) > complainAfter && c.complainedAt.CompareAndSwap(last, int64(now)) {
			c.logger.Warn("a transfer is held up; its goods are safe, and it will be tried until it ends", "from", id, "to", d.To, "error", err)
		}
		if err != command.ErrInEscrow {
			known = time.Time{}
		} else if known.IsZero() || time.Since(before) > wantedFor {
			known = time.Now()
		}
		before = tried
		if err == command.ErrInEscrow && held == 0 {
			o.mu.Lock()
			queued = o.queue.Newest()
			o.mu.Unlock()
		}
		if err == command.ErrInEscrow && !aside && o.isCrowded(d) {
			aside = c.stepAside(id, o, d)
			if !aside && held >= command.AwayPatience {
				o.mu.Lock()
				o.queue.EndWait(d, queued)
				o.mu.Unlock()
				pause = firstPause
			}
		}
		if !aside {
			pause = pauseWhileAwaited(d, pause)
		}
		if !wait.Sleep(o.ctx, pause) {
			return
		}
		byAny, byOlder := c.wanted.anyOf(d.Parcel.Holds(), command.Seniority{Number: d.Number, Origin: id}, known)
		if err == command.ErrInEscrow {
			held += min(time.Since(tried), pause+command.AwayPatience/4) // A longer try has likely waited out a failover.
			hasTime = held < command.AwayPatience || held < longestWait && !byAny
		}
		patient = hasTime && !byOlder // Also after a failed try, whose answer may only have been lost.
	}
	o.mu.Lock()
	o.queue.Settled(d)
	delete(o.began, d.Number)
	o.mu.Unlock()
	c.lookSoon(id)
}

func (o *outbox) isCrowded(d Delivery) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.queue.IsCrowded(d)
}

// stepAside gives a delivery's place in the window to another, and reports whether it could.
func (c *Courier) stepAside(id view.ChainID, o *outbox, d Delivery) bool {
	o.mu.Lock()
	aside := o.queue.StepAside(d)
	o.mu.Unlock()
	if aside {
		c.lookSoon(id)
	}
	return aside
}

// isSettled asks the committed state. A settlement that ended in doubt, or an earlier head's, may have committed since.
func (o *outbox) isSettled(d Delivery) (bool, error) {
	state := o.replica.State()
	unsettled := command.IsUnsettled(state, d.Number)
	err := state.Err()
	if state.Close(); err == nil && !o.replica.Confirm(o.ticket) {
		err = chain.ErrNoLease
	}
	return !unsettled, err
}

var errMayForfeit = errors.New("its home came by a move that the chain has yet to end, and that may have been called off")

// mayForfeit reports whether the chain has acquired a slot, and has since restarted and does not serve it (S6).
// If the move was called off meanwhile, the slot's owner has a history without this chain's takes.
func (o *outbox) mayForfeit(home view.Slot) bool {
	if o.replica.Served().Has(home) {
		return false
	}
	state := o.replica.State(kv.TenureKey())
	defer state.Close()
	t, _ := kv.TenureOf(state)
	return state.Err() != nil || t.Stage == view.Acquired && t.Move.Slots.Has(home)
}

func (c *Courier) try(o *outbox, d Delivery, patient bool, way route) error {
	if o.mayForfeit(d.Parcel.Home()) { // This comes first, since the entry that ends the doubt may also forget the transfer.
		return errMayForfeit
	}
	// The other chain may have forgotten a settled transfer, or been restored to before it, and would then run it afresh (T2).
	if settled, err := o.isSettled(d); settled || err != nil {
		return err
	}
	o.mu.Lock()
	words := o.queue.Request(d)
	if patient && o.queue.IsPatient(d) {
		words = command.Patient(words)
	}
	o.mu.Unlock()
	send := c.send
	if way.isDetour() {
		send = c.detour
	}
	reply, err := send(o.ctx, c.chainOf(d.Parcel.Away()), words)
	if err != nil {
		return err
	}
	request, err := d.Parcel.Settlement(reply)
	if err != nil {
		return err
	}
	if !o.replica.Holds(request.Keys()) {
		backend.Fetch(o.replica, request, nil)
	}
	s := &settlement{request: request, callers: &c.callers, done: make(chan error, 1)}
	o.replica.Write(s)
	select {
	case err = <-s.done:
	case <-o.ctx.Done():
		err = o.ctx.Err()
	}
	if err != nil {
		return err
	} else if s.reply[0] == '-' { // It did not get to run.
		return errors.New(string(bytes.TrimSpace(s.reply[1:])))
	}
	c.count(s)
	return nil
}

func (c *Courier) count(s *settlement) {
	switch {
	case s.reply[0] != ':': // It was settled before.
		return
	case !s.request.HasOutcome(): // Another part is pending.
	case s.request.Refunds():
		c.refunded.Add(1)
	default:
		c.done.Add(1)
	}
	if string(s.reply) != ":0\r\n" {
		c.noteUnclaimed(s.request.Slot())
	}
}

func (c *Courier) noteUnclaimed(slot view.Slot) {
	c.unclaimed.Add(1)
	c.logger.Warn("a transfer's goods or ledger line did not fit their key, and are in KEY:unclaimed:ID beside it", "slot", slot)
}

// settlement is a chain.Write.
type settlement struct {
	request *command.Request
	callers *callers
	reply   []byte
	done    chan error
}

func (s *settlement) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	if effects, s.reply = s.request.Execute(state, turn, command.RESP2, nil); !turn.Budget.Spent() && s.reply[0] != '-' && s.request.HasOutcome() {
		s.callers.release(s.request.TransferID())
	}
	return effects
}

func (s *settlement) Done(err error) { s.done <- err }

// Stats is what a node's metrics show of its transfers.
type Stats struct {
	Pending int
	Oldest  time.Duration // the age of the oldest that is pending
	// These count settlements. Unclaimed ones put some goods, or a line, beside their key.
	Done, Refunded, Unclaimed uint64
}

// Stats may be called at any time.
func (c *Courier) Stats() Stats {
	stats := Stats{Done: c.done.Load(), Refunded: c.refunded.Load(), Unclaimed: c.unclaimed.Load()}
	c.mu.Lock()
	outboxes := slices.Collect(maps.Values(c.outboxes))
	c.mu.Unlock()
	for _, o := range outboxes {
		o.mu.Lock()
		count, oldest := o.queue.Backlog()
		for _, began := range o.began { // Serials never fall, so after a wrong time of day theirs may lie in the future.
			stats.Oldest = max(stats.Oldest, time.Since(began))
		}
		o.mu.Unlock()
		if stats.Pending += count; oldest != 0 {
			stats.Oldest = max(stats.Oldest, time.Since(oldest.Taken().Time()))
		}
	}
	return stats
}
