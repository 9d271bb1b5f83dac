package chain_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// TestScenarios runs the stories in testdata. `go test -rewrite` records their
// output anew; read the difference before keeping it.
//
// "start a b c" begins a story with an open chain of those members. Each "run"
// has a script with one of these on each line:
//
//	a: SET k v         a client's command at a
//	a: long SET k v    ... that is too much work to run inside the replica
//	view a c           the manager issues the next view and tells everyone
//	view a c / a       ... or only those after the slash; a+ joins anew; "provisional" may come first
//	shape star|line    later views have that shape; "start" takes star=true
//	learn d a          the manager has d copy the chain from a
//	fence a, whole a   the manager tells a of a recovery, or that the chain is whole
//	unstored on|off    the maps of new views say that the manager does not know them to be open, or it now does
//	forked             learners are told that the views before the newest may have been issued twice
//	halt a             ... or that it has two histories
//	era, tell a        the views before the newest were a namesake's (M12), and a gets a map that says so; or tell-halted a
//	gap a              the next view goes on from a's log (C3), and later maps say so
//	forget             later maps say only that gaps before the newest view have been forgotten
//	save a, revert a   a's disk is copied, or a restarts on that copy
//	coarse a           a restarts with a clock that cannot time a standstill
//	undo a             a restarts, and has forgotten what it had applied
//	hold a>b [kind]    holds back messages; either end may be left out, and a may be an arbiter
//	hold a disk        holds back a's syncs, or its snapshot
//	hold a long        holds back a's long write
//	release, lose      lets all that was held happen, or drops the messages
//	pause a, resume a, restart a, wipe a, trim a, refuse a, cold a, warm a, full a, exhausted a, out-of-room a, roomy a
//	damaged a, mended a
//	majority on|off, wait 1s, jump 24h
//	skew a 24h         only a's time of day is wrong
//	accept a           the operator tells a that the time is as after the jumps
//	clock a, show, report a, horizon a, answers a
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var w *world
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "start" {
				w = start(t, d)
			}
			for line := range strings.Lines(d.Input) {
				if err := w.do(strings.TrimSpace(line)); err != nil {
					d.Fatalf(t, "%q: %v", line, err)
				}
				w.settle()
			}
			defer w.out.Reset()
			return w.out.String()
		})
	})
}

func start(t *testing.T, d *datadriven.TestData) *world {
	w := &world{settings: view.DefaultSettings()}
	w.settings.Chains = 1
	w.settings.Created = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	d.MaybeScanArgs(t, "min-replicas", &w.settings.MinReplicas)
	d.MaybeScanArgs(t, "short-chain-writes", &w.settings.ShortChainWrites)
	d.MaybeScanArgs(t, "retention", &w.settings.RequestRetention)
	d.MaybeScanArgs(t, "standstill", &w.standstill.Period)
	d.MaybeScanArgs(t, "reads-per-write", &w.standstill.ReadsPerWrite)
	d.MaybeScanArgs(t, "witnesses", &w.arbiters.Witnesses)
	d.MaybeScanArgs(t, "managers", &w.arbiters.Managers)
	d.MaybeScanArgs(t, "star", &w.star)
	d.MaybeScanArgs(t, "alone", &w.arbiters.Alone)
	var members []string
	for _, arg := range d.CmdArgs {
		if len(arg.Vals) == 0 {
			members = append(members, arg.Key)
		}
	}
	w.settings.Replicas = len(members)
	if len(members) > 0 {
		w.issue(append([]string{"provisional"}, members...))
		w.wait(w.settings.Lease)
		w.issue(members)
		w.settle()
	}
	return w
}

func (w *world) issue(words []string) {
	next := view.View{Chain: w.id, Number: w.newest.Number + 1, Star: w.star, Restart: w.restart, Provisional: words[0] == "provisional", Arbiters: w.arbiters}
	if next.Provisional {
		words = words[1:]
	}
	var told []string
	if slash := slices.Index(words, "/"); slash >= 0 {
		words, told = words[:slash], words[slash+1:]
	}
	for _, word := range words {
		name, anew := strings.CutSuffix(word, "+")
		member := view.Member{Node: name, Incarnation: w.node(name).Report(w.now).Incarnation, Since: next.Number}
		if i := w.newest.Index(name, member.Incarnation); i >= 0 && !anew {
			member = w.newest.Members[i]
		}
		next.Members = append(next.Members, member)
	}
	w.newest = next
	for _, n := range w.nodes {
		if !n.paused && (told == nil || slices.Contains(told, n.name)) {
			n.Assign(w.now, &view.Assignment{View: next, Gaps: w.gaps, Fallback: w.unstored})
		}
	}
}

