package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

const (
	voterTick   = 50 * ms
	noteRefresh = 500 * ms
	noteTimeout = 200 * ms
)

// entry is an entry of the managers' Raft log. It stands for the whole log up to it.
type entry struct {
	notes.LogPosition
	previous *entry
	state    *plan.State // as of this entry
}

func (e *entry) contains(o *entry) bool {
	for e.Index > o.Index {
		e = e.previous
	}
	return e == o
}

// heldNotes are the notes on an acceptor's disk, by group and manager. They are replaced, never changed.
type heldNotes map[string]heldNote

type heldNote struct {
	notes.Note
	// told says that a manager which knew its floor has sent it. Only the checks read it.
	told bool
}

func (h *heldNotes) hold(key string, note notes.Note, told bool) notes.Note {
	if held := (*h)[key]; !held.Covers(note) {
		next := heldNotes{}
		maps.Copy(next, *h)
		next[key] = heldNote{held.Merge(note), held.told || told}
		*h = next
	}
	return (*h)[key].Note
}

// voter is one manager: the notes.Keeper that ships, around just enough of Raft to depend on it.
type voter struct {
	*group
	name         string
	disk, backup voterDisk
	cutOff       bool // from the other managers
	life         int  // counts the starts and the crashes
	voterProcess
}

type voterDisk struct {
	term, votedIn uint64
	log           *entry
	held          heldNotes // the other managers' notes, and its own panel
}

// voterProcess is what a crash destroys.
type voterProcess struct {
	keeper     *notes.Keeper // nil while it is down
	floor      *notes.Note   // nil until Raft has started
	calls      map[notes.Acceptor]*call
	answers    map[notes.Acceptor]notes.Note // what each has answered. Only the checks read it.
	outbox     []claimed
	campaignAt time.Duration
}

// call is the latest request to one acceptor.
type call struct {
	note     notes.Note
	at       time.Duration
	finished bool
	failed   bool
}

// claimed is a step of Raft that waits for a quorum to hold the note that covers it.
type claimed struct {
	note notes.Note
	step notes.Step
	send func()
}

// owed is what M3 asks before the step. It does not go by Note.Claim, which it checks.
func (m claimed) owed() (owed notes.Note) {
	if m.step != notes.Canvass {
		owed.Term = m.note.Term
	}
	if m.step != notes.Lead {
		owed.Log = m.note.Log
	}
	return owed
}

func (v *voter) String() string { return v.name }

func (v *voter) others() []*voter {
	return slices.DeleteFunc(slices.Clone(v.voters), func(o *voter) bool { return o == v })
}

func (v *voter) reaches(o *voter) bool { return o.keeper != nil && !v.cutOff && !o.cutOff }

// later schedules a step of the running process.
func (v *voter) later(d time.Duration, run func()) {
	life := v.life
	v.after(d, func() {
		if v.life == life {
			run()
		}
	})
}

func (v *voter) start() {
	var names []string
	for _, o := range v.others() {
		names = append(names, o.name)
	}
	v.life++
	v.voterProcess = voterProcess{keeper: notes.NewKeeper(names, v.disk.term, v.disk.held[v.name].Panel), calls: map[notes.Acceptor]*call{},
		answers: map[notes.Acceptor]notes.Note{}}
	v.watchStart(v)
	v.tick()
}

func (v *voter) crash() {
	v.life++
	v.voterProcess = voterProcess{}
	v.reviewLeader()
}

func (v *voter) tick() {
	if v.floor != nil {
		if v.disk.log.state.Initialized() {
			v.keeper.Appoint(v.id, v.witnesses)
		}
		v.reviewLeader()
		if v.leader == v {
			v.replicate()
		} else if v.leader == nil && v.now >= v.campaignAt {
			v.campaign()
		}
	}
	v.advance()
	v.later(v.about(voterTick), v.tick)
}

// advance does what the keeper now allows, as the manager's note replicator and gate do.
func (v *voter) advance() {
	if floor, known := v.keeper.Floor(); known && v.floor == nil {
		v.floor = &floor
		v.tracef("%v's floor is term %d and entry %v; its disk has term %d and entry %v", v, floor.Term, floor.Log, v.disk.term, v.disk.log.LogPosition)
		v.checkFloor(v)
		v.checkStart(v)
		v.store(floor.Term, v.disk.log)
	}
	panel := v.keeper.Note().Panel
	v.disk.held.hold(v.name, notes.Note{Panel: panel}, false)
	for _, o := range v.others() {
		v.callAcceptor(notes.Acceptor{Name: o.name, Manager: true}, func(note notes.Note, told bool, answer func(*notes.Note)) {
			v.send(o, func() {
				reply := new(o.disk.held.hold(v.name, note, told))
				v.watchHeld(v, o.name, note)
				o.send(v, func() { answer(reply) })
			})
		})
	}
	for _, name := range panel.All() {
		n := v.byName[name]
		v.callAcceptor(notes.Acceptor{Name: name}, func(note notes.Note, told bool, answer func(*notes.Note)) {
			v.transmit(nil, n, func() {
				hadNone := !n.disk.notes[panel.Group+v.name].told
				reply := new(n.disk.notes.hold(panel.Group+v.name, note, told))
				if hadNone && told { // A repeat from an earlier run can give an emptied disk an old note.
					v.watchSpoiled(name, n.disk.notes)
				}
				v.watchHeld(v, name, note)
				v.transmit(n, nil, func() { answer(reply) })
			})
		})
	}
	for len(v.outbox) > 0 && v.keeper.Synced(v.outbox[0].note.Claim(v.outbox[0].step)) {
		m := v.outbox[0]
		v.outbox = v.outbox[1:]
		v.checkClaim(v, m.owed())
		m.send()
	}
}

