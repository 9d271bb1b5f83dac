package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

var scaleFaults = map[string]func(Scale, *run){"node": Scale.killNode, "moment": Scale.moment, "zone": Scale.killZone}

// One chain in bystanderOdds is probed, beside those that a fault is aimed at.
const bystanderOdds = 64

const (
	probePace = 500 * time.Millisecond
	// probeSpan is how long the probes run before a fault, and at least after it. They go on until each has had enoughWrites.
	probeSpan    = 7 * time.Second
	enoughWrites = 3
)

// causeFaults keeps the store workload going throughout, and checks its ledger at the end.
func (s Scale) causeFaults(r *run) {
	var err error
	r.store, err = wire.Dial(r.ctx, wire.Options{Addrs: r.cluster.NodeAddrs()})
	r.must(err)
	r.onClose(func() { r.store.Close() })
	players, err := workload.Load(r.ctx, r.store, r.workloadConfig())
	r.must(err)
	stopTraffic := r.background(func(ctx context.Context) { players.Drive(ctx) })
	for _, name := range s.Faults {
		if cause := scaleFaults[name]; cause != nil {
			r.settle()
			cause(s, r)
		}
	}
	stopTraffic()
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	err = players.Check(ctx).Err()
	r.claim(history.Durable, "the store workload's answers, wallets and inventories match its ledger").Case(err == nil, "%v", err)
}

func (Scale) killNode(r *run) {
	victim := group{r.anyNode()}
	r.probeSample(victim, func() { r.timeDeath("a node's death", victim) })
	r.start(victim...)
}

func (Scale) killZone(r *run) {
	var zone group
	for nodes := range slices.Chunk(r.nodes(), scaleZones) {
		zone = append(zone, nodes[0])
	}
	r.probeSample(nil, func() {
		died := time.Now()
		r.timeDeath("a zone's death", zone)
		r.measureAnswers("After a zone's death")
		r.awaitWhole()
		r.figure("After a zone's death, every chain is whole in", "%v", time.Since(died).Round(100*time.Millisecond))
	})
}

func (r *run) timeDeath(title string, victims group) {
	await := r.prepareWrites(victims)
	died := time.Now()
	r.kill(victims...)
	await("Writes resume after "+title, died)
}

// moment is duringRemoval, with as many deaths as it takes, no two of them in one chain.
func (s Scale) moment(r *run) {
	var victims group
	var touched []string
	status, chains := r.status(), 0
	for _, p := range r.shuffled(r.nodes()) {
		// Some chains will have all their members on one side.
		if chains < 2*s.HalfTold && !slices.Contains(touched, p.Name) {
			victims = append(victims, p)
			for _, members := range chainsWhere(status, func(c control.ChainStatus) bool { return slices.Contains(c.Members, p.Name) }) {
				touched, chains = append(touched, members...), chains+1
			}
		}
	}
	await := r.prepareWrites(victims)
	r.probeSample(victims, func() {
		widen := r.narrow()
		defer widen()
		o := r.planOutage("a removal", victims...)
		halfTold := o.beginHalfTold(func() {
			r.kill(victims...)
			r.await("the removals", func(s *control.Status) bool {
				return !slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return victims.anyIn(c.Members) })
			})
		}, o.removed)
		r.claim(history.Tested, "at least %d chains were part-way", s.HalfTold).Case(halfTold >= s.HalfTold, "only %d", halfTold)
		o.endure()
		returned := time.Now()
		r.start(o.dead...)
		r.expectResumed(history.Time(returned.UnixNano()), await("Writes resume after the managers are started", returned))
	})
	r.start(victims...)
}

