package kv

import (
	"bytes"
	"encoding/binary"
	"time"
)

// runningKey has the last running time that was logged. What counts is the entry that puts it, and not the state.
var runningKey = []byte{SpaceChain, 'a'}

// WithRunningTime returns effects which also say that the chain has run for so long since the last entry that said so (F4).
// A release of format 8 takes that for a row like any other.
func WithRunningTime(ran time.Duration, effects Batch) (all Batch) {
	all.Add(Op{Kind: Put, Key: runningKey, Value: binary.BigEndian.AppendUint64(nil, uint64(ran))})
	return append(all, effects...)
}

// RunningTimeIn returns what WithRunningTime was given, or 0. The rows that a restore brings do not count, since they never come first.
func RunningTimeIn(effects Batch) time.Duration {
	if len(effects) == 0 || Kind(effects[0]) != Put || int(effects[1]) != len(runningKey) { // Every replica asks this of every entry.
		return 0
	}
	if first := effects.First(); bytes.Equal(first.Key, runningKey) && len(first.Value) == 8 {
		return time.Duration(binary.BigEndian.Uint64(first.Value))
	}
	return 0
}
