package drill

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

var fullDisk = Drill{
	Name:    "full-disk",
	Summary: "One node's disk fills up, and then every node's",
	script: func(r *run) {
		victim := r.anyNode()
		r.fillDisks(victim)
		r.awaitRemoval(victim)
		r.start(victim) // as systemd would, with the disk still full
		r.expectStop(victim)
		r.heal()
		r.start(victim)
		r.settle()

		// With no other replica to lean on, what each disk holds must be enough.
		r.fillDisks(r.nodes()...)
		r.heal()
		r.start(r.nodes()...)
	},
}

func (r *run) fillDisks(victims ...*cluster.Process) {
	r.setDisks(victims, fault.Disk{Full: true})
	r.event(harm, "fill the disk of %v", group(victims))
	full := history.Now()
	// A node notices only when it writes, which it may never do once its chain-mates have stopped.
	r.poll("a node to stop", 20*time.Millisecond, func() error {
		if !slices.ContainsFunc(victims, func(p *cluster.Process) bool { return !p.Running() }) {
			return errors.New("none has")
		}
		return nil
	})
	r.sleep(1)
	for _, p := range victims {
		if !p.Running() {
			r.expectStop(p)
		}
		p.Kill()
	}
	for op := range r.opsSince(full) {
		if isNewWrite(op) && slices.ContainsFunc(victims, func(p *cluster.Process) bool { return p.Addr == op.Node }) {
			r.claim(history.Durable, "a node with a full disk acknowledges no write").Case(!op.Outcome.Final(), "%v", op)
		}
	}
}

func (r *run) expectStop(p *cluster.Process) {
	r.poll(p.Name+" to stop", 20*time.Millisecond, func() error {
		if p.Running() {
			return errors.New("it runs")
		}
		return nil
	})
	p.Kill() // This says that the exit was expected.
	lastWords := p.LogTail(1)
	r.claim(history.Recovers, "a node with a full disk stops, and says why").
		Case(strings.Contains(lastWords, "no space left"), "%s said: %s", p.Name, lastWords)
}
