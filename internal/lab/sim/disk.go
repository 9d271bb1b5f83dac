package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// disk stands in for internal/store. One sync covers the appends of all chains,
// and applying is not synced at all.
type disk struct {
	// unmounted says that the node runs on an empty folder, and that the operator knows its true disk to be sound.
	unmounted bool
	*node
	chains map[view.ChainID]*stored
	backup map[view.ChainID]*stored
	// The node keeps these for the managers' sake.
	memory, backupMemory memory
	notes, backupNotes   heldNotes
	lastTime             time.Duration // see timeofday.Reading.Last

	appends, applies  []job
	syncing, applying bool
	slow, overloaded  bool
	spoilsTrueLogs    bool // in a relapse
}

type job struct {
	*replica
	entries []kv.Entry
	ticket  uint64
}

// stored is one chain on one disk. It keeps the whole log, from which the checks
// can tell what it holds, but shows the replica only the entries after trimmed.
type stored struct {
	entries          []kv.Entry // entries[i].Seq is i+1
	trimmed, applied view.Seq
	state            *kv.Memory    // as of applied
	heldUntil        time.Duration // nothing is trimmed until then, for a learner's sake
	damage
}

func newStored(entries []kv.Entry, trimmed, applied view.Seq) *stored {
	return &stored{entries: slices.Clone(entries), trimmed: trimmed, applied: applied}
}

func (s *stored) log() []kv.Entry {
	if s == nil {
		return nil
	}
	return s.entries
}

// open returns the state, which is rebuilt after a crash or a copy.
func (s *stored) open() *kv.Memory {
	if s.state == nil {
		s.state = kv.NewMemory()
		for _, e := range s.entries[:s.applied] {
			s.state.Apply(e.Effects)
		}
	}
	return s.state
}

// positionAt returns the position of an entry in a whole log, or zero if it has none there.
func positionAt(log []kv.Entry, seq view.Seq) view.Position {
	if seq == 0 || int(seq) > len(log) {
		return view.Position{}
	}
	return log[seq-1].Position
}

// spliced returns a whole log with the entries in place of any from the first one's Seq on.
func spliced(log, entries []kv.Entry) []kv.Entry { return append(log[:entries[0].Seq-1], entries...) }

func (d *disk) delay(usual time.Duration) time.Duration {
	if d.slow {
		return d.about(d.leases(0.3))
	}
	return d.about(usual)
}

func (d *disk) append(j job) {
	if d.appends = append(d.appends, j); !d.syncing {
		d.startSync()
	}
}

func (d *disk) startSync() {
	d.syncing = true
	d.after(d.echoing.beginSync(d.node, d.delay(d.shape.syncTime)), func() {
		// Appends that came late miss this sync.
		d.sync(1 + d.rand.IntN(len(d.appends)+1))
		if d.syncing = false; len(d.appends) > 0 {
			d.startSync()
		}
	})
}

func (d *disk) sync(count int) {
	count = min(count, len(d.appends))
	jobs := d.appends[:count]
	d.appends = d.appends[count:]
	for _, j := range jobs {
		d.write(j)
		j.logic.Synced(d.time(), j.ticket)
		j.inspect()
	}
}

func (d *disk) write(j job) {
	s := j.stored()
	if j.entries[0].Seq <= s.applied {
		d.fail(OneHistory, "%v overwrites entry %d, which it has applied", j.replica, j.entries[0].Seq)
	}
	s.entries = spliced(s.entries, j.entries)
	j.oracle.noteSynced(d.node, s.entries[len(s.entries)-1].Position)
}

func (d *disk) apply(j job) {
	if d.applies = append(d.applies, j); !d.applying {
		d.applying = true
		d.after(d.delay(d.shape.syncTime/2), func() {
			d.applying = false
			d.applyAll()
		})
	}
}

func (d *disk) applyAll() {
	jobs := d.applies
	d.applies = nil
	for _, j := range jobs {
		s := j.stored()
		for _, e := range j.entries {
			if e.Seq != s.applied+1 || positionAt(s.entries, e.Seq) != e.Position || !j.oracle.committed(e.Position) {
				d.fail(OneHistory, "%v applies %v, which is not the next entry, or not synced, or not committed", j.replica, e.Position)
			}
			s.open().Apply(e.Effects)
			s.applied++
		}
		if d.now >= s.heldUntil {
			s.trimmed = max(s.trimmed, s.applied-min(s.applied, d.shape.keptEntries))
		}
		j.logic.Applied(d.time(), s.applied)
		j.inspect()
	}
}

// replace installs a snapshot in one durable step, after all that was queued.
func (d *disk) replace(id view.ChainID, snapshot []kv.Entry) {
	d.sync(len(d.appends))
	d.applyAll()
	scar := d.chains[id].scar
	d.chains[id] = newStored(snapshot, view.Seq(len(snapshot)), view.Seq(len(snapshot)))
	d.chains[id].scar = scar
}

// losePower keeps some prefix of the unsynced appends, and undoes the last few applies.
func (d *disk) losePower() {
	kept := d.rand.IntN(len(d.appends) + 1)
	for _, j := range d.appends[:kept] {
		d.write(j)
	}
	d.reachIf(kept < len(d.appends), UnsyncedLost)
	d.appends, d.applies, d.syncing, d.applying = nil, nil, false, false
	for _, r := range d.replicas {
		s := r.stored()
		s.applied, s.state = s.applied-view.Seq(d.rand.IntN(int(min(s.applied-s.trimmed, 5))+1)), nil
	}
}

func copyOf(chains map[view.ChainID]*stored) map[view.ChainID]*stored {
	copied := map[view.ChainID]*stored{}
	for id, s := range chains {
		copied[id] = newStored(s.entries, s.trimmed, s.applied)
		copied[id].damage = s.damage
	}
	return copied
}
