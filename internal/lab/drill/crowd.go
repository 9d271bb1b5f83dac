package drill

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

// crowd keeps so many busy loops on these cores, until the function that it returns is called or the run ends.
func (r *run) crowd(cores unix.CPUSet, loops int) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var running []*exec.Cmd
	stop = func() {
		cancel()
		for _, loop := range running {
			loop.Wait()
		}
	}
	r.onClose(stop)
	for range loops {
		loop := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		loop.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		r.must(loop.Start())
		running = append(running, loop)
		r.must(unix.SchedSetaffinity(loop.Process.Pid, &cores))
	}
	r.event(harm, "run %d busy loops on %d cores", loops, cores.Count())
	return stop
}

// cores returns those that the drill may use, and the first of them.
func (r *run) cores() (all, first unix.CPUSet) {
	r.must(unix.SchedGetaffinity(0, &all))
	for core := 0; first.Count() == 0; core++ {
		if all.IsSet(core) {
			first.Set(core)
		}
	}
	return all, first
}

// confine moves a process's threads to these cores. It goes round twice, since a thread may start another meanwhile.
func (r *run) confine(p *cluster.Process, cores unix.CPUSet) {
	for range 2 {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.PID()))
		r.must(err)
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(id, &cores) // It fails for a thread that has ended.
		}
	}
}
