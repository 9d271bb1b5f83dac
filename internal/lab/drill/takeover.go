package drill

import (
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

var takeover = Drill{
	Name:    "takeover",
	Summary: "Leave the managers with a few members of a chain while the rest run on: one side reads or the other writes, never both",
	nodes:   10, // So many that five witnesses are outside each chain.
	script: func(r *run) {
		withMostWitnessesStranded(r)
		r.heal()
		r.settle()
		withWitnessesInBetween(r)
	},
}

// split is one chain whose members are about to be parted, with a key that has a known value.
type split struct {
	*run
	key                      string
	few, stranded, outsiders group
}

func (r *run) planSplit(few int) *split {
	s := &split{run: r, key: r.keyOn(0)}
	members := r.membersOf(s.key)
	s.set("before")
	members = r.shuffled(members)
	s.few, s.stranded, s.outsiders = members[:few], members[few:], r.shuffled(r.nodes().without(members...))
	return s
}

func (s *split) set(value string) {
	_, err := s.direct(s.membersOf(s.key)[0]).insist(encode("SET", s.key, value))
	s.must(err)
}

// readStranded reads the key from each stranded member, again and again for so many leases.
func (s *split) readStranded(leases float64, claim *history.Finding, expected func(reply string) bool) {
	var lines []*line
	for _, p := range s.stranded {
		lines = append(lines, s.direct(p))
	}
	for end := time.Now().Add(s.leases(leases)); time.Now().Before(end); s.wait(retryPause) {
		for i, l := range lines {
			reply, err := l.ask(encode("GET", s.key))
			claim.Case(err == nil && expected(reply), "%s answers %q: %v", s.stranded[i].Name, reply, err)
		}
	}
}

// withMostWitnessesStranded leaves the managers one member and four witnesses of ten, which is too few (V7, M11).
func withMostWitnessesStranded(r *run) {
	s := r.planSplit(r.settings.MinReplicas)
	before := r.status().Chains[0]
	far := slices.Concat(s.stranded, s.outsiders)[:len(r.nodes())/2+1]
	r.partition(far, r.everyone().without(far...))
	r.waitOut(readsResume)
	s.readStranded(4, r.claim(history.Frozen, "members that keep most witnesses serve reads (L5)"),
		func(reply string) bool { return strings.Contains(reply, "before") })
	now := r.status().Chains[0]
	r.claim(history.Fenced, "no view leaves them out meanwhile (V7)").Case(now.View == before.View, "view %d has %v", now.View, now.Members)
}

// withWitnessesInBetween lets both sides reach the witnesses outside the chain. The stranded
// members never hear of the new view, so only the bar stands between them and a stale read.
func withWitnessesInBetween(r *run) {
	s := r.planSplit(2)
	deafness := fault.Deafness{Nodes: s.outsiders.names(), Chains: map[view.ChainID]bool{0: true}}
	r.board.Change(s.stranded.names(), func(_ string, faults *fault.Faults) { faults.Deafness = deafness })
	r.partition(s.stranded, slices.Concat(s.few, r.managers()))
	parted := history.Now()
	r.await("the takeover", func(status *control.Status) bool { return !s.stranded.anyIn(status.Chains[0].Members) })
	s.set("after")
	r.figure("Two members take over from three that run on", "%v", history.Now().Sub(parted).Round(10*time.Millisecond))

	refused := func(reply string) bool { return strings.HasPrefix(reply, "-UNAVAILABLE") }
	s.readStranded(2, r.claim(history.Fenced, "members that a takeover has left out answer no read (V7)"), refused)

	// These are enough to complete a lease, but cost the chain only one member. More would bring a new bar.
	r.await("the chain's repair", func(status *control.Status) bool { return status.Chains[0].Health == string(plan.Whole) })
	newcomers := r.membersOf(s.key).without(s.few...)
	restarting := s.outsiders.without(newcomers[1:]...)
	r.kill(restarting...)
	r.start(restarting...)
	s.readStranded(4, r.claim(history.Fenced, "nor do they once their witnesses have restarted (L6)"), refused)
}
