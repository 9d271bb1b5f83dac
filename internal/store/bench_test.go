package store

import (
	"cmp"
	"flag"
	"io"
	"os"
	"os/exec"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
)

var (
	playersFlag = flag.Int("players", 20000, "players in the benchmarks")
	saveFlag    = flag.Int("save", 10500, "bytes in each save")
	dirFlag     = flag.String("dir", "", "a folder that keeps the players from run to run")
	profileFlag = flag.String("profile", "", "a file for a CPU profile of what is measured")
	itemsFlag   = flag.Int("items", 60, "median size of an inventory")
	cacheFlag   = flag.Int64("cache", 1024, "CacheBytes in MiB")
	formatFlag  = flag.Int("format", int(format.Known.Newest), "the folder's level in the benchmarks")
	writesFlag  = flag.Int("writes", 25000, "entries a second in BenchmarkPeak")
	readsFlag   = flag.Int("reads", 120000, "reads a second in BenchmarkPeak")
)

// BenchmarkPeak offers one node's share of the peak to a store on the real disk.
// An iteration is one second, so run it with -benchtime 60x. The cores include
// the load's own. Run five at once to share a disk as five nodes do.
func BenchmarkPeak(b *testing.B) {
	n := newBenchNode(b, 400)
	stop := n.offer(*writesFlag, *readsFlag)
	time.Sleep(10 * time.Second) // fills the caches
	n.resetLatencies()
	defer startProfile(b)()
	cpu, written := usage()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	cpuAfter, writtenAfter := usage()
	stop()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cpuAfter-cpu)/float64(b.Elapsed()), "cores")
	b.ReportMetric(float64(writtenAfter-written)/1e6/b.Elapsed().Seconds(), "disk-MB/s")
	if *readsFlag == 0 {
		b.ReportMetric(float64((cpuAfter-cpu).Microseconds())/b.Elapsed().Seconds()/float64(*writesFlag), "cpu-µs/write")
	}
	b.ReportMetric(float64(n.store.Memory().Bytes)/float64(*playersFlag), "cached-B/player")
	b.Log("\n", n.store.engine.Metrics())
	n.report(b)
}

// BenchmarkCold times a replica's write and a read by themselves, as a busy node meets them: its other work has pushed
// the state of the chain out of the processor's caches. An iteration is one round of the peak. Run it with -players 100000 -save 256.
func BenchmarkCold(b *testing.B) {
	const writes, together, reads = 60, 15, 300
	n := newBenchNode(b, 400)
	p, otherWork := newPlayers(*playersFlag, len(n.chains), *itemsFlag), make([]byte, 64<<20)
	var applying, reading time.Duration
	var ahead Ahead
	start := time.Now()
	for round := 0; b.Loop(); round++ {
		var chains []*benchChain
		var entries []kv.Entry
		for range writes {
			player := p.draw(start)
			c := n.chains[p.chain(player)]
			c.last++
			e := entry(c.last)
			e.Effects, _ = p.write(player)
			chains, entries = append(chains, c), append(entries, e)
		}
		for i := round % 8 << 23; i < (round%8+1)<<23; i += 64 {
			otherWork[i]++
		}
		began := time.Now()
		for first := 0; first < writes; first += together {
			for i := first; i < first+together; i++ {
				ahead.Add(chains[i].Chain, entries[i:i+1])
			}
			ahead.Fetch()
			for i := first; i < first+together; i++ {
				chains[i].Apply(entries[i : i+1])
			}
		}
		applied := time.Now()
		for range reads {
			player := p.draw(start)
			r := n.chains[p.chain(player)].Peek()
			p.read(r, player)
			r.Close()
		}
		applying, reading = applying+applied.Sub(began), reading+time.Since(applied)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(applying)/float64(b.N*writes), "ns/apply")
	b.ReportMetric(float64(reading)/float64(b.N*reads), "ns/read")
}

// BenchmarkTables times what a write costs a replica from applying on: its write-back, and its share of flushes and compactions.
// An iteration is a second of the peak, applied at once. What is still owed at the end is done, and counted.
// Run it with -players 300000 -save 256 -cache 2048 -benchtime 120x.
func BenchmarkTables(b *testing.B) {
	n := newBenchNode(b, 400)
	p := newPlayers(*playersFlag, len(n.chains), *itemsFlag)
	settle := func() {
		n.store.flush()
		for before, written := int64(-1), int64(0); written != before; _, written = usage() {
			before = written
			time.Sleep(time.Second)
		}
	}
	settle()
	b.Log("\n", n.store.engine.Metrics())
	defer startProfile(b)()
	cpu, written := usage()
	for second := int64(0); b.Loop(); second++ {
		for range *writesFlag {
			player := p.draw(time.Unix(second, 0))
			c := n.chains[p.chain(player)]
			c.last++
			e := entry(c.last)
			e.Effects, _ = p.write(player)
			c.Apply([]kv.Entry{e})
		}
		n.store.writeBacks.running.Wait()
	}
	settle()
	cpuAfter, writtenAfter := usage()
	writes := float64(b.N * *writesFlag)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cpuAfter-cpu)/writes, "cpu-ns/write")
	b.ReportMetric(float64(writtenAfter-written)/writes, "disk-B/write")
	b.Log("\n", n.store.engine.Metrics())
}

