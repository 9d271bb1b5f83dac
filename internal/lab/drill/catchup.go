package drill

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
)

const (
	catchUpWrites = 60 // a second
	catchUpReads  = 1500
)

// The chain is loaded while it has one member, which takes a fifth of the disk's
// time. Each of the four copies that bring it back to five is then one test.
var catchUp = Drill{
	Name:    "catch-up",
	Summary: "Replicas copy a chain of 5 GB under load, through the death of the source, the target and the managers",
	nodes:   5,
	chains:  1,
	rate:    catchUpWrites + catchUpReads,
	script: func(r *run) {
		if r.settings.MinReplicas > 1 {
			r.must(errors.New("this drill leaves a chain with one member, so it needs --min-replicas 1"))
		}
		nodes := r.shuffled(r.nodes())
		r.destroy(nodes[1:]...)
		r.declareLost(nodes[1:]...)
		r.awaitRemoval(nodes[1:]...)
		b := bulk{seed: r.options.Seed, requests: max(int(bulkKeys*r.options.Size)/bulkPerRequest, tooManyToReplay)}
		r.load(b, nodes[0])
		restoreRate := r.stretchCopies(b, nodes[1:])

		receipts := r.newDrop("{receipts}", false)
		r.claimWhile(receipts, catchUpWrites, newClaims(), func() {
			r.targetDies(nodes[1])
			r.managersDie(nodes[2])
			r.sourceDies(nodes[3])
		})
		newcomer := nodes[4]
		r.measureCopy(receipts, newcomer)

		others := nodes.without(newcomer)
		r.destroy(others...)
		r.declareLost(others...)
		r.awaitRemoval(others...)
		r.audit(receipts)
		r.auditBulk(b, newcomer)

		restoreRate()
		began := time.Now()
		r.start(others...)
		r.awaitJoin(others...)
		r.figure("Four copies from one source", "%.1f s", time.Since(began).Seconds())
	},
}

// stretchCopies throttles small copies, so that a fault can land in the middle of one.
func (r *run) stretchCopies(b bulk, targets group) (undo func()) {
	const playersBytes, shortest, defaultRate = 25e6, 3 * time.Second, 200 << 20
	rate := (b.bytes() + playersBytes) / shortest.Seconds()
	if rate >= defaultRate {
		return func() {}
	}
	for _, p := range targets {
		p.Argv = append(p.Argv, fmt.Sprintf("--copy-rate=%.0f", rate))
	}
	return func() {
		for _, p := range targets {
			p.Argv = p.Argv[:len(p.Argv)-1]
		}
	}
}

// beginCopy starts an empty node, and returns its source once a fifth of the chain has been copied.
func (r *run) beginCopy(target *cluster.Process) *cluster.Process {
	r.start(target)
	var copying control.Copy
	status := r.await("a copy to be under way", func(s *control.Status) bool {
		for _, copying = range s.Chains[0].Copies {
			return copying.Done > copying.Total/5
		}
		return group{target}.anyIn(s.Chains[0].Members)
	})
	if (group{target}).anyIn(status.Chains[0].Members) {
		r.must(errors.New("the copy ended before `picket status` had shown it under way"))
	}
	r.note("%s has copied %d MB of about %d from %s", target.Name, copying.Done/1e6, copying.Total/1e6, copying.Source)
	return r.cluster.Process(copying.Source)
}

// awaitJoin is patient for as long as copies make progress.
func (r *run) awaitJoin(targets ...*cluster.Process) {
	var copies []control.Copy
	for joined := false; !joined; {
		copies = r.await(fmt.Sprint("progress in the copying to ", group(targets)), func(s *control.Status) bool {
			chain := s.Chains[0]
			joined = chain.Writable && !slices.ContainsFunc(targets, func(p *cluster.Process) bool { return !slices.Contains(chain.Members, p.Name) })
			return joined || !slices.Equal(chain.Copies, copies)
		}).Chains[0].Copies
		r.wait(100 * time.Millisecond)
	}
	r.note("the chain has %v again", group(targets))
}

// logged counts a message in a node's log.
func (r *run) logged(p *cluster.Process, message string) int {
	log, err := os.ReadFile(p.LogPath())
	r.must(err)
	return bytes.Count(log, []byte(message))
}

