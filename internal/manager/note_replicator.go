package manager

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// noteReplicator copies this manager's note to its acceptors, which are the other managers and the witnesses,
// and is itself an acceptor of the other managers' notes (M3).
// It makes the calls and does the waiting; its keeper decides.
type noteReplicator struct {
	roster       *roster
	held         *control.Witness // the others' notes, and our own panel
	hub          *control.Hub
	client       *control.Client
	network      transport.Network
	locate       func(node string) (addr string)
	timing       func() view.Timing
	logger       *slog.Logger
	panelChanged wait.Signal // the panel has changed

	mu        sync.Mutex
	keeper    *notes.Keeper
	foreseen  uint64 // see foresee
	managers  map[string]*acceptor
	witnesses map[string]*acceptor
	news      chan struct{} // closed and replaced when the note grows, or an acceptor answers or fails
}

func newNoteReplicator(m *manager) (*noteReplicator, error) {
	roster, folder := m.roster, m.folder
	term, err := storedTerm(folder.log)
	if err != nil {
		return nil, folder.damaged(err)
	}
	own, err := folder.notes.Hold(control.NoteRequest{Manager: roster.self})
	n := &noteReplicator{roster: roster, held: folder.notes, hub: m.hub, client: m.client, network: m.Network, locate: m.locate, timing: m.timing, logger: m.Logger,
		panelChanged: wait.NewSignal(), keeper: notes.NewKeeper(roster.others(), term, own.Panel),
		managers: map[string]*acceptor{}, witnesses: map[string]*acceptor{}, news: make(chan struct{})}
	for _, name := range roster.others() {
		n.managers[name] = &acceptor{due: wait.NewSignal()}
	}
	return n, err
}

// hold keeps another manager's note.
func (n *noteReplicator) hold(request control.NoteRequest) (held notes.Note, err error) {
	if err := n.admit(request.Caller(), request.OnlyReads()); err != nil {
		return held, err
	}
	request.Group = "" // A manager with an empty disk must find its note without it.
	return n.held.Hold(request)
}

// readFloor waits until enough acceptors have said what this manager once knew.
func (n *noteReplicator) readFloor(ctx context.Context) (floor notes.Note, err error) {
	reminder := time.AfterFunc(5*time.Second, func() {
		if problem, waits := n.awaited(); waits {
			n.logger.Warn(problem.What + " " + problem.Fix)
		}
	})
	defer reminder.Stop()
	err = n.await(ctx, func() (known bool) {
		floor, known = n.keeper.Floor()
		return known
	})
	return floor, err
}

// awaited says whom this manager lacks for a quorum, if anyone, and what the operator can do.
func (n *noteReplicator) awaited() (problem control.Problem, waits bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	managers, witnesses := n.keeper.Awaited()
	if len(managers) == 0 {
		return problem, false
	}
	self, start := n.roster.self, "Start "+strings.Join(managers, ", ")+" with `picket manager`"
	switch {
	case len(n.keeper.Note().Panel.Witnesses) == 0:
		problem.What = fmt.Sprintf("Manager %s waits for every other manager, since it knows of no witnesses (as at the first start).", self)
		problem.Fix = start + "."
	case len(managers) == len(n.managers):
		problem.What, problem.Fix = fmt.Sprintf("Manager %s waits for another manager.", self), start+"."
	default:
		problem.What = fmt.Sprintf("Manager %s waits for every other manager or for most witnesses, which guard against a manager with an old disk.", self)
		problem.Fix = fmt.Sprintf("%s (an empty folder will do), or the nodes %s. If those nodes are powered off or wiped for good, run `picket node lost %s`.",
			start, strings.Join(witnesses, ", "), strings.Join(witnesses, " "))
	}
	return problem, true
}

// awaitRefusal returns the reason once most managers will have nothing to do
// with this one, or nil when ctx ends.
func (n *noteReplicator) awaitRefusal(ctx context.Context) (reason error) {
	refused := func() bool {
		refusals := 0
		for _, a := range n.managers {
			if a.err != nil && control.CodeOf(a.err) != control.Unavailable {
				reason = a.err
				refusals++
			}
		}
		return refusals > len(n.roster.names)/2
	}
	if n.await(ctx, refused) != nil {
		return nil
	}
	return reason
}

// stored is told of each term and entry, once it is on this manager's disk.
func (n *noteReplicator) stored(note notes.Note) {
	n.update(func() {
		n.keeper.Stored(note)
		n.announce()
	})
}

// appoint names the witnesses to move to.
func (n *noteReplicator) appoint(group string, witnesses []string) {
	n.update(func() { n.keeper.Appoint(group, witnesses) })
}

// excuse passes on the operator's word that a witness is lost.
func (n *noteReplicator) excuse(witness string) {
	n.update(func() {
		n.keeper.Excuse(witness)
		n.announce()
	})
}

