package timeofday

import (
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// voter is the node a1. A node's first letter is its machine.
type voter struct {
	Clock
	latest  *view.Map
	elapsed time.Duration
	skew    time.Duration
}

func newVoter(replicas int, skew time.Duration, views ...string) *voter {
	v := &voter{skew: skew}
	v.setViews(views...)
	settings := view.DefaultSettings()
	settings.Replicas = replicas
	v.Locate("a1", func() *view.Map { return v.latest })
	v.pass(time.Second)
	v.Configure(settings)
	v.SetMember(0, true)
	return v
}

// setViews keeps the nodes of earlier views in the map.
func (v *voter) setViews(views ...string) {
	m := &view.Map{Nodes: map[string]view.NodeInfo{}}
	if v.latest != nil {
		m.Nodes = v.latest.Nodes
	}
	for _, nodes := range views {
		var a view.Assignment
		for node := range strings.FieldsSeq(nodes) {
			a.View.Members = append(a.View.Members, view.Member{Node: node})
			m.Nodes[node] = view.NodeInfo{Name: node, Machine: node[:1]}
		}
		m.Chains = append(m.Chains, view.EntryOf(a))
	}
	v.latest = m
}

func (v *voter) pass(d time.Duration) {
	v.elapsed += d
	v.Tick(v.elapsed, epoch+v.elapsed+v.skew)
}

func (v *voter) hear(peers string, skew time.Duration, trusted ...time.Duration) {
	word := Word{TimeOfDay: epoch + v.elapsed + skew}
	if len(trusted) > 0 {
		word.Trusted = epoch + v.elapsed + trusted[0]
	}
	for peer := range strings.FieldsSeq(peers) {
		v.Hear(peer, word, v.elapsed, v.elapsed)
	}
	v.pass(0)
}

// expectNothingEarly fails if the node would delete by a time that has not come, or count a lifetime from the past.
func (v *voter) expectNothingEarly(t *testing.T) {
	t.Helper()
	at, doubt := v.Read().At(v.elapsed)
	ahead := at - kv.Timestamp((epoch + v.elapsed).Milliseconds())
	if ahead-doubt.Span > 100 || ahead < -100 && doubt.Bound.ServesLifetimes() {
		t.Fatalf("its time is ahead by %d ms, with %+v", ahead, doubt)
	}
}

func (v *voter) expectRight(t *testing.T) {
	t.Helper()
	v.expectNothingEarly(t)
	if _, doubt := v.Read().At(v.elapsed); doubt != (kv.Doubt{}) {
		t.Fatalf("it is in doubt: %+v", doubt)
	}
}

var clockErrors = []time.Duration{9 * time.Second, -9 * time.Second, 50 * time.Minute, 2 * day, -2 * day}

func TestAMachineHasOneVote(t *testing.T) {
	for _, skew := range clockErrors {
		v := newVoter(3, 0, "a1 b1 c1", "a1 b2 c1", "a1 b3 c1")
		v.hear("b1 b2 b3", skew)
		v.expectNothingEarly(t)
		for range 40 {
			v.pass(beat)
			v.hear("b1 b2 b3", skew)
			v.hear("c1", 0)
			v.expectRight(t)
		}
	}
}

func TestMachinesThatHaveDiedCountAgainstAStep(t *testing.T) {
	for _, skew := range clockErrors {
		v := newVoter(5, 0, "a1 b1 c1 d1 e1")
		v.hear("b1 c1 d1 e1", 0)
		v.setViews("a1 b1 c1")
		for range 80 {
			v.pass(beat)
			v.hear("b1 c1", skew)
			v.expectNothingEarly(t)
		}
	}
}

func TestChainsThatHaveNotOpenedCountAtAStart(t *testing.T) {
	for _, skew := range clockErrors {
		v := newVoter(5, skew, "a1 b1 c1 d1 e1", "a1 d1 e1 f1 g1")
		for range 80 {
			v.pass(beat)
			v.hear("b1 c1", skew)
			v.hear("d1 e1", 0)
			v.expectNothingEarly(t)
		}
		if !v.Read().Unconfirmed {
			t.Error("nobody is told that the node has no time")
		}
		v.hear("f1 g1", 0)
		v.expectRight(t)
	}
}

func TestOnePeersTimeIsNotInheritedAlone(t *testing.T) {
	for _, skew := range []time.Duration{9 * time.Second, -9 * time.Second, 2 * day} {
		v := newVoter(3, 0, "a1 b1 c1", "a1 b2 c1")
		v.hear("b1 b2", skew, skew)
		v.expectNothingEarly(t)
		v.hear("c1", 0)
		v.expectNothingEarly(t)
	}
}

// The node has joined only one chain so far. Its mates are in others too, where their clocks are outvoted.
func TestClocksThatAreOutvotedElsewhereCarryNoJump(t *testing.T) {
	v := newVoter(3, 0, "a1 b1 c1")
	for range 80 {
		v.pass(beat)
		v.hear("b1 c1", 50*time.Minute, 0)
		v.expectNothingEarly(t)
	}
}

func TestTheOnlyMachineIsAMajority(t *testing.T) {
	v := newVoter(3, 0, "a1 a2 a3")
	v.hear("a2 a3", 0)
	v.expectRight(t)
}

func TestAMinoritySetsNoDeadlineAtAStart(t *testing.T) {
	for _, skew := range clockErrors {
		v := newVoter(3, skew, "a1 b1 c1", "a1 d1 e1", "a1 f1 g1")
		for range 2 * SettleTime / beat {
			v.pass(beat)
			v.hear("b1 c1", skew)
			v.expectNothingEarly(t)
		}
		v.hear("d1 e1 f1 g1", 0)
		v.expectRight(t)
	}
}

func TestClocksAFewSecondsApartBoundTheTimeAtAStart(t *testing.T) {
	for _, skew := range []time.Duration{3 * time.Second, -3 * time.Second} {
		for _, own := range []time.Duration{0, skew} {
			v := newVoter(3, own, "a1 b1 c1", "a1 c1 d1")
			v.hear("b1", own)
			v.hear("c1 d1", skew-own)
			v.expectNothingEarly(t)
			if _, doubt := v.Read().At(v.elapsed); doubt != (kv.Doubt{Span: 3000}) {
				t.Errorf("with its clock off by %v, and half by %v: %+v", own, skew, doubt)
			}
		}
	}
}

func TestAMachineThatIsDeclaredLostHasNoVote(t *testing.T) {
	v := newVoter(3, 0, "b1 b2 b3")
	v.setViews("a1 a2 a3")
	v.latest.Lost = []string{"b1", "b2"}
	v.hear("a2 a3", 0)
	if _, doubt := v.Read().At(v.elapsed); doubt.Bound != kv.Unknown {
		t.Fatalf("a machine with a node that is only silent was not counted: %+v", doubt)
	}
	v.setViews("a1 a2 a3")
	v.latest.Lost = []string{"b1", "b2", "b3"}
	v.hear("a2 a3", 0)
	v.expectRight(t)
}

func TestOnlyAMajoritysJumpAsksForTheOperator(t *testing.T) {
	v := newVoter(5, 0, "a1 b1 c1 d1 e1")
	v.hear("b1 c1 d1 e1", 0)
	for range 80 {
		v.pass(beat)
		v.hear("b1 c1", 2*day)
	}
	if r := v.Read(); r.Jump == 0 || r.NeedsOperator {
		t.Errorf("with two wrong clocks of five and two silent, it says %+v", r.Status)
	}
	v.hear("d1", 0)
	v.expectRight(t)
	v.hear("d1", 2*day)
	if r := v.Read(); !r.NeedsOperator {
		t.Errorf("with three wrong clocks, it says %+v", r.Status)
	}
}
