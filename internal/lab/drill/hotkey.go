package drill

import (
	"fmt"
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

const (
	claimsPerSecond = 50_000.0 / 60
	surgeFactor     = 10
	manyClaimants   = 1_000_000

	// The keys share a chain, and it is not the one on which the probes are busiest.
	counterKey   = "{drop}:claims"
	claimantsKey = "{drop}:claimants"
	quietKey     = "{drop}:price"
	// farKey is on another chain.
	farKey = "{shop}:sold-out"

	// leastShare is how much of their speed reads must keep while their key is hot.
	leastShare = 0.9
)

// nodeCores leaves enough of the machine for the readers to saturate five nodes.
func nodeCores(loadOf int) int { return max(loadOf/8, 1) }

var hotKey = Drill{
	Name:    "hot-key",
	Summary: "One key takes 50,000 TXNs a minute, and then ten times that, while readers saturate its five replicas",
	nodes:   5,
	chains:  8,
	rate:    500,
	threads: nodeCores,
	script: func(r *run) {
		before := r.status()
		counter := r.newDrop(counterKey, false)
		readers := r.connectReaders(counter, r.newDrop(quietKey, false), r.newDrop(farKey, true))
		rate := claimsPerSecond * r.options.Size
		between := time.Duration(float64(time.Second) / rate)
		r.figure("Readers", "on each replica, of %d cores: %v; %v; or %v", nodeCores(r.options.LoadOf), readers.pipelined, readers.shallow, readers.single)

		// The aim is for the real size, and for a machine on which the claims do not take the readers' cores.
		r.compareReads("Healthy", readers, rate, r.options.Aims && r.options.Size >= 1)

		// A claim then commits only after the next has arrived.
		r.setDisks(r.nodes(), fault.Disk{SyncDelay: 2 * between})
		r.event(harm, "make every sync take %v", (2 * between).Round(time.Microsecond))
		r.expectDirty(r.compareReads("Slow disks", readers, rate, false))
		r.heal()

		// This is the hard case. A slow disk delays the durable mark, before which no replica
		// takes the key for dirty. A slow link delays the commit behind it, and each question too.
		delay := time.Duration(float64(time.Millisecond) / r.options.Size)
		r.setLanes(r.nodes(), r.nodes(), fault.Lane{Delay: delay})
		r.event(harm, "delay all that one node sends another by %v", delay)
		r.expectDirty(r.compareReads("Slow links", readers, rate, false))
		r.heal()

		r.surge("Ten times the claims", readers, surgeFactor*rate)
		r.audit(counter)

		readers.hot = r.newDrop(claimantsKey, true)
		r.enrol(readers.hot, int(manyClaimants*r.options.Size))
		r.surge(fmt.Sprintf("Ten times the claims, on a set of %d", readers.hot.sent.Load()), readers, surgeFactor*rate)
		r.audit(readers.hot)
		r.expectNoRemoval("no member is removed for being busy", before)
	},
}

// compareReads alternates short spells with and without claims, so that a
// machine whose speed drifts favours neither. It returns the pipelined spells with claims.
func (r *run) compareReads(title string, c *readerPool, rate float64, judged bool) *spells {
	const spell = 700 * time.Millisecond
	rounds := max(int(3*r.options.Size), 1)
	if judged {
		rounds *= 2
	}
	var waits shares
	compare := func(shape shape) (clean, hot *spells) {
		r.note("%s, %s", title, shape.name)
		clean, hot = newSpells(), newSpells()
		var kept shares
		for range rounds {
			r.read(c, shape, spell, clean)
			r.claimWhile(c.hot, rate, hot.claims, func() { r.read(c, shape, spell, hot) })
			kept, waits = append(kept, hot.lastRate/clean.lastRate), append(waits, hot.lastAloneToBehind)
		}
		r.figure(title+", "+shape.name, "%v of the clean rate: %.0f reads a second against %.0f; p99 %.2f ms against %.2f; "+
			"the tail answers %.0f questions a second", kept, hot.rate(), clean.rate(),
			hot.reads.ms(99), clean.reads.ms(99), hot.questionRate())
		if judged && shape.depth > 1 {
			r.claim(history.Recovers, "pipelined reads of a hot key keep %.0f%% of their rate", 100*leastShare).
				Case(kept.mayReach(leastShare), "%s: %v", shape.name, kept)
		}
		return clean, hot
	}
	clean, hot := compare(c.pipelined)
	r.figure(title+", another key of the chain", "p99 %.2f ms against %.2f on its own connection, and %.2f against %.2f behind a read of the hot key",
		hot.apart.ms(99), clean.apart.ms(99), hot.behind.ms(99), clean.behind.ms(99))
	compare(c.varied)
	compare(c.shallow)
	compare(c.mixed)
	_, single := compare(c.single)
	r.figure(title+", requests behind a hot read", "at the median, that read alone takes %v of their time", waits)
	if judged {
		r.claim(history.Recovers, "other keys and commands behind a hot read wait no longer than it does").Case(waits.mayReach(leastShare), "%v", waits)
	}
	r.figure(title+", claims", "%.0f a minute, p99 %.1f ms; the head has an uncommitted one %.0f%% of the time (%.0f%% beside the lighter readers)",
		hot.claims.perMinute(), hot.claims.ms(99), 100*hot.dirtyShare(), 100*single.dirtyShare())
	return hot
}

func (r *run) expectDirty(s *spells) {
	// The first claim of a spell may be late, which matters when the spell has few.
	least := 0.9
	if r.options.Size < 1 {
		least = 0.5
	}
	r.claim(history.Tested, "with slow disks or links, the key is dirty at the head over %.0f%% of the time", 100*least).
		Case(s.dirtyShare() > least, "it was %.0f%%", 100*s.dirtyShare())
}

func (r *run) surge(title string, c *readerPool, rate float64) {
	r.note("%s", title)
	s := newSpells()
	r.claimWhile(c.hot, rate, s.claims, func() { r.read(c, c.pipelined, max(time.Duration(4*r.options.Size), 1)*time.Second, s) })
	r.figure(title, "%.0f a minute, p99 %.1f ms, the slowest %.1f ms, %d retried; %.0f reads a second, p99 %.2f ms; %.0f questions a second",
		s.claims.perMinute(), s.claims.ms(99), s.claims.ms(100), s.claims.retried, s.rate(), s.reads.ms(99), s.questionRate())
}

// enrol gives an empty set its earlier claimants, many to a TXN.
func (r *run) enrol(d *drop, claimants int) {
	const perRequest = 100
	requests := max(claimants/perRequest, 1)
	r.askMany(r.membersOf(d.key)[0], requests, r.claim(history.Tested, "the data was loaded"), func(i int) ([]byte, string) {
		words := []string{"TXN", d.key, fmt.Sprint("enrol-", i), strconv.Itoa(2 + perRequest), "SADD", d.key}
		for n := range perRequest {
			words = append(words, claimant(int64(i*perRequest+n+1)))
		}
		return encode(words...), fmt.Sprintf("*1\r\n:%d\r\n", perRequest)
	})
	total := int64(requests * perRequest)
	d.sent.Store(total)
	d.acknowledged.Store(total)
	d.floor.Store(total)
}