func (w *world) do(line string) error {
	if name, text, ok := strings.Cut(line, ": "); ok {
		return w.node(name).request(text)
	}
	words := strings.Fields(line)
	switch verb, args := words[0], words[1:]; verb {
	case "view":
		w.issue(args)
	case "hold":
		from, to, _ := strings.Cut(args[0], ">")
		w.holds = append(w.holds, hold{from, to, strings.Join(args[1:], "")})
	case "lose":
		w.pending = slices.DeleteFunc(w.pending, func(s step) bool { return s.from != s.to })
		fallthrough
	case "release":
		w.holds = nil
	case "unstored":
		if w.unstored = args[0] == "on"; !w.unstored {
			for _, n := range w.nodes {
				n.Assign(w.now, &view.Assignment{View: w.newest})
			}
		}
	case "shape":
		w.star = args[0] == "star"
	case "forget":
		w.gaps = []view.Gap{{GivenUp: true, Forgot: w.newest.Number}}
	case "forked":
		w.forked = w.newest.Number
	case "era":
		w.era = w.newest.Number
	case "majority":
		w.noMajority = args[0] == "off"
	case "wait", "jump":
		d, err := time.ParseDuration(args[0])
		if verb == "jump" {
			w.clockJump += d
		} else {
			w.wait(d)
		}
		return err
	case "show":
		for _, n := range w.nodes {
			s := n.Status(w.now)
			w.printf("%s: view %d %s lease=%t committed=%d uncommitted=%d", n.name, s.View, s.Role, s.Lease, s.Committed, s.Uncommitted)
		}
	default:
		return w.node(args[0]).do(verb, args[1:])
	}
	return nil
}

func (n *node) do(verb string, args []string) error {
	switch verb {
	case "learn":
		n.Assign(n.now, &view.Assignment{View: n.newest, Learners: []view.Learner{{Node: n.name, Source: args[0]}}, Gaps: n.gaps, Forked: n.forked,
			Fallback: n.unstored})
	case "fence", "whole", "halt":
		n.Assign(n.now, &view.Assignment{View: n.newest, Recovering: verb == "fence", Whole: verb == "whole", Halted: verb == "halt", Gaps: n.gaps})
	case "tell", "tell-halted":
		n.Assign(n.now, &view.Assignment{View: n.newest, Holding: view.Holding{Era: n.era}, Halted: verb != "tell", Gaps: n.gaps})
	case "gap", "gap-from-copies":
		n.gaps = append(n.gaps, view.Gap{After: n.log[len(n.log)-1].Position, Until: n.newest.Number + 1, FromCopies: verb != "gap"})
	case "save":
		n.saved = slices.Clone(n.log)
	case "revert":
		n.startFrom(n.saved)
	case "undo":
		n.startFrom(n.log)
	case "pause", "resume":
		n.paused = verb == "pause"
	case "coarse":
		shared := n.standstill
		n.standstill = chain.Standstill{}
		n.start()
		n.standstill = shared
	case "cold", "warm":
		n.cold = verb == "cold"
	case "damaged", "mended":
		n.damaged = verb == "damaged"
	case "full", "exhausted", "out-of-room", "roomy":
		n.full, n.outOfRoom = verb != "roomy", verb == "out-of-room"
		n.exhausted = verb == "exhausted" || n.outOfRoom
	case "wipe":
		n.wipe()
		n.start()
	case "restart":
		n.start()
	case "refuse":
		for _, other := range n.nodes {
			other.Refused(n.now, n.name)
		}
	case "skew":
		var err error
		n.skew, err = time.ParseDuration(args[0])
		return err
	case "trim":
		n.trim()
	case "report":
		r := n.Report(n.now)
		n.printf("%s reports: view %d opened=%d silent=%v slow=%v log=%v level=%t", n.name, r.View, r.Opened, r.Silent, r.Slow, r.Log, r.Level)
		if r.Diverged {
			n.printf("%s has another history", n.name)
		}
		if r.Stranded != "" {
			n.printf("%s cannot bring %s level", n.name, r.Stranded)
		}
	case "horizon":
		n.printf("horizon: %v after the cluster's creation", command.Horizon(n.state).Sub(n.settings.Created))
	case "clock":
		s := n.clock.Read().Status
		n.printf("%s's clock: unconfirmed=%t jump=%v operator=%t", n.name, s.Unconfirmed, s.Jump.Round(time.Second), s.NeedsOperator)
	case "accept":
		n.clock.Accept(time.Duration(n.settings.Created.UnixNano()) + n.now + n.clockJump)
	case "answers":
		n.printf("%s has answered %d questions", n.name, n.Status(n.now).Answered)
	default:
		return fmt.Errorf("no such verb")
	}
	return nil
}
