package notes

import "testing"

func TestM3WhatEachStepWaitsFor(t *testing.T) {
	log := LogPosition{Term: 6, Index: 40}
	note := Note{Term: 7, Log: log, Panel: Panel{Epoch: 2}, NextEpoch: 3}
	for step, want := range map[Step]Note{Lead: {Term: 7}, Canvass: {Log: log}, Count: {Term: 7, Log: log}, Speak: {Term: 7, Log: log}} {
		if got := note.Claim(step); !got.Covers(want) || !want.Covers(got) {
			t.Errorf("step %d waits for %+v, want %+v", step, got, want)
		}
	}
}
