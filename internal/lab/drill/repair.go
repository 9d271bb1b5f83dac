package drill

import (
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

var repair = Drill{
	Name:    "repair",
	Summary: "Destroy two nodes of many chains; the others share the copying, under limits, and the shortest chains go first",
	nodes:   9,
	chains:  48,
	rate:    2000,
	// Small chains at this rate take long enough to be watched.
	prepare: func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--copy-rate=2MiB")
		}
	},
	script: func(r *run) {
		r.fillChains()
		victims := r.shuffled(r.membersOf("any key"))[:2] // so that some chain loses both
		r.destroy(victims...)
		began := time.Now()
		short := r.awaitRemoval(victims...)

		w := repairWatch{short: short, sources: map[string]bool{}, targets: map[string]bool{}, firstCopy: map[view.ChainID]time.Duration{}}
		limited := r.claim(history.Recovers, "no node sends, or receives, more than %d copies at a time", mostCopies)
		r.await("the repair", func(s *control.Status) bool {
			w.note(s, time.Since(began), limited)
			return s.Whole()
		})
		spared := len(r.nodes()) - len(victims)
		r.figure("The repair", "%.1f s, from %d sources to %d targets, of %d nodes", time.Since(began).Seconds(), len(w.sources), len(w.targets), spared)
		r.claim(history.Recovers, "most nodes share the repair").
			Case(min(len(w.sources), len(w.targets)) > spared/2, "only %v sent, to %v", w.sources, w.targets)

		lackingOne, lackingTwo := w.meanWait(r.settings.Replicas-1), w.meanWait(r.settings.Replicas-2)
		r.figure("Mean wait for a first copy", "%.1f s in chains that lack two members, %.1f s in those that lack one", lackingTwo, lackingOne)
		r.claim(history.Recovers, "the chains with the fewest members go first").
			Case(lackingTwo < lackingOne, "they waited %.1f s and the others %.1f s", lackingTwo, lackingOne)
	},
}

// mostCopies is a node's limit of two, and as many again: status is made of reports from different moments.
const mostCopies = 4

func (r *run) fillChains() {
	value := strings.Repeat(rand.Text(), 80)
	filled := map[view.ChainID]bool{}
	for n := 0; len(filled) < r.settings.Chains; n++ {
		tag := fmt.Sprintf("{fill:%d}", n)
		if chain := r.cluster.ChainOf(tag); !filled[chain] {
			filled[chain] = true
			r.askMany(r.membersOf(tag)[0], tooManyToReplay, r.claim(history.Tested, "the data was loaded"), func(i int) ([]byte, string) {
				return encode("SET", fmt.Sprint(tag, i), value), "+OK"
			})
		}
	}
}

// repairWatch is what `picket status` shows of the copies that have begun to flow.
type repairWatch struct {
	short            *control.Status // just after the loss
	sources, targets map[string]bool
	firstCopy        map[view.ChainID]time.Duration
}

func (w *repairWatch) note(s *control.Status, at time.Duration, limited *history.Finding) {
	out, in := map[string]int{}, map[string]int{}
	for _, chain := range s.Chains {
		for _, c := range chain.Copies {
			if c.Done == 0 {
				continue
			}
			out[c.Source]++
			in[c.Node]++
			limited.Case(max(out[c.Source], in[c.Node]) <= mostCopies, "%v sent and %v received", out, in)
			w.sources[c.Source], w.targets[c.Node] = true, true
			if w.firstCopy[chain.ID] == 0 {
				w.firstCopy[chain.ID] = at
			}
		}
	}
}

// meanWait is in seconds, over the chains that were left with so many members.
func (w *repairWatch) meanWait(members int) float64 {
	var sum, count float64
	for id, wait := range w.firstCopy {
		if len(w.short.Chains[id].Members) == members {
			sum, count = sum+wait.Seconds(), count+1
		}
	}
	return sum / count
}
