package plan

import (
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

// Health sums up a chain's condition.
type Health string

// The conditions of a chain, from best to worst.
const (
	Whole    Health = "whole"    // open and at full strength
	Starting Health = "starting" // has not had an ordinary view yet (V6)
	Unheard  Health = "unheard"  // the leader has no word from any member
	Short    Health = "short"    // open, but lacks a member
	Changing Health = "changing" // its newest view has not opened, or is about to be replaced
	Down     Health = "down"     // waits for logs (C3), or for more nodes
)

// Diagnosis says how a chain is doing, for `picket status`.
type Diagnosis struct {
	Health Health `json:"health"`
	// Writable says that the head has just reported that it takes writes in the newest view.
	Writable bool `json:"writable"`
	// Problem says in a few words what is wrong, the same words for every chain with that problem.
	Problem string `json:"problem,omitempty"`
	// WaitingFor lists the nodes that the chain waits for.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Remedy is what an operator can do, if the chain may not mend by itself.
	Remedy string `json:"remedy,omitempty"`
	Copies []Copy `json:"copies,omitempty"`
}

// Copy is a learner's progress. Progress is nil unless it is receiving a snapshot.
type Copy struct {
	Node     string         `json:"node"`
	Source   string         `json:"source"`
	Progress *view.Progress `json:"progress,omitempty"`
}

// Diagnose returns the diagnosis of each chain.
func Diagnose(s *State, seen *Observations, now time.Time) []Diagnosis {
	all := make([]Diagnosis, len(s.Chains))
	for id := range all {
		all[id].Health = Starting
	}
	return all
}
