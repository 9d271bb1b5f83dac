package manager

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// A refresh bounds how long an acceptor whose own disk was lost stays ignorant.
	// The managers' calls are also how each knows that the others are up.
	managerRefresh = 250 * time.Millisecond
	witnessRefresh = time.Second
	noteRetry      = 100 * time.Millisecond
	// noteTimeout is short so that a call lost in a partition does not delay the
	// election after it. A slow acceptor still finishes, and answers the retry at once.
	noteTimeout = 600 * time.Millisecond
)

// acceptor is the state of the calls to a manager or a witness. The note replicator's lock guards it.
type acceptor struct {
	due  wait.Signal
	stop context.CancelFunc
	err  error // of the last call
	// calls counts those that are under way.
	calls atomic.Int32
	// asked is when the last call began.
	asked time.Time
	// nodes counts those that have a stream open to it, if it is a manager that answers (M7).
	nodes int
	// formats are the levels at which it could work, likewise (U2).
	formats format.Range
	// process is the one that took the note, if it is a manager, and reached the one that took it or could not tell who we are.
	process, reached uint64
	astray           bool               // see control.NoteReply
	uprooted         *control.Uprooting // likewise, as of its last answer
}

type holdFunc func(context.Context, control.NoteRequest) (control.NoteReply, error)

// run keeps every acceptor told of the note, until ctx ends.
func (n *noteReplicator) run(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for name, a := range n.managers {
		n.startSenders(ctx, &senders, func() {
			n.replicateTo(ctx, notes.Acceptor{Name: name, Manager: true}, a, managerRefresh, func(ctx context.Context, request control.NoteRequest) (held control.NoteReply, err error) {
				err = n.client.Call(ctx, n.roster.addr(name), control.NotesPath, request, &held)
				return held, err
			})
		})
	}
	for {
		panel := n.followPanel(ctx, &senders)
		n.hub.Belong(control.ClusterOf(panel.Group))
		// With its panel on its own disk, a manager can start beside one whose disk is empty.
		if _, err := n.held.Hold(control.NoteRequest{Manager: n.roster.self, Note: notes.Note{Panel: panel}}); err != nil {
			n.logger.Error("cannot store the list of witnesses", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-n.panelChanged:
		}
	}
}

// startSenders runs one acceptor's sender, and between regions a second, so that a new note need not wait for a refresh to come back.
func (n *noteReplicator) startSenders(ctx context.Context, senders *sync.WaitGroup, sender func()) {
	senders.Go(sender)
	senders.Go(func() {
		for wait.Sleep(ctx, managerRefresh) {
			if n.timing().Distant() {
				sender()
			}
		}
	})
}

func (n *noteReplicator) followPanel(ctx context.Context, senders *sync.WaitGroup) notes.Panel {
	n.mu.Lock()
	defer n.mu.Unlock()
	panel := n.keeper.Note().Panel
	wanted := panel.All()
	for name, a := range n.witnesses {
		if !slices.Contains(wanted, name) {
			a.stop()
			delete(n.witnesses, name)
		}
	}
	for _, name := range wanted {
		if n.witnesses[name] != nil {
			continue
		}
		ctx, stop := context.WithCancel(ctx)
		a := &acceptor{due: wait.NewSignal(), stop: stop}
		n.witnesses[name] = a
		n.startSenders(ctx, senders, func() {
			witness := control.NewWitnessClient(n.network, name, n.locate)
			defer witness.Close()
			n.awaitAddress(ctx, name)
			n.replicateTo(ctx, notes.Acceptor{Name: name}, a, witnessRefresh, witness.Hold)
		})
	}
	return panel
}

// awaitAddress gives a witness time to call a manager that has just started. Without
// an address its one try would fail at once, though it runs and may know more than the other managers (M3).
func (n *noteReplicator) awaitAddress(ctx context.Context, witness string) {
	ctx, cancel := context.WithTimeout(ctx, n.timing().Dial(noteTimeout))
	defer cancel()
	for n.locate(witness) == "" && wait.Sleep(ctx, noteRetry/10) {
	}
}

func (n *noteReplicator) replicateTo(ctx context.Context, to notes.Acceptor, a *acceptor, refresh time.Duration, hold holdFunc) {
	for {
		self := n.introduce(to.Name)
		n.mu.Lock()
		request := control.NoteRequest{Manager: self.Manager, Sender: self.Sender, Managers: self.Managers, To: self.To, Peers: self.Peers,
			Placed: self.Placed, Group: n.keeper.Note().Panel.Group, Note: n.keeper.Outgoing(), Knows: format.Known}
		request.Note.Term = max(request.Note.Term, n.foreseen)
		asked := time.Now()
		n.mu.Unlock()
		call, cancel := context.WithTimeout(ctx, n.timing().Dial(noteTimeout))
		a.calls.Add(1)
		held, err := hold(call, request)
		a.calls.Add(-1)
		cancel()
		if ctx.Err() != nil {
			return
		}
		if n.record(to, a, asked, held, err) {
			n.logger.Warn("a holder of this manager's note does not take it; still trying", "holder", to.Name, "error", err)
		}
		if err == nil {
			a.rest(ctx, refresh)
		} else if wait.Sleep(ctx, noteRetry/4) { // Two managers that refuse each other must not spin.
			a.due.Wait(ctx, noteRetry)
		}
	}
}

// rest waits for a new note, or until a refresh is due. It leaves one sender free, by skipping a refresh while the other calls.
func (a *acceptor) rest(ctx context.Context, refresh time.Duration) {
	for {
		select {
		case <-time.After(refresh):
			if a.calls.Load() > 0 {
				continue
			}
		case <-a.due:
		case <-ctx.Done():
		}
		return
	}
}

// record takes the outcome of one call, and reports whether it is a new kind of failure.
func (n *noteReplicator) record(from notes.Acceptor, a *acceptor, asked time.Time, reply control.NoteReply, err error) (newFailure bool) {
	held := &reply.Note
	if err != nil {
		held = nil
	}
	n.update(func() {
		if asked.Before(a.asked) { // The other sender's call has overtaken it.
			return
		}
		newFailure = err != nil && (a.err == nil || control.CodeOf(a.err) != control.CodeOf(err))
		a.asked, a.err, a.nodes, a.formats = asked, err, reply.Nodes, reply.Formats
		a.astray, a.reached = reply.Astray, cmp.Or(reply.Process, control.ProcessOf(err))
		a.process = reply.Process
		if err == nil {
			a.uprooted = reply.Uprooted
		}
		n.keeper.Record(from, held)
		n.announce()
	})
	return newFailure
}
