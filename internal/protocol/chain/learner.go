package chain

import (
	"slices"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// An empty learner takes a snapshot rather than replay more entries than this.
	maxReplayFromNothing = 1000
	// A node's learners share fetchBytes equally, up to a message each. One fetches
	// more only while less than fetchesWaiting times its share waits to be applied.
	fetchBytes     = 8 << 20
	fetchesWaiting = 4
	// A learner whose disk is exhausted (W8) takes in no more new data than this part of its share, in all.
	// That lets it rejoin after a restart, and get the deletes that make room.
	exhaustedShare = 8
)

// Learners counts those of one node. A node that returns is a learner of all its chains at once, and takes in
// entries faster than it applies them. With a full message for each, those would take half a gigabyte.
type Learners struct{ count atomic.Int64 }

func (l *Learners) share() int { return min(fetchBytes/int(max(l.count.Load(), 1)), MaxMessageBytes) }

// learner is a replica that is copying the chain (C1). It pulls, so its source
// keeps no state for it and never waits for it.
type learner struct {
	learners *Learners
	counted  bool // among those
	learning bool
	source   string // the manager's choice
	// skipped counts the members that were tried instead and did not help.
	skipped            int
	tooFarFor          int // members in a row that no longer keep what this log lacks
	unfedFor           int // beats
	fetchDue           bool
	addedWhenExhausted int // bytes, since it was last a member or had room
	takenWhenOutOfRoom int
	fetching           bool
	level              bool     // the last Feed held all that the source had committed
	behind             view.Seq // or how much it left out
	gain               gain
	copying            *view.Progress // set while the Host fetches a snapshot
	copyingFrom        string         // which need not be the manager's choice
}

// gain is how many more bytes a learner has taken than its chain has added. Fetches are limited in bytes, so
// one that works through large entries may be catching up while it falls behind by their count (C6).
type gain struct {
	bytes int64
	// The last Feed came from source, which had then applied sourceBytes.
	source      view.Incarnation
	sourceBytes uint64
}

// note counts the bytes that a Feed has brought. It takes two in a row from one source to tell what the chain has added.
func (g *gain) note(feed *Message, taken int) {
	if feed.From == g.source && g.sourceBytes != 0 && feed.ID >= g.sourceBytes {
		g.bytes += int64(taken) - int64(feed.ID-g.sourceBytes)
	}
	g.source, g.sourceBytes = feed.From, feed.ID
}

func (r *Replica) assignLearner(learners []view.Learner) {
	i := slices.IndexFunc(learners, func(l view.Learner) bool { return l.Node == r.node })
	if i < 0 || r.diverged() {
		r.learning, r.level = false, false
		return
	}
	if source := learners[i].Source; source != r.source {
		r.source, r.skipped = source, 0
	}
	if !r.learning {
		r.learning, r.fetchDue, r.fetching = true, true, false
		r.askForPromises()
		r.host.Changed()
	}
}

func (r *Replica) isLearner() bool { return r.learning && !r.isMember() }

func (r *Replica) countAsLearner() {
	if is := r.isLearner(); is && !r.counted {
		r.counted = true
		r.learners.count.Add(1)
	} else if !is && r.counted {
		r.counted, r.addedWhenExhausted, r.takenWhenOutOfRoom = false, 0, 0
		r.learners.count.Add(-1)
	}
}

func (r *Replica) isBusy() bool { return r.copying != nil || r.replacing }

func (r *Replica) fetch() {
	if !r.learning || !r.fetchDue || r.fetching || r.isBusy() || len(r.mates) == 0 || r.view.Provisional {
		return
	}
	committed, share := r.log.between(r.log.applied.Seq, r.log.committed), r.learners.share()
	if kv.SizeOf(committed) > fetchesWaiting*share || r.host.Overloaded() {
		return
	}
	if !r.host.OutOfRoom() { // The deletes so far may have freed some.
		r.takenWhenOutOfRoom = 0
	}
	if !r.host.Exhausted() {
		r.addedWhenExhausted = 0
	} else if share /= exhaustedShare; max(r.addedWhenExhausted, r.takenWhenOutOfRoom) >= share {
		return
	}
	r.fetchDue, r.fetching = false, true
	first := max(slices.IndexFunc(r.mates, func(m mate) bool { return m.Node == r.source }), 0)
	source := &r.mates[(first+r.skipped)%len(r.mates)]
	if r.inDoubt() {
		r.askToCompare(source)
		return
	}
	r.send(source, Message{Kind: Fetch, Last: r.log.last(), Matched: r.log.at(r.log.committed), MaxBytes: share})
}

// repeatFetch turns to another member if the source has stopped answering. The
// manager may have no majority with which to choose one.
func (r *Replica) repeatFetch() {
	timing := r.settings.Timing()
	underWay := int(timing.BeatsUnderWay(timing.Trip))
	r.fetching = r.fetching && r.isLearner() && !r.isBusy() && r.unfedFor < underWay
	if !r.isLearner() || r.isBusy() {
		r.unfedFor = 0
	} else if r.unfedFor++; r.unfedFor > silentAfter+2*underWay {
		r.unfedFor, r.level = 0, false
		r.skipped++
	}
}

