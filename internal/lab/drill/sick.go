package drill

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// These drills hold M6 to its aim: one sick machine costs one removal. The first
// two have no spare node, so every chain would like the sick one back.

var stutter = Drill{
	Name:    "stutter",
	Summary: "Freeze a node for a lease and a half in every four, for a minute",
	nodes:   5,
	rate:    2000,
	script: func(r *run) {
		victim, sickness := r.anyNode(), r.watchSickness()
		r.event(harm, "freeze %s for 1.5 leases in every 4", victim.Name)
		stop := r.background(func(ctx context.Context) {
			for running := true; running; running = wait.Sleep(ctx, r.leases(2.5)) {
				victim.Pause()
				wait.Sleep(ctx, r.leases(1.5))
				victim.Resume()
			}
		})
		sickness.expectOneOut(60, group{victim})
		stop()
		r.event(cure, "%s runs steadily", victim.Name)
		r.awaitAllWell()
	},
}

var lossy = Drill{
	Name:    "lossy",
	Summary: "Lose 15% of one node's packets, for a minute",
	nodes:   5,
	rate:    2000,
	script: func(r *run) {
		victim, sickness := r.anyNode(), r.watchSickness()
		r.losePackets(victim, 0.15)
		sickness.expectOneOut(60, group{victim})
		r.heal()
		r.awaitAllWell()
	},
}

var cutLink = Drill{
	Name:    "cut-link",
	Summary: "Cut the link between two nodes, and leave it cut",
	rate:    2000,
	script: func(r *run) {
		ends, sickness := r.shuffled(r.nodes())[:2], r.watchSickness()
		r.partition(ends[:1], ends[1:])
		r.await("a chain to lose a member", func(s *control.Status) bool { return !s.Whole() && s.Writable() })
		short := history.Now()
		r.awaitWhole()
		took := history.Now().Sub(short).Round(10 * time.Millisecond)
		r.figure("Chains were a member short for", "%v", took)
		if r.options.Aims {
			r.claim(history.Recovers, "spare nodes fill the empty places within 10 leases").Case(r.inTime(short, took, r.leases(10)), "it took %v", took)
		}
		sickness.expectOneOut(40, ends)
		r.heal()
		r.awaitAllWell()
	},
}

// sickness is the cluster as it was just before a node fell sick.
type sickness struct {
	*run
	began  history.Time
	before *control.Status
}

func (r *run) watchSickness() sickness { return sickness{r, history.Now(), r.status()} }

// expectOneOut waits until the sickness has lasted so many leases. By then one of
// the suspects must be out, nobody else may have been, and the rest must be calm.
func (s sickness) expectOneOut(leases float64, suspects group) {
	const mostViews, calmLeases = 12, 10
	s.wait(s.leases(leases-calmLeases) - history.Now().Sub(s.began))
	calm := history.Now()
	s.sleep(calmLeases)
	after := s.status()

	sick := s.expectNoOtherRemoved(suspects)

	most, all := 0, 0
	for _, c := range after.Chains {
		views := int(c.View - s.before.Chains[c.ID].View)
		most, all = max(most, views), all+views
		s.claim(history.Recovers, "no chain goes through more than %d views", mostViews).Case(views <= mostViews, "chain %d had %d", c.ID, views)
		s.claim(history.Recovers, "the sick node stays out").Case(!slices.Contains(c.Members, sick), "chain %d is %v", c.ID, c.Members)
	}
	s.figure("Views", "%d in all, and at most %d of one chain", all, most)
	s.figure("A probe's write takes", "%v before, and %v once the node is out (medians)", s.medianWrite(s.timeline.start, s.began), s.medianWrite(calm, history.Now()))

	named := slices.IndexFunc(after.Problems, func(p control.Problem) bool { return sick != "" && strings.Contains(p.What, sick+" is quarantined") })
	s.claim(history.Recovers, "status names the node and the reason").Case(named >= 0, "it says %v", after.Problems)
	if named >= 0 {
		s.figure("Status says", "%s", after.Problems[named].What)
	}
}

// expectNoOtherRemoved returns the suspect that was removed. The drill harms no other node, but its host may, and M2 must
// remove a node that stands still for half a lease. The simulator has no host, and its story of one sick node excuses nothing.
func (s sickness) expectNoOtherRemoved(suspects group) (sick string) {
	views, unexcused := map[string]int{}, map[string][]string{}
	for _, removal := range s.removalsSince(s.began) {
		views[removal.node] += removal.views
		if removal.fault != plan.Silent || !s.hostExplains(removal.at) {
			unexcused[removal.node] = append(unexcused[removal.node], fmt.Sprintf("%q at %.1fs", removal.reason, removal.at.Sub(s.timeline.start).Seconds()))
		}
	}
	likeliest := slices.MaxFunc(suspects.names(), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(unexcused[a]), len(unexcused[b])), cmp.Compare(views[a], views[b]))
	})
	if views[likeliest] > 0 {
		sick = likeliest
	}
	s.claim(history.Recovers, "the sick node is removed").Case(sick != "", "none of %v was", suspects)
	for _, name := range s.nodes().names() {
		if views[name] > 0 {
			s.figure("Removals of "+name, "%d, from %d chains", views[name], len(chainsWhere(s.before, func(c control.ChainStatus) bool { return slices.Contains(c.Members, name) })))
		}
		if name != sick {
			s.claim(history.Recovers, "no other node is removed, unless the host has just stopped a core for half a lease").
				Case(len(unexcused[name]) == 0, "%s was, for a fault of %v: %s", name, suspects, strings.Join(unexcused[name], ", "))
		}
	}
	return sick
}

func (r *run) awaitAllWell() {
	cured := time.Now()
	r.await("all to be well", func(s *control.Status) bool { return len(s.Problems) == 0 })
	r.figure("All is well again", "%v after the cure", time.Since(cured).Round(100*time.Millisecond))
}

func (r *run) medianWrite(from, to history.Time) time.Duration {
	var took []time.Duration
	for op := range r.opsSince(from) {
		if isNewWrite(op) && op.Outcome.Final() && op.Return < to {
			took = append(took, op.Return.Sub(op.Call))
		}
	}
	if len(took) == 0 {
		return 0
	}
	slices.Sort(took)
	return took[len(took)/2].Round(10 * time.Microsecond)
}

var (
	issuedViews = regexp.MustCompile(`time=(\S+) .*issued views.* reason="([^"]*)" count=(\d+)`)
	forFault    = regexp.MustCompile(`([^;]+) (silent or cut off|slow|losing packets|restarted or lost)`)
)

// removal is a batch of views that have left a node out for a fault.
type removal struct {
	at           history.Time
	node, reason string
	fault        plan.Fault
	views        int
}

// removalsSince reads the managers' logs, since a member can be out and back between two looks at the status.
func (r *run) removalsSince(since history.Time) (all []removal) {
	for _, p := range r.managers() {
		log, err := os.ReadFile(p.LogPath())
		r.must(err)
		for _, line := range issuedViews.FindAllStringSubmatch(string(log), -1) {
			logged, err := time.Parse(time.RFC3339, line[1])
			r.must(err)
			views, err := strconv.Atoi(line[3])
			r.must(err)
			at := history.Now().Add(-time.Since(logged))
			if at < since {
				continue
			}
			for _, reason := range forFault.FindAllStringSubmatch(line[2], -1) {
				for name := range strings.SplitSeq(reason[1], ",") {
					all = append(all, removal{at, strings.TrimSpace(name), line[2], plan.Fault(reason[2]), views})
				}
			}
		}
	}
	return all
}
