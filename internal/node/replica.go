package node

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/duty"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/sys/leaseclock"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// replica joins a chain.Replica to this node's disk and links. It has no
// goroutine: whichever one has an event for it takes its lock and runs it.
type replica struct {
	// Every event uses the fields up to the mailbox's count, so those lie together.
	node *node
	id   view.ChainID
	disk *store.Chain
	gate *chain.Gate
	log  store.Appender

	mu    sync.Mutex
	logic *chain.Replica
	// justApplied is for the logic to hear of once the present event has returned.
	justApplied view.Seq
	toApply     []kv.Entry // by applyAside, which is running if there are any

	mailbox    mailbox
	tickPosted atomic.Int64   // when the tick that waits in the mailbox was put there, or 0
	applier    sync.WaitGroup // applyAside, which must end before the data is replaced

	// surplus has when each node last asked whether it may drop its copy, while this one was damaged.
	surplus sync.Map
	mover   mover

	// The lock guards these too.
	alarm    *time.Timer // for TickAfter
	alarmAt  chain.Time
	lookedUp []kv.Entry // for the present event
	withheld bool       // no old entry may go out in it
}

func (n *node) newReplica(id view.ChainID, settings view.Settings) *replica {
	r := &replica{node: n, id: id, disk: n.store.Chain(id)}
	r.log = r.disk.Appender()
	config := chain.Config{Chain: id, Node: n.Info.Name, Settings: settings, Standstill: standstill(), Started: n.started, Learners: &n.learners, Clock: &n.clock, Pairs: n.pairs}
	config.RoundTrip = func(mate string) chain.Time { return n.Map().RoundTrip(n.Info.Name, mate) }
	config.Applied, config.Unapplied = r.disk.Recover()
	config.Duties = func() []chain.Duty {
		return append(duty.All(r.logic.Settings, &n.expiryPacer, r.fetch), duty.Recount(&n.recountPacer, r.fetch))
	}
	r.logic = chain.New(config, host{r})
	r.gate = r.logic.Gate()
	return r
}

// with runs an event, and sends the messages that it led to.
func (r *replica) with(event func(*chain.Replica)) {
	r.step(event)
	r.node.flush()
}

// step runs one event of a batch. The caller flushes after the last.
func (r *replica) step(event func(*chain.Replica)) {
	if !r.lockSoon() {
		r.mu.Lock()
	}
	r.run(event)
	r.mu.Unlock()
}

// run needs the lock.
func (r *replica) run(event func(*chain.Replica)) {
	event(r.logic)
	for r.justApplied != 0 {
		seq := r.justApplied
		r.justApplied = 0
		r.logic.Applied(0, seq) // It needs no newer time than the event's.
	}
}

// These methods make a replica a backend.Replica.

func (r *replica) Admit(keys [][]byte, arrived chain.Time) (chain.Ticket, bool) {
	return r.gate.Admit(keys, arrived)
}

func (r *replica) Confirm(ticket chain.Ticket) bool {
	return r.gate.Confirm(leaseclock.NoEarlierThanNow(), ticket)
}
func (r *replica) Served() view.Range                   { return r.gate.Served() }
func (r *replica) TailStandsStill() bool                { return r.gate.TailStandsStill() }
func (r *replica) FailingOver() bool                    { return r.gate.FailingOver() }
func (r *replica) WarmMate() string                     { return r.gate.WarmMate() }
func (r *replica) Holds(keys [][]byte) bool             { return r.disk.Holds(keys) }
func (r *replica) History() kv.History                  { return r.disk.History() }
func (r *replica) State(together ...[]byte) kv.Reading  { return r.disk.Read(together...) }
func (r *replica) Peek(together ...[]byte) backend.Peek { return r.disk.Peek(together...) }

func (r *replica) HeadLost() (ago time.Duration, lost bool) {
	at, lost := r.gate.HeadLost()
	if !lost {
		return 0, false
	}
	return now() - at, true
}