// prepareWrites connects to a survivor of each chain that has a victim. The function that it returns writes to every one of
// those chains until all have taken a write, and gives the time. Probes would be late, since each rests between its tries.
func (r *run) prepareWrites(victims group) (await func(title string, since time.Time) time.Duration) {
	dying := map[string]bool{}
	for _, p := range victims {
		dying[p.Name] = true
	}
	hit := chainsWhere(r.status(), func(c control.ChainStatus) bool {
		return slices.ContainsFunc(c.Members, func(name string) bool { return dying[name] })
	})
	count, writes := len(hit), map[string][][]byte{}
	for n := 0; len(hit) > 0; n++ {
		key := fmt.Sprint("resumed:", n)
		for _, name := range hit[r.cluster.ChainOf(key)] {
			if !dying[name] {
				writes[name] = append(writes[name], encode("SET", key, "1"))
				break
			}
		}
		delete(hit, r.cluster.ChainOf(key))
	}
	lines := map[*line][][]byte{}
	for name, requests := range writes {
		l, err := dialLine(r.cluster.Process(name))
		r.must(err)
		lines[l] = requests
	}
	return func(title string, since time.Time) time.Duration {
		var writing errgroup.Group
		for l, requests := range lines {
			writing.Go(func() error {
				defer l.Close()
				return l.writeAll(r.ctx, requests)
			})
		}
		r.must(writing.Wait())
		took := time.Since(since).Round(10 * time.Millisecond)
		r.note("all %d chains have taken a write, the last after %v", count, took)
		r.figure(title, "%v, on the last of %d chains", took, count)
		return took
	}
}

// writeAll is insistOnAll for writes, on hundreds of lines at once. It tries less often, or the tries would slow what they measure.
func (l *line) writeAll(ctx context.Context, pending [][]byte) error {
	const pause = 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for count := len(pending); len(pending) > 0; {
		batch := pending[:count]
		if err := l.send(slices.Concat(batch...)); err != nil {
			return err
		}
		var refused [][]byte
		for _, request := range batch {
			switch reply, err := l.receive(); {
			case err != nil:
				return err
			case retryable(reply) && ctx.Err() == nil:
				refused = append(refused, request)
			case string(reply) != "+OK\r\n":
				return fmt.Errorf("%q was answered with %q", request, reply)
			}
		}
		pending = append(refused, pending[count:]...)
		count = len(pending)
		if len(refused) > 0 {
			count = 1
			time.Sleep(pause)
		}
	}
	return nil
}

// probeSample records clients while an act runs, and checks their record. Probes of every chain
// would take more of the machine than the cluster does, so they go to the victims' chains and some others.
func (r *run) probeSample(victims group, act func()) {
	status := r.status()
	r.sample = nil
	for i, share := range status.Layout() {
		if victims.anyIn(status.Chains[i].Members) || i%bystanderOdds == 0 {
			r.sample = append(r.sample, share)
		}
	}
	var err error
	r.probe, err = history.Start(r.ctx, history.Config{
		Seeds: r.cluster.NodeAddrs(), Network: transport.TCP{}, Run: fmt.Sprint("scale", r.random.Uint32()), Pace: probePace, Only: r.sample,
	})
	r.must(err)
	r.onClose(r.probe.Close)
	r.note("%d chains have recording clients", len(r.sample))
	r.wait(probeSpan)
	act()
	r.wait(probeSpan)
	r.poll("each probe to have written enough", probePace, func() error {
		writes := make([]int, len(r.sample))
		for op := range r.opsSince(0) {
			if isNewWrite(op) && op.Outcome == history.OK {
				writes[op.Chain]++
			}
		}
		if least := slices.Min(writes); least < enoughWrites {
			return fmt.Errorf("one has made %d writes", least)
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	for _, finding := range history.Check(r.probe.Finish(ctx)) {
		addCases(r.findings.Claim(finding.Promise, finding.Claim), finding)
	}
}

// narrow has the run see only the sample, numbered as its probes number it, until widen is called.
func (r *run) narrow() (widen func()) {
	all := r.settings.Chains
	r.narrowed, r.settings.Chains = true, len(r.sample)
	return func() { r.narrowed, r.settings.Chains = false, all }
}

// trueID returns the cluster's own ID of a chain that the run sees.
func (r *run) trueID(id view.ChainID) view.ChainID {
	if r.narrowed {
		return r.sample[id].Chain
	}
	return id
}

// askStatus returns the status as the run sees it.
func (r *run) askStatus() (*control.Status, error) {
	status, err := r.cluster.Status(r.ctx)
	if err != nil || !r.narrowed {
		return status, err
	}
	sampled := make([]control.ChainStatus, len(r.sample))
	for i, share := range r.sample {
		sampled[i] = *status.Chain(share.Chain)
		sampled[i].ID = view.ChainID(i)
	}
	status.Chains = sampled
	return status, nil
}