// BenchmarkCopy copies a chain between two stores, while the source takes writes and reads.
func BenchmarkCopy(b *testing.B) {
	n := newBenchNode(b, 1)
	target, err := Open(Options{Dir: b.TempDir(), Events: n})
	must(b, err)
	defer target.Close()
	stop := n.offer(600, 1500)
	time.Sleep(5 * time.Second)
	b.Logf("sync p99 without a copy: %d µs", n.resetLatencies())
	for b.Loop() {
		r, w := io.Pipe()
		go func() { w.CloseWithError(n.chains[0].WriteSnapshot(w)) }()
		snapshot, err := target.Chain(0).ReceiveSnapshot(r, func(p view.Progress) { b.SetBytes(p.Done) })
		must(b, err)
		must(b, target.Chain(0).Install(snapshot))
	}
	stop()
	n.report(b)
}

// BenchmarkLoad opens a store of 15 chains and loads its small keys, after dropping its files from the kernel's cache.
// A million players are 2.8 GB: -players 1000000 -save 100 -cache 8192 -benchtime 3x.
func BenchmarkLoad(b *testing.B) {
	n := newBenchNode(b, 15)
	opts := n.store.opts
	var loading, cpu time.Duration
	var gigabytes float64
	for b.Loop() {
		must(b, n.store.Close())
		dropFromPageCache(b, opts.Dir)
		var err error
		n.store, err = Open(opts)
		must(b, err)
		stopProfile := startProfile(b)
		began := time.Now()
		cpuBefore, _ := usage()
		n.store.Warm(b.Context())
		cpuAfter, _ := usage()
		loading, cpu, gigabytes = loading+time.Since(began), cpu+cpuAfter-cpuBefore, gigabytes+float64(n.store.Memory().Bytes)/1e9
		stopProfile()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(gigabytes/float64(b.N), "GB")
	b.ReportMetric(loading.Seconds()/gigabytes, "s/GB")
	b.ReportMetric(cpu.Seconds()/gigabytes, "core-s/GB")
}

// dropFromPageCache uses GNU dd, since not every system that builds these tests has fadvise.
func dropFromPageCache(b *testing.B, dir string) {
	must(b, exec.Command("find", dir, "-type", "f", "-exec", "dd", "if={}", "iflag=nocache", "count=0", "status=none", ";").Run())
}

func startProfile(b *testing.B) (stop func()) {
	if *profileFlag == "" {
		return func() {}
	}
	file, err := os.Create(*profileFlag)
	must(b, err)
	must(b, pprof.StartCPUProfile(file))
	return pprof.StopCPUProfile
}

// benchNode plays the node: it applies each entry as soon as it is synced.
type benchNode struct {
	b      *testing.B
	store  *Store
	chains []*benchChain

	mu                   sync.Mutex
	syncs, applies, read *hdrhistogram.Histogram // µs from when each was due
}

type benchChain struct {
	*Chain
	last      view.Seq
	unsynced  []kv.Entry
	unapplied []time.Time // when each entry after applied was due
	applied   view.Seq
}

func newBenchNode(b *testing.B, chains int) *benchNode {
	n := &benchNode{b: b}
	n.syncs, n.applies, n.read = hdrhistogram.New(1, 60e6, 2), hdrhistogram.New(1, 60e6, 2), hdrhistogram.New(1, 60e6, 2)
	footprint.LimitHeap(HeapLimit(*cacheFlag << 20))
	var err error
	n.store, err = Open(Options{Dir: cmp.Or(*dirFlag, b.TempDir()), CacheBytes: *cacheFlag << 20, Events: n,
		AfterSync: func(int) { time.Sleep(2500 * time.Microsecond) }}) // as on a busy node
	must(b, err)
	must(b, n.store.RequireFormat(format.Level(*formatFlag)))
	b.Cleanup(func() { n.store.Close() })
	for id := range chains {
		c := n.store.Chain(view.ChainID(id))
		_, unapplied := c.Recover()
		c.Apply(unapplied)
		n.chains = append(n.chains, &benchChain{Chain: c, last: c.Applied(), applied: c.Applied()})
	}
	if n.chains[0].last > 0 {
		began := time.Now()
		cpu, _ := usage()
		n.store.Warm(b.Context())
		cpuAfter, _ := usage()
		b.Logf("loaded %d MB in %v, with %v of CPU", n.store.Memory().Bytes/1e6, time.Since(began), cpuAfter-cpu)
		return n
	}
	p := newPlayers(*playersFlag, chains, *itemsFlag)
	for player := range p.count {
		n.append(p.chain(player), p.create(player), time.Now())
		for n.store.Backlog() > 8<<20 || player == p.count-1 && n.store.Backlog() > 0 {
			time.Sleep(time.Millisecond)
		}
	}
	time.Sleep(time.Second)
	return n
}

func (n *benchNode) append(id view.ChainID, effects kv.Batch, due time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c, e := n.chains[id], entry(n.chains[id].last+1)
	c.last, e.Effects = e.Seq, effects
	c.unsynced, c.unapplied = append(c.unsynced, e), append(c.unapplied, due)
	c.Append(c.unsynced[len(c.unsynced)-1:], uint64(e.Seq))
}

func (n *benchNode) Synced(id view.ChainID, ticket uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c := n.chains[id]
	done := c.unsynced[:len(c.unsynced)-int(uint64(c.last)-ticket)]
	for _, e := range done {
		n.syncs.RecordValue(time.Since(c.unapplied[e.Seq-c.applied-1]).Microseconds())
	}
	c.Apply(done)
	c.unsynced = append(c.unsynced[:0], c.unsynced[len(done):]...)
	seq := view.Seq(ticket)
	for _, due := range c.unapplied[:seq-c.applied] {
		n.applies.RecordValue(time.Since(due).Microseconds())
	}
	c.unapplied, c.applied = append(c.unapplied[:0], c.unapplied[seq-c.applied:]...), seq
}

func (n *benchNode) Failed(err error) { panic(err) }

// offer starts an open-loop load of so many writes and reads a second.
func (n *benchNode) offer(writes, reads int) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	pace := func(rate int, do func(p *players, player int, due time.Time)) {
		p := newPlayers(*playersFlag, len(n.chains), *itemsFlag)
		running.Go(func() {
			for due := time.Now(); rate > 0 && !stopped.Load(); due = due.Add(time.Second / time.Duration(rate)) {
				if time.Until(due) > 0 {
					// Go's own sleep takes a millisecond, which would do the store's batching for it.
					syscall.Nanosleep(&syscall.Timespec{Nsec: int64(max(time.Until(due), 200*time.Microsecond))}, nil)
				}
				for n.store.Backlog() > 64<<20 {
					time.Sleep(time.Millisecond) // as a node does
				}
				do(p, p.draw(due), due)
			}
		})
	}
	pace(writes, func(p *players, player int, due time.Time) {
		effects, request := p.write(player)
		if id := p.chain(player); id%5 == 0 { // The node heads a fifth of its chains.
			r := n.chains[id].Read()
			r.Get(request, nil)
			p.read(r, player)
			r.Close()
		}
		n.append(p.chain(player), effects, due)
	})
	for range 2 {
		pace(reads/2, func(p *players, player int, due time.Time) {
			r := n.chains[p.chain(player)].Read()
			if !p.read(r, player) {
				n.b.Errorf("player %d lost data", player)
			}
			r.Close()
			if p.IntN(16) == 0 {
				n.mu.Lock()
				n.read.RecordValue(time.Since(due).Microseconds())
				n.mu.Unlock()
			}
		})
	}
	return func() { stopped.Store(true); running.Wait() }
}

func (n *benchNode) resetLatencies() (syncP99 int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	syncP99 = n.syncs.ValueAtQuantile(99)
	n.syncs.Reset()
	n.applies.Reset()
	n.read.Reset()
	return syncP99
}

func (n *benchNode) report(b *testing.B) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, h := range map[string]*hdrhistogram.Histogram{"sync": n.syncs, "apply": n.applies, "read": n.read} {
		b.ReportMetric(float64(h.ValueAtQuantile(99))/1000, name+"-p99-ms")
	}
	b.ReportMetric(float64(n.syncs.ValueAtQuantile(50))/1000, "sync-p50-ms")
	b.ReportMetric(float64(n.applies.Max())/1000, "apply-max-ms")
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	b.ReportMetric(float64(u.Maxrss)/1024, "peak-MiB")
}

func usage() (cpu time.Duration, writtenBytes int64) {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}
