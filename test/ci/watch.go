package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// waits says how the machine treated a job, so that a failure shows whether it stood still.
type waits struct {
	cores int // 0 for the background
	// These are means over the job's time, in cores: at work for it, taken by the hypervisor, and wanted by its threads that were ready to run.
	busy, stolen, queued float64
	// io is the share of the time in which some thread on the machine waited for the disk.
	io float64
	// stall is the longest that the runner overslept, and sync the longest that it took to sync a byte.
	stall, sync time.Duration
	// free is the least room that the disk had, in bytes.
	free uint64
	// stalls has every time that the host held the job up for longer than briefStall.
	stalls []stall
}

// briefStall is a tenth of the usual lease.
const briefStall = 100 * time.Millisecond

// stall is one time that the host held a job up.
type stall struct {
	what       string
	length, at time.Duration // at is when it ended, from the job's start
}

func (s stall) String() string {
	return fmt.Sprintf("%s %dms at %.1fs", s.what, s.length.Milliseconds(), s.at.Seconds())
}

func (w waits) String() string {
	cores := fmt.Sprintf("%2d cores", w.cores)
	if w.cores == 0 {
		cores = "    idle"
	}
	return fmt.Sprintf("%s: busy %4.1f, queued %4.1f, stolen %.2f; io %2.0f%%, stall %dms, sync %dms, free %dG",
		cores, w.busy, w.queued, w.stolen, 100*w.io, w.stall.Milliseconds(), w.sync.Milliseconds(), w.free>>30)
}

// watcher measures the waits of the jobs that run. What the kernel does not tell counts as zero.
type watcher struct {
	proc    procfs.FS
	probe   *os.File
	stop    func()
	running sync.WaitGroup

	mu      sync.Mutex
	tallies map[int]*tally // by session
}

// tally is one job's measurement so far.
type tally struct {
	session     int
	cores       []int
	first       counters
	ran, queued map[int]time.Duration // by thread, as last seen
	stalls      []stall
	stall, sync time.Duration
	free        uint64
}

func (t *tally) note(what string, length time.Duration) {
	if length > briefStall {
		t.stalls = append(t.stalls, stall{what, length, time.Since(t.first.at)})
	}
}

// counters are the kernel's, in seconds since it started.
type counters struct {
	at         time.Time
	stolen, io float64
}

// startWatcher probes the disk that has this folder.
func startWatcher(dir string) (*watcher, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	probe, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	w := &watcher{proc: proc, probe: probe, stop: stop, tallies: map[int]*tally{}}
	every := func(period time.Duration, do func(late time.Duration)) {
		w.running.Go(func() {
			for {
				due := time.Now().Add(period)
				select {
				case <-ctx.Done():
					return
				case <-time.After(period):
					do(time.Since(due))
				}
			}
		})
	}
	every(20*time.Millisecond, func(late time.Duration) {
		w.each(func(t *tally) {
			t.stall = max(t.stall, late)
			t.note("the runner stood still", late)
		})
	})
	before, _ := proc.Stat()
	every(500*time.Millisecond, func(time.Duration) { before = w.probeCores(before) })
	every(200*time.Millisecond, func(time.Duration) { w.probeDisk() })
	every(3*time.Second, func(time.Duration) { w.sampleThreads() })
	return w, nil
}

func (w *watcher) close() {
	w.stop()
	w.running.Wait()
	w.probe.Close()
	os.Remove(w.probe.Name())
}

func (w *watcher) each(do func(*tally)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, t := range w.tallies {
		do(t)
	}
}

func (w *watcher) probeDisk() {
	began := time.Now()
	w.probe.WriteAt([]byte{1}, 0)
	w.probe.Sync()
	took, free := time.Since(began), w.free()
	w.each(func(t *tally) {
		t.sync, t.free = max(t.sync, took), min(t.free, free)
		t.note("a sync took", took)
	})
}

// probeCores notes what the hypervisor has taken from single cores. The runner itself may stand on another, and feel nothing.
func (w *watcher) probeCores(before procfs.Stat) procfs.Stat {
	now, err := w.proc.Stat()
	if err != nil {
		return before
	}
	w.each(func(t *tally) {
		most := 0.0
		for _, core := range t.cores {
			most = max(most, now.CPU[int64(core)].Steal-before.CPU[int64(core)].Steal)
		}
		t.note("a core was stolen", time.Duration(most*float64(time.Second)))
	})
	return now
}

// flushDisk writes out what builds and tests have left in memory. The kernel would otherwise do that amid the next stage, and delay its syncs.
func (w *watcher) flushDisk() { unix.Syncfs(int(w.probe.Fd())) }

func (w *watcher) free() uint64 {
	var disk syscall.Statfs_t
	syscall.Statfs(w.probe.Name(), &disk)
	return disk.Bavail * uint64(disk.Bsize)
}

// sampleThreads notes how long each thread has run, and waited for a core. The kernel forgets that when a thread ends.
func (w *watcher) sampleThreads() {
	watched := map[int]*tally{}
	w.each(func(t *tally) { watched[t.session] = t })
	for pid, session := range w.sessions() {
		t := watched[session]
		if t == nil {
			continue
		}
		threads, _ := w.proc.AllThreads(pid)
		for _, thread := range threads {
			if stat, err := thread.Schedstat(); err == nil {
				w.mu.Lock()
				t.ran[thread.PID] = time.Duration(stat.RunningNanoseconds)
				t.queued[thread.PID] = time.Duration(stat.WaitingNanoseconds)
				w.mu.Unlock()
			}
		}
	}
}

// sessions returns the session of every process.
func (w *watcher) sessions() map[int]int {
	sessions := map[int]int{}
	all, _ := w.proc.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			sessions[p.PID] = stat.Session
		}
	}
	return sessions
}

// killSession ends what a job has left running, which would take the next job's cores.
func (w *watcher) killSession(session int) {
	for pid, its := range w.sessions() {
		if its == session {
			syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}

func (w *watcher) read(cores []int) counters {
	c := counters{at: time.Now()}
	stat, _ := w.proc.Stat()
	for _, core := range cores {
		c.stolen += stat.CPU[int64(core)].Steal
	}
	if pressure, _ := w.proc.PSIStatsForResource("io"); pressure.Some != nil {
		c.io = float64(pressure.Some.Total) / 1e6
	}
	return c
}

func (w *watcher) begin(session int, cores []int) *tally {
	t := &tally{session: session, cores: cores, first: w.read(cores), free: w.free(), ran: map[int]time.Duration{}, queued: map[int]time.Duration{}}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tallies[session] = t
	return t
}

// end takes the CPU time that the kernel reported for the job's command. That lacks any process which nobody waited for,
// and the samples lack short ones, so the larger counts.
func (w *watcher) end(t *tally, reported time.Duration) waits {
	last := w.read(t.cores)
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.tallies, t.session)
	var ran, queued time.Duration
	for thread, waited := range t.queued {
		ran += t.ran[thread]
		queued += waited
	}
	took := last.at.Sub(t.first.at).Seconds()
	return waits{
		cores: len(t.cores), stall: t.stall, sync: t.sync, free: t.free, stalls: t.stalls, queued: queued.Seconds() / took,
		busy: max(ran, reported).Seconds() / took, stolen: (last.stolen - t.first.stolen) / took, io: (last.io - t.first.io) / took,
	}
}