// announce wakes those that wait for a quorum. The caller holds the lock.
func (n *noteReplicator) announce() {
	close(n.news)
	n.news = make(chan struct{})
}

// update changes the keeper under the lock, and has the note sent if it has grown.
func (n *noteReplicator) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	epoch, sent := n.keeper.Note().Panel.Epoch, n.keeper.Outgoing()
	change()
	newPanel := n.keeper.Note().Panel.Epoch != epoch
	if newPanel {
		n.panelChanged.Wake()
	} else if sent.Covers(n.keeper.Outgoing()) {
		return
	}
	n.send()
}

// foresee has distant acceptors store the term of a pre-vote that this manager has granted, so that the vote need not wait for them.
// A note that says too much is safe: at worst the next run starts a term later, which costs an election.
// So a candidate does not foresee its own term, which most often never comes.
func (n *noteReplicator) foresee(term uint64) {
	distant := n.timing().Distant()
	n.mu.Lock()
	defer n.mu.Unlock()
	if distant && term > n.foreseen {
		n.foreseen = term
		n.send()
	}
}

// send has the note go to every acceptor. The caller holds the lock.
func (n *noteReplicator) send() {
	for _, a := range n.managers {
		a.due.Wake()
	}
	for _, a := range n.witnesses {
		a.due.Wake()
	}
}

// atFloor reports whether the log has caught up with all that this manager ever held.
func (n *noteReplicator) atFloor() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.keeper.AtFloor()
}

// awaitFloor returns once atFloor is true, which it then is for good.
func (n *noteReplicator) awaitFloor(ctx context.Context) error { return n.await(ctx, n.keeper.AtFloor) }

// note returns the note as it is now.
func (n *noteReplicator) note() notes.Note {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.keeper.Note()
}

// sync returns once a quorum holds so much.
func (n *noteReplicator) sync(ctx context.Context, claim notes.Note) error {
	return n.await(ctx, func() bool { return n.keeper.Synced(claim) })
}

// awaitEntryAfter returns once this manager has stored one.
func (n *noteReplicator) awaitEntryAfter(ctx context.Context, end notes.LogPosition) error {
	return n.await(ctx, func() bool { return end.Less(n.keeper.Note().Log) })
}

// await returns once done, which runs under the lock, is true.
func (n *noteReplicator) await(ctx context.Context, done func() bool) error {
	for {
		n.mu.Lock()
		finished, news := done(), n.news
		n.mu.Unlock()
		if finished {
			return nil
		}
		select {
		case <-news:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// recheck calls the managers that seem to be up, and waits briefly for the outcome. Otherwise a script that
// has just restarted one would be told that all is well, and would go on to stop the next.
func (n *noteReplicator) recheck(ctx context.Context) {
	if n.timing().Trip > noteRetry { // The outcome would come too late, and a commit's note would queue behind the call.
		return
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, noteRetry)
	defer cancel()
	for _, a := range n.managers {
		a.due.Wake()
	}
	n.await(ctx, func() bool {
		for _, a := range n.managers {
			if a.err == nil && a.asked.Before(began) {
				return false
			}
		}
		return true
	})
}

// answering reports whether another manager took the last note that it was sent.
func (n *noteReplicator) answering(manager string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.keeper.Up(notes.Acceptor{Name: manager, Manager: true})
}

// astray lists the other managers that answer, but take no part in Raft.
func (n *noteReplicator) astray() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(n.roster.others(), func(name string) bool { return !n.managers[name].astray })
}

// witnessesUp returns how many witnesses answer, and how many there are.
func (n *noteReplicator) witnessesUp() (up, all int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	witnesses := n.keeper.Note().Panel.Witnesses
	for _, name := range witnesses {
		if n.keeper.Up(notes.Acceptor{Name: name}) {
			up++
		}
	}
	return up, len(witnesses)
}

// nodesOfOthers counts, for each other manager, the nodes that have a stream open to it.
func (n *noteReplicator) nodesOfOthers() map[string]int {
	n.mu.Lock()
	defer n.mu.Unlock()
	counts := map[string]int{}
	for name, a := range n.managers {
		counts[name] = a.nodes
	}
	return counts
}

// formatsOfOthers has the zero Range for a manager that does not answer.
func (n *noteReplicator) formatsOfOthers() map[string]format.Range {
	n.mu.Lock()
	defer n.mu.Unlock()
	formats := map[string]format.Range{}
	for name, a := range n.managers {
		formats[name] = a.formats
	}
	return formats
}

// writesTo reports whether a node is on this manager's panel, as a witness that stays or one that is leaving.
func (n *noteReplicator) writesTo(witness string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Contains(n.keeper.Note().Panel.All(), witness)
}
