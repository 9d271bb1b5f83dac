package test

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

// This file tells the time that a cluster takes from the time that a busy machine adds.

// spent is what a process has had of the machine, and what the machine has kept from it.
type spent struct {
	onCores time.Duration
	queued  time.Duration            // how long its threads, together, have waited for a core
	idle    time.Duration            // how long its cores, together, have had nothing to do
	stolen  map[uint64]time.Duration // how long the hypervisor has had each of its cores
}

func spentBy(t *testing.T, p *cluster.Process) spent {
	system, err := procfs.NewDefaultFS()
	must(t, err)
	process, err := system.Proc(p.PID())
	must(t, err)
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	threads, threadsErr := system.AllThreads(p.PID())
	machine, machineErr := system.Stat()
	must(t, errors.Join(statErr, statusErr, threadsErr, machineErr))

	seconds := func(n float64) time.Duration { return time.Duration(n * float64(time.Second)) }
	s := spent{onCores: seconds(stat.CPUTime()), stolen: map[uint64]time.Duration{}}
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil { // A thread may have ended.
			s.queued += time.Duration(stat.WaitingNanoseconds)
		}
	}
	for _, core := range status.CpusAllowedList {
		times := machine.CPU[int64(core)]
		s.idle += seconds(times.Idle + times.Iowait)
		s.stolen[core] = seconds(times.Steal)
	}
	return s
}

// heldBackSince is how much of a wait a busy machine may have caused. On an idle one it is next to nothing.
func (s spent) heldBackSince(before spent) time.Duration {
	var stolen time.Duration
	for core := range s.stolen {
		stolen = max(stolen, s.stolen[core]-before.stolen[core])
	}
	return max(0, s.queued-before.queued) + stolen
}

// ownTime reads a clock that runs only while the cluster's cores work for it or are idle.
// Its processes must all be running, on the same cores.
func ownTime(t *testing.T, c *cluster.Cluster) time.Duration {
	var onCores time.Duration
	var last spent
	for _, p := range c.Processes() {
		last = spentBy(t, p)
		onCores += last.onCores
	}
	return (onCores + last.idle) / time.Duration(len(last.stolen))
}