func (r *replica) Await(read chain.Read) {
	r.logic.PrefetchFields()
	r.step(func(logic *chain.Replica) { logic.Await(now(), read) })
	r.node.flushSoon()
}

func (r *replica) Write(write chain.Write) {
	switch client, ok := write.(interface{ Request() *command.Request }); {
	case ok && client.Request().IsTransfer():
		slot, runs := client.Request().Slot(), 0
		r.node.courier.Write(r.id, client.Request(), write, func(w chain.Write) {
			runs++ // The second is for its outcome.
			r.write(chain.TransferWrite{Write: w, At: slot, Begins: runs == 1})
		})
	case ok && client.Request().IsDelivery():
		r.write(chain.TransferWrite{Write: r.node.courier.Receive(client.Request(), write), At: client.Request().Slot()})
	default:
		r.write(write)
	}
}

func (r *replica) write(write chain.Write) {
	r.logic.PrefetchFields()
	r.step(func(logic *chain.Replica) {
		logic.PrefetchLists()
		logic.Write(now(), write)
	})
	r.node.flushSoon()
}

// flushSoon flushes the links after the loop's tasks that are ready, so that their questions and writes share packets.
// Amid a beat, which makes all clients ready at once, what is urgent waits only for the present task.
func (n *node) flushSoon() {
	if n.cluster.Load().mesh.FlushLater() {
		n.flusher.Hurry()
	}
}

func (r *replica) Status() (status chain.Status) {
	r.step(func(logic *chain.Replica) { status = logic.Status(now()) })
	return status
}

// host is the replica as a chain.Host: the disk and the links, as the protocol sees them.
// Its methods run under the replica's lock.
type host struct{ *replica }

func (h host) Send(node string, m chain.Message) { h.node.cluster.Load().mesh.Send(node, &m) }

func (h host) Link(node string) chain.Link { return h.node.cluster.Load().mesh.Link(node) }

func (h host) State() kv.Reading { return h.disk.Read() }

func (h host) Append(entries []kv.Entry, ticket uint64) { h.log.Append(entries, ticket) }

// maxApplyBytes is how much is applied within an event. More could take longer than a lease round, and so could the write-back for a digest.
const maxApplyBytes = 64 << 10

func (h host) Apply(entries []kv.Entry) {
	if len(h.toApply) == 0 && kv.SizeOf(entries) <= maxApplyBytes && !h.disk.DigestWaits(entries[len(entries)-1].Seq) {
		h.disk.Apply(entries)
		h.node.wakes.Applied(entries)
		h.justApplied = entries[len(entries)-1].Seq
		return
	}
	if len(h.toApply) == 0 {
		h.applier.Add(1)
		h.node.background(h.applyAside)
	}
	h.toApply = append(h.toApply, entries...)
}

func (r *replica) applyAside() {
	defer r.applier.Done()
	var entries []kv.Entry
	r.step(func(*chain.Replica) { entries = r.toApply })
	for len(entries) > 0 {
		r.disk.Apply(entries)
		r.node.wakes.Applied(entries)
		r.with(func(*chain.Replica) {
			r.justApplied = entries[len(entries)-1].Seq
			r.toApply = slices.Clone(r.toApply[len(entries):])
			entries = r.toApply
		})
	}
}

func (h host) RunAside(w *chain.LongWrite) {
	h.node.background(func() {
		state := h.disk.Read()
		w.Run(state)
		state.Close()
		h.with(func(logic *chain.Replica) { logic.Ran(now(), w) })
	})
}

func (h host) Overloaded() bool { return h.node.store.Backlog() > maxDiskBacklog }
func (h host) Warm() bool       { return h.disk.Warm() }
func (h host) NearlyFull() bool { return h.node.store.NearlyFull() }

func (h host) Exhausted() bool { return h.node.store.Exhausted() }

func (h host) OutOfRoom() bool { return h.node.store.OutOfRoom() }
func (h host) SlowDisk() bool  { return h.node.slowDisk.Load() }