// callAcceptor sends the note if it is due. There is one call at a time to each acceptor.
func (v *voter) callAcceptor(to notes.Acceptor, request func(note notes.Note, told bool, answer func(*notes.Note))) {
	note := v.keeper.Outgoing()
	if last := v.calls[to]; last != nil && (!last.finished || !last.failed && last.note.Covers(note) && v.now < last.at+noteRefresh) {
		return
	}
	c, life := &call{note: note, at: v.now}, v.life
	v.calls[to] = c
	answer := func(reply *notes.Note) {
		if v.life == life && !c.finished {
			c.finished, c.failed = true, reply == nil
			if reply != nil {
				v.answers[to] = v.answers[to].Merge(*reply)
			}
			v.keeper.Record(to, reply)
			v.advance()
		}
	}
	request(note, v.floor != nil, answer)
	v.after(noteTimeout, func() { answer(nil) })
}

// send carries a message to another manager's running process.
func (v *voter) send(to *voter, deliver func()) {
	if v.reaches(to) {
		to.later(v.hop(), deliver)
	}
}

// sendRaft is send for a Raft message, which waits for the note.
func (v *voter) sendRaft(step notes.Step, to *voter, deliver func()) {
	v.outbox = append(v.outbox, claimed{v.keeper.Note(), step, func() {
		v.send(to, func() {
			if to.floor != nil {
				deliver()
				to.advance()
			}
		})
	}})
}

// answer sends a reply. The asker acts on it once a quorum holds the note that it had when it asked.
func (v *voter) answer(asker *voter, life int, asked notes.Note, act func()) {
	v.sendRaft(notes.Speak, asker, func() {
		if asker.life == life {
			asker.outbox = append(asker.outbox, claimed{asked, notes.Count, act})
		}
	})
}

func (v *voter) store(term uint64, log *entry) {
	v.disk.term, v.disk.log = max(v.disk.term, term), log
	v.keeper.Stored(notes.Note{Term: v.disk.term, Log: log.LogPosition})
}

// campaign stands for election, if a pre-vote shows that some other manager would hear it.
func (v *voter) campaign() {
	v.campaignAt = v.now + v.about(300*ms)
	last, life := v.disk.log.LogPosition, v.life
	if !v.floor.AllowsPreVote(last) || !slices.ContainsFunc(v.others(), func(o *voter) bool {
		return v.reaches(o) && o.floor != nil && o.floor.AllowsPreVote(last) && !last.Less(o.disk.log.LogPosition)
	}) {
		return
	}
	term, won := v.disk.term+1, false
	v.disk.votedIn = term
	v.store(term, v.disk.log)
	asked := v.keeper.Note()
	for _, o := range v.others() {
		v.sendRaft(notes.Canvass, o, func() {
			if !o.floor.AllowsVote(term, last) || term < o.disk.term {
				return
			}
			if o.store(term, o.disk.log); o.disk.votedIn == term || last.Less(o.disk.log.LogPosition) {
				return
			}
			o.disk.votedIn = term
			o.answer(v, life, asked, func() {
				if v.disk.term == term && v.leader == nil && !won {
					won = true
					v.checkClaim(v, notes.Note{Term: term, Log: last})
					v.win(v, o)
				}
			})
		})
	}
}

// append adds an entry to the leader's log.
func (v *voter) append(state *plan.State) {
	v.store(v.disk.term, &entry{notes.LogPosition{Term: v.disk.term, Index: v.disk.log.Index + 1}, v.disk.log, state})
	v.replicate()
}

// replicate sends the whole log to each follower that lacks some of it.
func (v *voter) replicate() {
	if len(v.outbox) > 0 {
		return
	}
	term, log, life, asked := v.disk.term, v.disk.log, v.life, v.keeper.Note()
	for _, o := range v.others() {
		if o.disk.log == log && v.committed == log {
			continue
		}
		v.sendRaft(notes.Lead, o, func() {
			if term >= o.disk.term {
				if !o.disk.log.contains(log) {
					o.disk.log = log
				}
				o.store(term, o.disk.log)
			}
			theirs := o.disk.term
			o.answer(v, life, asked, func() {
				if v.store(theirs, v.disk.log); v.leader == v && v.disk.term == term && v.disk.log == log && v.committed != log {
					v.checkClaim(v, notes.Note{Term: term, Log: log.LogPosition})
					v.commit(v, o)
				}
			})
		})
	}
}
