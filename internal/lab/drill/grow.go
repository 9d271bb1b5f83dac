package drill

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

var grow = Drill{
	Name:    "grow",
	Summary: "Double the nodes and the chains, and go back; then again under kills, and with no manager majority amid 30 moves.",
	nodes:   5,
	chains:  32,
	rate:    4000,
	script: func(r *run) {
		chains := r.settings.Chains
		r.calmly("as usual", func() { r.sleep(3) })
		var added group
		r.calmly("while the cluster doubles", func() {
			for range r.nodes() {
				p, err := r.cluster.AddNode()
				r.must(err)
				added = append(added, p)
			}
			r.await("the new nodes", func(s *control.Status) bool { return len(s.Nodes) == 2*len(added) })
			r.setChains(2 * chains)
			r.awaitReshaped()
			r.settle()
		})
		r.loseMajorityAmidMerges(chains)

		r.setChains(2 * chains)
		for _, p := range r.shuffled(r.nodes())[:3] {
			r.await("a move", func(s *control.Status) bool { return len(ordered(s)) > 0 || s.Reshaped() })
			r.restart(p)
			r.sleep(1)
		}
		r.awaitReshaped()
		r.settle()

		r.calmly("while the cluster halves", func() {
			r.setChains(chains)
			r.awaitReshaped()
			for _, p := range added {
				r.must(r.cluster.Admin().Drain(r.ctx, p.Name))
			}
			r.awaitRemoval(added...)
		})
	},
}

func (r *run) setChains(chains int) {
	r.note("ask for %d chains", chains)
	r.must(r.cluster.Admin().Configure(r.ctx, control.SettingsRequest{Chains: &chains}))
}

func (r *run) awaitReshaped() {
	status := r.await("the moves to end", func(s *control.Status) bool { return s.Reshaped() && s.Whole() })
	r.note("there are %d chains", len(status.Chains))
}

func ordered(s *control.Status) []control.MoveStatus {
	return slices.DeleteFunc(slices.Clone(s.Moves), func(m control.MoveStatus) bool { return !m.Ordered })
}

// calmly holds a stretch with no fault to failing no request, and measures its latency.
func (r *run) calmly(when string, events func()) {
	r.wait(tick)
	since := history.Now()
	events()
	r.wait(tick)
	r.timeline.mu.Lock()
	intervals := slices.DeleteFunc(slices.Clone(r.timeline.intervals), func(i interval) bool { return i.at < since })
	r.timeline.mu.Unlock()
	var reads, writes []float64
	var longest float64
	for _, i := range intervals {
		r.claim(history.Recovers, "no request fails %s", when).Case(i.Reads.Failed+i.Writes.Failed == 0, "at %v: %v", i.at, i.Errors)
		if len(i.Errors) > 0 {
			r.note("clients were told %v", i.Errors)
		}
		reads, writes, longest = append(reads, i.Reads.P99Ms), append(writes, i.Writes.P99Ms), max(longest, i.Writes.MaxMs)
	}
	if n := len(intervals); n > 0 {
		slices.Sort(reads)
		slices.Sort(writes)
		r.figure("The p99 of the median and the worst half second, "+when, "reads %.1f and %.1f ms, writes %.1f and %.1f ms; the longest write %.0f ms",
			reads[n/2], reads[n-1], writes[n/2], writes[n-1], longest)
	}
}

// loseMajorityAmidMerges halves the chains. As soon as the merges are ordered, two managers and a node die.
func (r *run) loseMajorityAmidMerges(chains int) {
	before, victim, leader := r.status(), r.anyNode(), r.leader()
	dead := group{leader, r.shuffled(r.managers().without(leader))[0]}
	keys := r.markChains(before.Layout())

	r.setChains(chains)
	var moves []control.MoveStatus
	r.poll("the merges to be ordered", 5*time.Millisecond, func() error {
		if moves = ordered(r.status()); len(moves) == 0 {
			return fmt.Errorf("none is")
		}
		return nil
	})
	r.wait(time.Duration(r.random.IntN(50)) * time.Millisecond)
	r.kill(append(group{victim}, dead...)...)
	r.claim(history.Tested, "30 moves, or one for each chain, were under way").Case(len(moves) >= min(30, chains), "only %d were", len(moves))

	r.sleep(spreadLeases + 1)
	var checks sync.WaitGroup
	var mu sync.Mutex
	for _, c := range before.Chains {
		involved := c.Members
		if i := slices.IndexFunc(moves, func(m control.MoveStatus) bool { return m.From == c.ID }); i >= 0 {
			involved = slices.Concat(involved, before.Chain(moves[i].To).Members)
		}
		mayBeInDoubt := c.Members[len(c.Members)-1] == victim.Name // A step of the move may have been on its way to that tail (R2).
		for _, node := range r.nodes().without(victim) {
			checks.Go(func() {
				r.checkMark(node, keys[c.ID], mayBeInDoubt, !slices.Contains(involved, victim.Name), func(claim string, err error) {
					mu.Lock()
					defer mu.Unlock()
					r.claim(history.Frozen, "amid moves, %s", claim).Case(err == nil, "%s of chain %d at %s: %v", keys[c.ID], c.ID, node.Name, err)
				})
			})
		}
		time.Sleep(20 * time.Millisecond) // r.wait would read the claims that the checks are adding to.
	}
	checks.Wait()
	r.figure("Writes resume after the majority's return", "%v", r.restoreMajority(dead...))
	r.start(victim)
	r.awaitReshaped()
}

// markChains writes a key in each chain's slots, whose value is its name. Beside it goes enough that no move ends at once.
func (r *run) markChains(layout view.Layout) map[view.ChainID]string {
	l, err := dialLine(r.nodes()[0])
	r.must(err)
	defer l.Close()
	keys := map[view.ChainID]string{}
	for n := 0; len(keys) < len(layout); n++ {
		key := fmt.Sprintf("{mark:%d}", n)
		if id := layout.ChainOf(view.SlotOf([]byte(key))); keys[id] == "" {
			keys[id] = key
			words := []string{"MSET", key, key}
			for i := range 6 {
				words = append(words, fmt.Sprint(key, i), strings.Repeat("x", 64<<10))
			}
			_, err := l.insist(encode(words...))
			r.must(err)
		}
	}
	return keys
}

func (r *run) checkMark(node *cluster.Process, key string, mayBeInDoubt, whole bool, record func(claim string, err error)) {
	const reads = "every node serves reads of every slot whose tail runs"
	l, err := dialLine(node)
	if err != nil {
		record(reads, err)
		return
	}
	defer l.Close()
	once := func(good func(reply string) bool, words ...string) error {
		reply, err := l.ask(encode(words...))
		if err == nil && !good(reply) {
			err = fmt.Errorf("%q", reply)
		}
		return err
	}
	value := string(command.AppendBulk(nil, key))
	if mayBeInDoubt {
		record("slots with a silent tail give the right value or UNAVAILABLE", once(func(reply string) bool { return reply == value || retryable(reply) }, "GET", key))
		return
	}
	record(reads, r.expectRead(l, shelfRead{want: value, words: []string{"GET", key}}))
	if whole {
		record("every node takes writes for slots that move between whole chains", once(func(reply string) bool { return reply == "+OK\r\n" }, "SET", key, key))
	}
}
