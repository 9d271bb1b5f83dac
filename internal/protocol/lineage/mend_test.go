package lineage

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var badRecords = flag.Int("bad-records", 2, "how many records TestEveryChain spoils; 3 take about ten minutes of one core")

func TestSomeChains(t *testing.T) { exploreAll(t, 3, 211) }

//ci:long
func TestEveryChain(t *testing.T) { exploreAll(t, *badRecords, 1) }

// exploreAll stops the model in every state, or in one of every few. It then spoils records and mends logs in every order.
func exploreAll(t *testing.T, badRecords, oneIn int) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	var verdicts, waits atomic.Int64
	chains := reachable()
	for i := 0; i < len(chains); i += oneIn {
		workers.Go(func() error {
			x := exploration{chain: chains[i], past: chains[i].past(), seen: map[aftermath]bool{}}
			for _, disks := range x.crashes() {
				if err := x.explore(aftermath{disks, badRecords}); err != nil {
					return fmt.Errorf("%w\nchain: %+v", err, x.chain)
				}
			}
			verdicts.Add(x.verdicts)
			waits.Add(x.waits)
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
	if t.Logf("%d states, %d verdicts, of which %d to wait", len(chains), verdicts.Load(), waits.Load()); waits.Load() == 0 {
		t.Error("no log had to wait")
	}
}

type exploration struct {
	chain
	past            Past
	seen            map[aftermath]bool
	verdicts, waits int64
}

type aftermath struct {
	disks   [nodes]disk
	toSpoil int
}

// crashes returns the ways in which the disks may be left. Each knows nothing of what has committed, or all, or has it all in its tables.
func (x *exploration) crashes() (all [][nodes]disk) {
	for choice := range 3 * 3 * 3 {
		var disks [nodes]disk
		for n := range disks {
			committed := uint8(x.logs[n].shared(x.committed))
			disks[n] = disk{log: x.logs[n], replaced: x.replaced[n], reach: x.logs[n].tip(),
				known: []uint8{0, committed, committed}[choice%3], checkpoint: []uint8{0, 0, committed}[choice%3]}
			choice /= 3
		}
		all = append(all, disks)
	}
	return all
}

func (x *exploration) explore(a aftermath) error {
	if x.seen[a] {
		return nil
	}
	x.seen[a] = true
	if err := x.checkRestart(a.disks); err != nil {
		return err
	}
	for n, d := range a.disks {
		for i := int(d.checkpoint); i < d.log.len() && a.toSpoil > 0; i++ {
			if b := a; !d.lost[i] {
				b.disks[n].lost[i], b.toSpoil = true, a.toSpoil-1
				if err := x.explore(b); err != nil {
					return err
				}
			}
		}
		if !d.lacking() {
			continue
		}
		for silent := range nodes { // If it is the node itself, all the others answer.
			b, err := x.mend(a, n, silent)
			if err == nil {
				err = x.explore(b)
			}
			if err != nil {
				return fmt.Errorf("%w\nafter %s was mended without %s in %+v", err, names[n], names[silent], a.disks)
			}
		}
	}
	return nil
}

// checkRestart requires that the log which C3 would choose has every committed entry, once it is mended.
func (x *exploration) checkRestart(disks [nodes]disk) error {
	var best line
	for n, d := range disks {
		if x.asked[n] && d.log.tip().Compare(best.tip()) > 0 {
			best = d.log
		}
	}
	if !best.has(x.committed) {
		return fmt.Errorf("the chain would restart from %v, and %v has committed", best, x.committed)
	}
	return nil
}

func (x *exploration) mend(a aftermath, n, silent int) (aftermath, error) {
	d := a.disks[n]
	own := Copy{Checkpoint: d.log.at(int(d.checkpoint)), InTables: view.Seq(d.checkpoint), Committed: view.Seq(d.known), Tip: d.log.tip(), Log: d}
	answers := func(other int) bool { return other != n && other != silent }
	v := Mend(x.past, own).Settle(func(want view.Position) (entries []kv.Entry, peers []Peer) {
		for other, o := range a.disks {
			if !answers(other) {
				continue
			} else if e, found := o.supplies(want); found {
				return []kv.Entry{e}, nil
			}
			peers = append(peers, Peer{Node: names[other], Tip: o.log.tip(), Lacking: o.lacking(), Committed: view.Seq(o.known), Reach: o.reach})
		}
		return nil, peers
	})
	if x.verdicts++; v.Action == Wait {
		x.waits++
		return a, x.checkWait(a.disks, n, answers)
	} else if v.Action != Keep {
		return a, fmt.Errorf("the verdict is %+v", v)
	}
	log := d.log.upTo(int(d.checkpoint))
	for _, e := range v.Entries {
		if e.Prev() != log.tip() {
			return a, fmt.Errorf("%v does not follow %v", e.Position, log)
		}
		log[e.Seq-1] = uint8(e.View)
	}
	known := min(int(d.known), log.len())
	if !x.committed.has(log.upTo(known)) {
		return a, fmt.Errorf("it would apply %v", log.upTo(known))
	}
	if had := x.committed.upTo(x.committed.shared(d.log)); !log.has(had) {
		covered := false
		for other, o := range a.disks {
			covered = covered || answers(other) && x.asked[other] && !o.lacking() && o.log.has(had)
		}
		if !covered {
			return a, fmt.Errorf("it cuts committed entries, and has seen no whole log with them: %+v", v)
		}
	}
	if log != d.log && v.Reach != d.log.tip() {
		return a, fmt.Errorf("it notes that it has reached %v", v.Reach)
	}
	a.disks[n] = disk{log: log, checkpoint: d.checkpoint, known: uint8(known), reach: d.reach}
	return a, x.checkAside(a.disks, d, v)
}

// checkAside requires that each write which is cut is set aside, unless another log ranks as high, and so has it if it has committed.
func (x *exploration) checkAside(disks [nodes]disk, was disk, v Verdict) error {
	for n := 1; n <= was.log.len(); n++ {
		e := was.log.entry(n)
		outranked := slices.ContainsFunc(disks[:], func(d disk) bool { return d.log.tip().Compare(e.Position) >= 0 })
		_, shown := was.Find(e.Seq)
		if len(e.Effects) > 0 && !outranked && !(was.lost[n-1] && shown) && !slices.Contains(v.Unread, e.Seq) &&
			!slices.ContainsFunc(v.Aside, func(aside kv.Entry) bool { return aside.Position == e.Position }) {
			return fmt.Errorf("%v goes without a trace: %+v", e.Position, v)
		}
	}
	return nil
}

// checkWait fails if the disks that answer prove enough.
func (x *exploration) checkWait(disks [nodes]disk, n int, answers func(int) bool) error {
	own := disks[n]
	canBePieced := func(log line) bool {
		for i := int(own.checkpoint) + 1; i <= log.len(); i++ {
			found := false
			for other, d := range disks {
				_, supplies := d.supplies(log.at(i))
				found = found || supplies && (other == n || answers(other))
			}
			if !found {
				return false
			}
		}
		return true
	}
	if canBePieced(own.log) {
		return fmt.Errorf("it waits, though each of its entries has a good copy")
	}
	for other, d := range disks {
		if !answers(other) || x.since[other] == 0 || d.reach != d.log.tip() {
			continue
		}
		// The member holds every committed write, and its log or the map shows as much.
		chosen := x.chosen[x.since[other]]
		if d.log.tip().View < view.Number(x.since[other]) && (chosen.len() == 0 || !d.log.has(chosen)) {
			continue
		}
		if !d.lacking() || own.log.has(d.log) && canBePieced(d.log) {
			return fmt.Errorf("it waits, though the log of %s has all that can have committed", names[other])
		}
	}
	return nil
}
