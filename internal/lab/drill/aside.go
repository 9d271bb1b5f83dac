package drill

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// These drills stage A1 to A8. A node is late only beside the noise that its peers show, so a noisy host rightly
// makes it wait longer. The drills therefore claim what happens, and report how soon. The simulator holds it to times.

// learnsPace is how long a node takes to learn its peers' pace, and to forget how noisy the start was.
const learnsPace = 12 * time.Second

var stalledDisk = Drill{
	Name:    "stall",
	Summary: "One disk after another stalls. Its node steps aside, no request fails, and it returns with no copy",
	nodes:   9,
	rate:    4000,
	script: func(r *run) {
		// A node takes the stalls of more than two of its eight peers for noise (A1), so only three take turns.
		const lasts, victims, wanted, most = 2 * time.Second, 3, 3, 12
		r.wait(learnsPace)
		prompt := 0
		for i, nodes := 0, r.shuffled(r.nodes()); i < most && prompt < wanted; i++ {
			if r.stallOnce(nodes[i%victims], lasts) {
				prompt++
			}
		}
		r.claim(history.Recovers, "a node whose disk stalls steps aside within a lease").Case(prompt > 0, "none did in %d stalls", most)
	},
}

// stallOnce reports whether the node stepped aside within a lease.
func (r *run) stallOnce(victim *cluster.Process, lasts time.Duration) (prompt bool) {
	before, began := r.settle(), history.Now()
	r.holdSyncs(group{victim}, lasts)
	r.wait(r.leases(1))
	during := r.status()
	r.wait(lasts)
	r.awaitWhole()
	slowest, failed := r.slowestWrite(began, history.Now())
	r.figure("The slowest write in a stall of "+victim.Name, "%v", slowest)
	if asideIn(during, victim) == nil || slowest > r.leases(1) {
		return false
	}
	r.claim(history.Recovers, "no write fails as a node steps aside").Case(len(failed) == 0, "%v", failed)
	for _, c := range r.status().Chains {
		was := before.Chains[c.ID]
		same := slices.Equal(slices.Sorted(slices.Values(c.Members)), slices.Sorted(slices.Values(was.Members)))
		r.claim(history.Recovers, "it returns to its places, so nothing is copied").Case(same, "chain %d went from %v to %v", c.ID, was.Members, c.Members)
	}
	return true
}

var lateNode = Drill{
	Name:    "late",
	Summary: "A disk stays slow, then a link, and then a node keeps pausing. Each steps aside. The managers lose their majority while a node is aside. Last, a node is starved of CPU",
	nodes:   9,
	rate:    4000,
	script: func(r *run) {
		r.wait(learnsPace)
		victims := r.shuffled(r.nodes())
		r.expectAside("a slow disk", victims[0], func(delay time.Duration) { r.slowDisk(victims[0], delay) })
		r.heal()
		r.awaitAllWell()

		r.expectAside("a slow link", victims[1], func(delay time.Duration) { r.slowLinks(victims[1], delay) })
		r.heal()
		r.awaitAllWell()

		r.keepPausing(victims[2])
		r.awaitAllWell()

		r.loseMajorityBeside(victims[3])
		// On a noisy host M6 may be the first to find any one of them. It would find most without A1, too.
		r.claim(history.Recovers, "a late node leaves on its own word").Case(r.anySteppedAside(victims[:4]), "none of %v did", group(victims[:4]))

		// This comes last, since the node may be judged just after its cure, and no view may be under way as the majority goes.
		r.heal()
		r.awaitAllWell()
		r.starve(victims[4])
	},
}

// expectAside doubles a delay every few seconds, until the node has left its chains.
func (r *run) expectAside(title string, victim *cluster.Process, slowDown func(time.Duration)) {
	const first, last, step = 30 * time.Millisecond, 240 * time.Millisecond, 5 * time.Second
	var delay time.Duration
	var slowed history.Time
	status := r.await(victim.Name+" to be quarantined", func(s *control.Status) bool {
		if quarantineIn(s, victim) != nil {
			return true
		}
		if delay == 0 || delay < last && history.Now().Sub(slowed) > step {
			delay, slowed = max(2*delay, first), history.Now()
			slowDown(delay)
		}
		return false
	})
	took := history.Now().Sub(slowed).Round(10 * time.Millisecond)
	r.awaitRemoval(victim)
	out := history.Now()
	named := slices.IndexFunc(status.Problems, func(p control.Problem) bool { return strings.Contains(p.What, victim.Name+" is quarantined: ") })
	r.claim(history.Recovers, "status names the node and the cause").Case(named >= 0, "it says %v", status.Problems)
	r.sleep(3)
	r.figure("With "+title+" of "+delay.String(), "out after %v; a probe's write then takes %v, against %v at first (medians)",
		took, r.medianWrite(out, history.Now()), r.medianWrite(r.timeline.start, r.timeline.start.Add(learnsPace)))
	if named >= 0 {
		r.figure("Status says", "%s", status.Problems[named].What)
	}
}

// starve has a node share one core with busy loops. Like keepPausing it only reports how the node was judged,
// since on a host that is crowded already, the peers may wait as long.
func (r *run) starve(victim *cluster.Process) {
	const loops, most = 16, 6 * time.Second
	all, one := r.cores()
	r.confine(victim, one)
	stop, began := r.crowd(one, loops), history.Now()
	status := r.await("the starved node to be judged", func(s *control.Status) bool {
		return quarantineIn(s, victim) != nil || history.Now().Sub(began) > most
	})
	if q := quarantineIn(status, victim); q == nil {
		r.figure("Starved of CPU", "it stayed")
	} else {
		out := history.Now()
		r.sleep(2)
		r.figure("Starved of CPU", "out after %v: %s; a probe's write took %v, and then %v (medians)",
			out.Sub(began).Round(100*time.Millisecond), q.Reason, r.medianWrite(began, out), r.medianWrite(out, history.Now()))
	}
	stop()
	r.confine(victim, all)
	r.event(cure, "%s has every core again", victim.Name)
}