func (h host) MayNeed(node string) bool {
	if !h.disk.MayNeedACopy() {
		return false
	}
	h.surplus.Store(node, now())
	return true
}

func (h host) FetchSnapshot(source string) {
	h.replace(func() {
		if err := h.copyFrom(source); err != nil {
			h.node.Logger.Warn("a copy failed and will start again", "chain", h.id, "source", source, "error", err)
			time.Sleep(retryCopyAfter)
			if errors.Is(err, store.ErrNoRoom) {
				wait.Sleep(h.node.ctx, awaitRoom)
			}
		}
	})
}

func (h host) Drop() {
	h.replace(func() {
		h.applier.Wait()
		h.disk.FlushAtPace(h.node.ctx)
		h.node.check(h.disk.Drop())
	})
}

func (h host) SetAside(entries []kv.Entry) { h.node.check(h.disk.SetAside(entries)) }

func (h host) AppliedEntry(seq view.Seq) []kv.Entry { return h.disk.AppliedEntry(seq) }

func (h host) SetStateAside() {
	h.replace(func() {
		if err := h.setStateAside(); err != nil {
			h.node.Logger.Warn("a copy that may have writes which its chain lacks could not be set aside, so it is not replaced; "+
				"make room, or stop this node and move its folder aside", "chain", h.id, "error", err)
			wait.Sleep(h.node.ctx, awaitRoom)
		}
	})
}

func (h host) replace(work func()) {
	h.node.background(func() {
		work()
		h.with(func(logic *chain.Replica) { logic.Replaced(now()) })
	})
}

func (h host) ConfirmMajority(q chain.MajorityQuestion) { h.node.askMajority(h.replica, q) }

func (h host) Changed() {
	if t := h.logic.Tenure(); t.HandedOver() {
		h.node.NoteReleased(t.Move)
	} else if t.Leftover || t.Stage != view.Idle {
		h.node.movesChanged.Wake()
	}
	h.disk.SetUrgency(h.urgency())
	h.node.cluster.Load().chains.noteView(h.logic.View())
	h.node.noteChange()
}

// urgency says who would wait for the disk while the chain's keys are not loaded. Only a head needs to read them for a write.
func (h host) urgency() store.Urgency {
	switch v, self := h.logic.View(), h.node.Info.Name; {
	case len(v.Members) > 0 && v.Members[0].Node == self:
		return store.WritesWait
	case v.Names(self) && h.WarmMate() == "":
		return store.ReadsWait
	}
	return store.NobodyWaits
}

func (h host) TickAfter(d time.Duration) {
	if h.alarmAt = now() + d; h.alarm != nil {
		h.alarm.Reset(d)
		return
	}
	h.alarm = time.AfterFunc(d, h.onAlarm)
}

// onAlarm may come early, since Go's timers are slewed.
func (r *replica) onAlarm() {
	r.step(func(*chain.Replica) {
		if early := r.alarmAt - now(); early > 0 {
			r.alarm.Reset(early)
		}
	})
	r.tickNow()
}

func (r *replica) tickNow() {
	r.with(func(logic *chain.Replica) {
		if r.node.ctx.Err() == nil {
			r.node.pairs.Wake(r.id) // The replica may be resting, and the ticker must notice if this tick hangs (L10).
			logic.Tick(now())
		}
	})
}

// fetch is a duty.Fetch.
func (r *replica) fetch(dryRun func(kv.Reader)) {
	r.node.background(func() {
		state := r.disk.Read()
		dryRun(state)
		_ = state.Err() // The head will meet any damage too.
		state.Close()
		r.tickNow()
	})
}

func (h host) NewIncarnation() view.Incarnation { return newIncarnation() }

// newIncarnation draws from the runtime's generator, which the system seeds.
// Tools read incarnations from JSON, where only 53 bits are exact.
func newIncarnation() view.Incarnation { return view.Incarnation(rand.Uint64N(1<<53-1) + 1) }
