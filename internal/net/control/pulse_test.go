package control

import (
	"testing"
	"time"
)

func TestAStallOnTheWayBackMakesNoAnswerSeemNewer(t *testing.T) { // W5
	const oneWay, stallEnds = 110 * time.Millisecond, 1500 * time.Millisecond
	var way wayOut
	var credit time.Duration
	for sent := time.Duration(0); sent < 2*stallEnds; sent += 5 * time.Millisecond {
		if credit = way.after(sent, max(sent+2*oneWay, stallEnds)); credit > oneWay {
			t.Fatalf("an answer given at %v is dated %v", sent+oneWay, sent+credit)
		}
	}
	if credit < oneWay*9/10 {
		t.Errorf("in the end, the way out counts as %v of %v", credit, oneWay)
	}
}