// onFetch sends committed entries only, and only from a proven member (C1).
func (r *Replica) onFetch(from string, m *Message) {
	if !r.Proven() {
		return
	}
	committed := r.log.at(r.log.committed)
	feed := Message{Kind: Feed, ID: r.log.appliedBytes, Last: committed, TooFar: true}
	if m.Last.Seq > 0 || committed.Seq <= maxReplayFromNothing {
		var met bool
		feed.Matched, feed.Entries, met = r.continuation(m, committed.Seq)
		feed.Entries, feed.Commit, feed.TooFar = within(feed.Entries, m.Room()), committed.Seq, !met
	}
	r.reply(from, m, feed)
}

func (r *Replica) onFeed(from string, m *Message) {
	if r.inDoubt() {
		r.compare(m)
		return
	}
	if !r.isLearner() || r.isBusy() || !r.mayOverwrite(m.Last) { // C1: a member ignores feeds.
		return
	}
	r.fetching = false
	if r.past.Ambiguous(r.log.last()) { // M5: the logs may only seem to meet.
		r.level = false
		r.fetchSnapshot(from)
		return
	}
	if m.TooFar {
		r.level = false
		r.onTooFar(from, m.Last)
		return
	}
	r.tooFarFor = 0
	agreed := m.Matched
	if entries := r.withinRoom(m.Entries); r.accept(entries) {
		agreed = entries[len(entries)-1].Position
	}
	if r.log.holds(agreed) {
		before := r.log.committed
		r.log.committed = max(before, min(agreed.Seq, m.Commit))
		r.gain.note(m, kv.SizeOf(r.log.between(before, r.log.committed)))
		r.behind = m.Commit - min(r.log.committed, m.Commit)
		r.level = r.behind == 0
		r.fetchDue, r.unfedFor = !r.level, 0
	}
}

// withinRoom returns the first of the entries, as far as the disk may take them (W8). Once it is out
// of room, deletes count too: bytesAdded only guesses, and even they take room before they free any.
func (r *Replica) withinRoom(entries []kv.Entry) []kv.Entry {
	for i := 0; r.host.Exhausted() && i < len(entries); i++ {
		if r.host.OutOfRoom() {
			r.takenWhenOutOfRoom += len(entries[i].Effects)
		}
		r.addedWhenExhausted += bytesAdded(entries[i : i+1])
		if max(r.addedWhenExhausted, r.takenWhenOutOfRoom) > r.learners.share()/exhaustedShare {
			return entries[:i]
		}
	}
	return entries
}

// bytesAdded is about how much new data the entries bring. What a delete writes beside, such as a count or a small receipt, is none.
func bytesAdded(entries []kv.Entry) (bytes int) {
	const besideEachRemoval, besideAll = 64, 1 << 10
	for _, e := range entries {
		var data, other, removals int
		for op := range e.Effects.Ops() {
			switch size := len(op.Key) + len(op.Field) + len(op.Value); {
			case op.Kind != kv.Put:
				data, removals = data-size-besideEachRemoval, removals+1
			case op.Key[0] == kv.SpaceData:
				data += size
			default:
				other += size
			}
		}
		if removals > 0 {
			other -= besideAll + removals*besideEachRemoval
		}
		bytes += max(data, 0) + max(other, 0)
	}
	return bytes
}

// onTooFar asks every other member before it settles for a snapshot: one that
// has itself just been copied keeps no entries from before that.
func (r *Replica) onTooFar(from string, committed view.Position) {
	switch last := r.log.last(); {
	case committed.Compare(last) <= 0:
	case last.Seq > 0 && r.tooFarFor < len(r.mates):
		r.tooFarFor++
		r.skipped++
		r.fetchDue, r.unfedFor = true, 0
	default:
		r.tooFarFor = 0
		r.fetchSnapshot(from)
	}
}

func (r *Replica) fetchSnapshot(from string) {
	r.copying, r.copyingFrom = new(view.Progress), from
	r.host.FetchSnapshot(from)
}

// mayJoin reports whether joining now would cost the chain nothing but a moment.
func (r *Replica) mayJoin() bool {
	return r.isLearner() && r.level && !r.isBusy() && !r.boundByPromise() && !r.host.SlowDisk() && r.host.Warm() &&
		!slices.ContainsFunc(r.mates, func(m mate) bool { return !m.answersPromptly(r.beats) })
}

// answersPromptly looks at the newest answer too, since a new learner has had no time to gather lateness.
func (c *contact) answersPromptly(beats uint64) bool {
	return c.heard && !c.silent(beats) && c.unanswered(beats) == 0 && c.lateness < slowLateness/2
}

// Copied notes a snapshot's progress, and reports whether it is still wanted.
func (r *Replica) Copied(progress view.Progress) bool {
	r.copying = &progress
	return r.isLearner()
}

// Install reports whether the Host is to replace the replica's data with a
// snapshot that ends at p. It must end later than the log does (C1): the log
// may be what a recovery is counting on.
func (r *Replica) Install(now Time, p view.Position) bool {
	r.observe(now)
	if r.isMember() || r.replacing || p.Compare(r.log.last()) <= 0 || !r.mayOverwrite(p) {
		return false
	}
	r.replace(p)
	return true
}

func (r *Replica) replace(p view.Position) {
	r.giveUpKeptReplies() // A snapshot does not show whose entries committed (A5).
	r.setAside(r.log.entries)
	r.replacing = true
	r.log.reset(p)
}

// Replaced ends a Host.FetchSnapshot, whatever came of it, a Host.SetStateAside or a Host.Drop.
func (r *Replica) Replaced(now Time) {
	r.observe(now)
	r.copying, r.copyingFrom, r.replacing = nil, "", false
	r.reviewSeal()
	r.advance()
}
