// Package echo tells a node whether it is late beside its peers (rule A1 of docs/design/protocol-managers.md).
//
// A node judges only itself, so a sick one can never have another taken out. It times its own syncs, its own timers,
// and an echo to each peer. The echoes also carry those figures, which gives each node its peers' as a yardstick.
// So nodes that are slow together are not late, and the noisier the peers are, the longer a delay has to be.
//
// The package does no I/O and reads no clock. No safety rests on it.
package echo

import (
	"encoding/binary"
	"time"
)

// Time is a reading of the node's own lease clock.
type Time = time.Duration

// Echo is a question to a peer, or its answer.
type Echo struct {
	Answer bool
	// Asked is when the question left, on the asker's clock.
	Asked Time
	// Probe asks the peer to sync something now, if its disk is idle.
	Probe bool
	// Late is the sender's word on itself.
	Late bool
	Pace
}

// Pace is how quick a node is.
type Pace struct {
	// Sync and Turn are its usual delays: for its disk, and for its timers and links. Worst is the longest of late.
	Sync, Turn, Worst time.Duration
	// Waiting is the age of the sync that is under way, or 0. The last that ended took Took, and began so long Ago.
	Waiting, Took, Ago time.Duration
	// In a second, its threads have had a core for Used, and have waited for one for Queued.
	Used, Queued time.Duration
	// Stolen is what its hypervisor takes from the average core in a second.
	Stolen time.Duration
}

func (e *Echo) flags() []*bool { return []*bool{&e.Answer, &e.Probe, &e.Late} }

func (e *Echo) times() []*time.Duration {
	return []*time.Duration{&e.Asked, &e.Sync, &e.Turn, &e.Worst, &e.Waiting, &e.Took, &e.Ago, &e.Used, &e.Queued, &e.Stolen}
}

// Encode returns a byte of flags, and then the times as varints.
func (e Echo) Encode() []byte {
	b := make([]byte, 1, 64)
	for i, flag := range e.flags() {
		if *flag {
			b[0] |= 1 << i
		}
	}
	for _, t := range e.times() {
		b = binary.AppendVarint(b, int64(*t))
	}
	return b
}

// Decode reads what Encode wrote, and ignores whatever a later release has added.
func Decode(b []byte) (e Echo, ok bool) {
	if len(b) == 0 {
		return Echo{}, false
	}
	for i, flag := range e.flags() {
		*flag = b[0]&(1<<i) != 0
	}
	b = b[1:]
	for _, t := range e.times() {
		value, size := binary.Varint(b)
		if size <= 0 {
			return Echo{}, false
		}
		*t, b = time.Duration(value), b[size:]
	}
	return e, true
}
