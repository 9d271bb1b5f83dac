package timeofday

import (
	"testing"
	"time"
)

// seeJump has the node hear only those peers of its four, whose clocks have jumped two hours ahead.
func (v *voter) seeJump(peers string) {
	for range 40 {
		v.pass(beat)
		v.hear(peers, 2*time.Hour)
	}
}

func doubterOf(peers string) *voter {
	v := newVoter(5, 0, "a1 b1 c1 d1 e1")
	v.hear("b1 c1 d1 e1", 0)
	v.seeJump(peers)
	return v
}

// after returns the node's next process, which starts after an outage among clocks that are all off by skew.
func (v *voter) after(outage, skew time.Duration) *voter {
	next := newVoter(5, skew, "a1 b1 c1 d1 e1")
	next.pass(v.elapsed + outage)
	next.Recall(v.Read().Last(v.now), next.now)
	for range 24 {
		next.pass(beat)
		next.hear("b1 c1 d1 e1", skew)
	}
	return next
}

func TestAMinoritysJumpIsForgottenIfMostClocksAreShortOfIt(t *testing.T) {
	doubterOf("b1 c1").after(10*time.Minute, 0).expectRight(t)
}

func TestAMinoritysJumpIsKeptIfTheSilentClocksMayHaveMadeItToo(t *testing.T) {
	doubterOf("b1 c1").after(time.Minute, 2*time.Hour).expectNothingEarly(t)
}

func TestAMajoritysJumpIsKeptIfLittleOfItIsUndone(t *testing.T) {
	doubterOf("b1 c1 d1").after(time.Minute, 90*time.Minute).expectNothingEarly(t)
}

func TestTheOperatorOverrulesOnlyAMinoritysJump(t *testing.T) {
	v := doubterOf("b1 c1")
	if !v.Accept(epoch + v.elapsed) {
		t.Fatal("the true time is refused")
	}
	v.seeJump("b1 c1")
	v.expectRight(t)

	v.seeJump("b1 c1 d1")
	if !v.Read().NeedsOperator || v.Accept(epoch+v.elapsed) {
		t.Errorf("a majority's jump is overruled too: %+v", v.Read().Status)
	}
}
