package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// leases converts lease periods to time. Scripts count in them, so that they work with any --lease.
func (r *run) leases(n float64) time.Duration { return time.Duration(n * float64(r.settings.Lease)) }

func (r *run) sleep(leases float64) { r.wait(r.leases(leases)) }

func (r *run) wait(d time.Duration) {
	r.announceFailures()
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
		r.must(r.ctx.Err())
	}
}

// poll asks at the given pace for what is amiss, until nothing is.
func (r *run) poll(what string, pace time.Duration, amiss func() error) {
	deadline := time.Now().Add(patience)
	for err := amiss(); err != nil; err = amiss() {
		if time.Now().After(deadline) {
			r.must(fmt.Errorf("waited %v for %s: %w", patience, what, err))
		}
		r.wait(pace)
	}
}

// await returns the first status of a leading manager that satisfies done.
func (r *run) await(what string, done func(*control.Status) bool) (status *control.Status) {
	r.poll(what, 100*time.Millisecond, func() (err error) {
		if status, err = r.askStatus(); err != nil || status.Leader != "" && done(status) {
			return err
		}
		return fmt.Errorf("the leader is %q, and reports %v", status.Leader, status.Problems)
	})
	return status
}

func (r *run) status() *control.Status {
	return r.await("a leader", func(*control.Status) bool { return true })
}

func (r *run) leader() *cluster.Process { return r.cluster.Process(r.status().Leader) }

func (r *run) awaitWhole() { r.await("every chain to be whole", (*control.Status).Whole) }

// awaitRemoval waits until every chain goes on without these nodes.
func (r *run) awaitRemoval(gone ...*cluster.Process) *control.Status {
	status := r.await(fmt.Sprint("the removal of ", group(gone)), func(s *control.Status) bool {
		return s.Writable() && !slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return group(gone).anyIn(c.Members) })
	})
	r.note("every chain goes on without %v", group(gone))
	return status
}

// awaitEven is settle for a script that must know the order of every chain.
func (r *run) awaitEven() {
	r.settle()
	r.await("nothing to be left to even out", func(s *control.Status) bool {
		return s.Even && !slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return !n.Up })
	})
	r.note("nothing is left to even out")
}

// settle waits until every chain is whole and no view has changed for a while. The planner may only have paused.
func (r *run) settle() *control.Status {
	const calm = 3 // leases; the planner leaves a chain alone for two after a change
	var version uint64
	since := time.Now()
	status := r.await("the cluster to settle", func(s *control.Status) bool {
		if s.Version != version || !s.Whole() {
			version, since = s.Version, time.Now()
		}
		return time.Since(since) > r.leases(calm)
	})
	r.note("every chain is whole, and no view is changing")
	return status
}
