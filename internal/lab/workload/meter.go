package workload

import (
	"context"
	"syscall"
	"time"
)

// A meter adds up what the server processes use. It samples them as it goes,
// so a process that is killed takes only its last moments with it.
type meter struct {
	store   Store
	last    map[string]Usage
	total   Server
	ending  chan struct{}
	stopped chan struct{}
}

// startMeter starts to meter, if on. Of several parts, only one needs to.
func startMeter(store Store, on bool) *meter {
	if !on {
		return nil
	}
	m := &meter{store: store, last: map[string]Usage{}, ending: make(chan struct{}), stopped: make(chan struct{})}
	go m.run()
	return m
}

func (m *meter) run() {
	const restPerProcess = 20 * time.Millisecond // a large cluster is asked less often
	defer close(m.stopped)
	for {
		m.sample()
		select {
		case <-time.After(max(2*time.Second, restPerProcess*time.Duration(len(m.last)))):
		case <-m.ending:
			m.sample()
			return
		}
	}
}

func (m *meter) sample() {
	ctx, cancel := context.WithTimeout(context.Background(), drainTime)
	defer cancel()
	for _, now := range m.store.Usage(ctx) {
		before, known := m.last[now.Process]
		m.last[now.Process] = now
		used := now.CPUSeconds - before.CPUSeconds
		switch {
		case !known:
			used = 0
		case used < 0:
			used = now.CPUSeconds
			m.total.Restarts++
		}
		group := &m.total.Nodes
		if now.Manager {
			group = &m.total.Managers
		}
		if !known {
			group.Processes++
		}
		group.CPUSeconds += used
		group.PeakRSSBytes = max(group.PeakRSSBytes, now.RSSBytes)
	}
}

func (m *meter) stop() Server {
	if m == nil {
		return Server{}
	}
	close(m.ending)
	<-m.stopped
	return m.total
}

// processCPU returns the CPU time of this process.
func processCPU() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