const (
	copyEnded  = "copied a chain"
	copyFailed = "a copy failed"
)

func (r *run) expectMidCopy(holds bool, fault string) {
	r.claim(history.Tested, "each fault came in the middle of a copy").Case(holds, "%s did not", fault)
}

func (r *run) targetDies(target *cluster.Process) {
	r.beginCopy(target)
	r.kill(target)
	r.expectMidCopy(r.logged(target, copyEnded) == 0, "the target's death")
	began := time.Now()
	r.start(target)
	r.awaitJoin(target)
	r.figure("The target dies", "it joins %.1f s after its restart", time.Since(began).Seconds())
}

func (r *run) managersDie(target *cluster.Process) {
	r.beginCopy(target)
	first := r.leader()
	r.kill(first)
	r.expectMidCopy(r.logged(target, copyEnded) == 0, "the leader's death")
	second := r.leader()
	r.kill(second)
	began := time.Now()
	r.poll("the copy to end without a manager majority", 100*time.Millisecond, func() error {
		if r.logged(target, copyEnded) == 0 {
			return errors.New("it has not")
		}
		return nil
	})
	r.sleep(2)
	r.claim(history.Frozen, "a copy goes on, without starting again, while the managers lose their leader and their majority").
		Case(r.logged(target, copyFailed) == 0, "see %s", target.LogPath())
	outage, began := time.Since(began), time.Now()
	r.restoreMajority(first, second)
	r.awaitJoin(target)
	r.figure("The leader dies, then the majority", "the copy ends within an outage of %.1f s, and joins %.1f s after it", outage.Seconds(), time.Since(began).Seconds())
}

func (r *run) sourceDies(target *cluster.Process) {
	source := r.beginCopy(target)
	r.kill(source)
	began := time.Now()
	r.awaitJoin(target)
	r.expectMidCopy(r.logged(target, copyFailed) > 0, "the source's death")
	r.figure("The source dies", "the target joins %.1f s later", time.Since(began).Seconds())

	snapshots, away := r.logged(source, copyEnded), time.Since(began)
	began = time.Now()
	r.start(source)
	r.awaitJoin(source)
	r.claim(history.Recovers, "a node that was briefly away takes only the entries it missed").
		Case(r.logged(source, copyEnded) == snapshots, "%s took a snapshot", source.Name)
	r.figure("The source returns", "after %.1f s away, it joins in %.1f s", away.Seconds(), time.Since(began).Seconds())
}

// measureCopy compares writes during an undisturbed copy, handover included, with those just before.
func (r *run) measureCopy(d *drop, target *cluster.Process) {
	r.sleep(3)
	calm, busy := newClaims(), newClaims()
	r.claimWhile(d, catchUpWrites, calm, func() { r.wait(max(time.Duration(20*r.options.Size), 1) * time.Second) })

	members, since := everyChain(r.status()), history.Now()
	growth := r.watchMemory(r.nodes().without(target))
	var source *cluster.Process
	var took time.Duration
	r.claimWhile(d, catchUpWrites, busy, func() {
		began := time.Now()
		source = r.beginCopy(target)
		r.awaitJoin(target)
		took = time.Since(began)
		r.sleep(1)
	})
	peak, err := memoryMiB(target, "VmHWM")
	r.must(err)

	unrefused := r.claim(history.Recovers, "no request is refused because of the copy or the join")
	unrefused.Case(busy.retried == 0, "%d claims were, one with %q", busy.retried, busy.example)
	r.expectService(unrefused, members, since)
	r.figure("An undisturbed copy", "%.1f s from the node's start until it is a member", took.Seconds())
	r.figure("Memory", "the source grows by %d MiB, and the target takes %d MiB in all", growth()[source], peak)
	r.figure("Writes during it", "median %.1f ms, p99 %.1f ms, the slowest of %d %.1f ms", busy.ms(50), busy.ms(99), busy.TotalCount(), busy.ms(100))
	r.figure("Writes before it", "median %.1f ms, p99 %.1f ms, the slowest of %d %.1f ms", calm.ms(50), calm.ms(99), calm.TotalCount(), calm.ms(100))
}
