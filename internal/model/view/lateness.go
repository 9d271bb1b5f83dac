package view

import (
	"fmt"
	"time"
)

// Cause says in what way a node is late.
type Cause string

// A stall may be over at any moment, and holds up writes until then. The other causes have lasted for a second or more.
const (
	StalledDisk Cause = "stalled disk"
	SlowDisk    Cause = "slow disk"
	SlowAnswers Cause = "slow answers"
	Pauses      Cause = "pauses"
	Starved     Cause = "starved"
	Robbed      Cause = "stolen cores"
)

// Causes lists them all.
var Causes = []Cause{StalledDisk, SlowDisk, SlowAnswers, Pauses, Starved, Robbed}

// Lateness is a node's own word that it holds up its chains, beside its peers (A1). The zero Lateness says that it does not.
type Lateness struct {
	Cause Cause `json:"cause"`
	// Takes is the node's delay when it first said so, and Peers is theirs.
	Takes time.Duration `json:"takes"`
	Peers time.Duration `json:"peers"`
}

func (l Lateness) String() string {
	const precision = 10 * time.Microsecond
	what := map[Cause]string{
		StalledDisk: "its disk stalled for over",
		SlowDisk:    "its disk is slow, with syncs of",
		SlowAnswers: "its CPU or its network is slow, with answers after",
		Pauses:      "it or its disk keeps pausing, for up to",
		Starved:     "it is starved of CPU: in each second its threads wait for a core for",
		Robbed:      "its hypervisor takes its cores, in each second for",
	}[l.Cause]
	return fmt.Sprintf("%s %v, against its peers' %v", what, l.Takes.Round(precision), l.Peers.Round(precision))
}