// loseMajorityBeside holds the chains that a node has left by choice to what is promised of any short chain.
func (r *run) loseMajorityBeside(aside *cluster.Process) {
	r.slowDisk(aside, r.leases(0.5))
	r.awaitRemoval(aside)
	o := r.planOutage("an outage beside a node that is aside")
	o.begin()
	o.waitOut(o.leases(spreadLeases))
	spread := history.Now()
	o.sleep(3)
	frozen := o.frozenViews(o.census(o.nodes()))
	short := chainsWhere(frozen, func(c control.ChainStatus) bool { return len(c.Members) < r.settings.Replicas })
	r.claim(history.Tested, "some chains lack the node that is aside").Case(len(short) > 0, "%s is back, or replaced", aside.Name)
	o.expectOfIncomplete("short of a member", short, spread, r.settings.ShortChainWrites)
	o.countServed(spread)
	o.end(o.dead...)
}

// keepPausing only reports, since no pause that is short of a silence (M2) is sure to stand out from a noisy host's own.
func (r *run) keepPausing(victim *cluster.Process) {
	const pause, every, most = 300 * time.Millisecond, 2 * time.Second, 6
	r.event(harm, "freeze %s for %v in every %v", victim.Name, pause, every)
	began := history.Now()
	stop := r.background(func(ctx context.Context) {
		for running := true; running; running = wait.Sleep(ctx, every-pause) {
			victim.Pause()
			wait.Sleep(ctx, pause)
			victim.Resume()
		}
	})
	status := r.await("the pauses to be judged", func(s *control.Status) bool {
		return quarantineIn(s, victim) != nil || history.Now().Sub(began) > most*every
	})
	stop()
	r.event(cure, "%s runs steadily", victim.Name)
	if q := quarantineIn(status, victim); q != nil {
		r.figure("With pauses of "+pause.String(), "out after %v: %s", history.Now().Sub(began).Round(100*time.Millisecond), q.Reason)
	} else {
		r.figure("With pauses of "+pause.String(), "it stayed")
	}
}

var alike = Drill{
	Name:    "alike",
	Summary: "All disks stall together, then all are slow, and then all cores are busy. No node steps aside",
	rate:    4000,
	script: func(r *run) {
		r.wait(learnsPace)
		began := history.Now()
		for _, lasts := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 800 * time.Millisecond} {
			r.holdSyncs(r.nodes(), lasts)
			r.wait(lasts + time.Second)
		}
		r.setDisks(r.nodes(), fault.Disk{SyncDelay: 30 * time.Millisecond})
		r.event(harm, "make each sync of every node take 30ms")
		slowed := history.Now()
		r.sleep(6)
		r.figure("A probe's write takes", "%v, against %v at first (medians)", r.medianWrite(slowed, history.Now()), r.medianWrite(r.timeline.start, began))
		// This comes last, since it raises the nodes' limits (A1) and would excuse them from the stalls.
		r.setDisks(r.nodes(), fault.Disk{})
		r.event(cure, "every disk is quick again")
		all, _ := r.cores()
		stop := r.crowd(all, all.Count())
		r.sleep(4)
		stop()
		removals := slices.DeleteFunc(r.removalsSince(began), func(each removal) bool { return r.hostExplains(each.at) })
		r.claim(history.Recovers, "nodes that are slow together keep their places").Case(len(removals) == 0, "%v", removals)
	},
}

func (r *run) holdSyncs(nodes group, lasts time.Duration) {
	ends := time.Now().Add(lasts)
	r.board.Change(nodes.names(), func(_ string, faults *fault.Faults) { faults.SyncsHeldUntil = ends })
	r.event(harm, "hold the syncs of %v for %v", nodes, lasts)
}

func (r *run) anySteppedAside(nodes group) bool {
	for _, p := range r.managers() {
		log, err := os.ReadFile(p.LogPath())
		r.must(err)
		if slices.ContainsFunc(nodes.names(), func(name string) bool {
			return strings.Contains(string(log), "node="+name+` reason="it stepped aside because`)
		}) {
			return true
		}
	}
	return false
}

func quarantineIn(s *control.Status, p *cluster.Process) *control.Quarantine {
	for _, n := range s.Nodes {
		if n.Name == p.Name {
			return n.Quarantine
		}
	}
	return nil
}

// asideIn returns the node's quarantine only if that began on its own word.
func asideIn(s *control.Status, p *cluster.Process) *control.Quarantine {
	if q := quarantineIn(s, p); q != nil && q.Aside != "" {
		return q
	}
	return nil
}

// slowestWrite goes by the probes' writes that were sent in the span.
func (r *run) slowestWrite(from, to history.Time) (slowest time.Duration, failed []*history.Op) {
	for op := range r.opsSince(from) {
		if !isNewWrite(op) || op.Call >= to {
			continue
		}
		slowest = max(slowest, op.Return.Sub(op.Call))
		if !op.Outcome.Final() && op.Outcome != history.Moved {
			failed = append(failed, op)
		}
	}
	return slowest.Round(time.Millisecond), failed
}
