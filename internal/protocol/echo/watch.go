package echo

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// roundEvery is how often a node that is at work sends its echoes, and sums up its own delays.
	roundEvery = 125 * time.Millisecond
	// A node goes on with its rounds for so long after its last entry. It then rests, and sends nothing.
	linger   = 2 * time.Second
	restLook = 2 * roundEvery
	// stalledLook is how often a node that has reported a stall looks whether that is over.
	stalledLook = 2 * time.Millisecond
	// A slow disk may stall and recover ten times a second. Such claims are one spell, until there is none for spellEnds.
	spellEnds = 10 * time.Second
	// slowestDisk is the least speed, in bytes a second, that is expected of a sound disk.
	slowestDisk = 50 << 20
	// A timer that is this late shows that the process stood still. A sync may have ended unseen meanwhile.
	leastStandstill = 5 * time.Millisecond
)

// Host is the node around a Watch. No method may block, or call back.
type Host interface {
	// Send may lose, delay or repeat the echo.
	Send(peer string, e Echo)
	// Disk says what the disk is doing now.
	Disk() Disk
	// Probe begins a sync of something small, which Disk then shows as it would the log's. It does not wait for the log's to end.
	Probe()
	// CPU is the processor time that the process has used.
	CPU() time.Duration
}

// Disk is the state of a node's syncs.
type Disk struct {
	// Waiting is the age of the sync that is under way, or 0.
	Waiting time.Duration
	// The last sync took Took, and Ended then. Ended is 0 before the first.
	Took  time.Duration
	Ended Time
	// Backlog is the size of the entries that wait to be synced, and Entries counts those that have been.
	Backlog int64
	Entries uint64
}

// Peer is a node with which this one shares a chain, and the round trip between their regions.
type Peer struct {
	Name     string
	Distance time.Duration
}

type peer struct {
	Peer
	pace    Pace
	heardAt Time // 0 if never
	// owedSince is when the oldest question was sent that has had no answer since, or 0.
	owedSince Time
	lateAt    Time // when it last said that it was late, or answered late
}

// delay is when a peer was last late.
type delay struct {
	name string
	at   Time
}

// Watch is one node's judgment of itself. It is not safe for concurrent use.
type Watch struct {
	host     Host
	limits   limits
	peers    []peer
	learning bool
	// culprit is the peer that had been late most recently as the peers last changed. It may be one no longer.
	culprit delay

	// These are from the last Look.
	lookedAt, due Time
	cpu           time.Duration
	disk          Disk
	// stoodInSync is for how much of the sync under way the process has stood still.
	stoodInSync time.Duration

	// Rounds go on until workUntil. The node is on trial from when it is late, for as long as it is then a learner.
	// Until trialUntil it probes its idle disk in each round, and has its peers do so, to have something to compare.
	workUntil, trialUntil Time
	roundEnds             Time // 0 while it rests
	round                 round
	past                  history
	cores                 cores
	theft                 theft
	// stallAsked is when the peers were last asked about a sync that is overdue, and probedAt when the disk was.
	stallAsked, probedAt Time
	floodUntil           Time // see NoteFlood

	stall   view.Lateness
	lasting verdict
	// Until spellUntil, that it is late is no news.
	spellUntil Time
}

// New returns the Watch of a node that has no peers yet.
func New(host Host) *Watch {
	return &Watch{host: host, limits: limitsFor(view.Timing{})}
}

// Meet names the node's present peers, and says whether it is a learner of any chain.
func (w *Watch) Meet(peers []Peer, timing view.Timing, learning bool) {
	w.culprit = w.latest(w.lookedAt)
	next := make([]peer, len(peers))
	for i, p := range peers {
		if known := w.peer(p.Name); known != nil {
			next[i] = *known
		}
		next[i].Peer = p
	}
	w.peers, w.limits, w.learning = next, limitsFor(timing), learning
}

func (w *Watch) peer(name string) *peer {
	if i := slices.IndexFunc(w.peers, func(p peer) bool { return p.Name == name }); i >= 0 {
		return &w.peers[i]
	}
	return nil
}

// Lateness returns the node's word on itself, as of the last Look.
func (w *Watch) Lateness() view.Lateness {
	// A stall may take a node out where stolen cores would not (A4).
	if w.lasting.Cause == "" || w.lasting.Cause == view.Robbed && w.stall.Cause != "" {
		return w.stall
	}
	return w.lasting.Lateness
}

func (w *Watch) isLate() bool { return w.Lateness().Cause != "" }

// News is Lateness for one caller, after each Look. It also reports whether a spell of lateness has just begun.
func (w *Watch) News() (late view.Lateness, isNews bool) {
	if late = w.Lateness(); late.Cause == "" {
		return late, false
	}
	isNews = w.lookedAt >= w.spellUntil
	w.spellUntil = w.lookedAt + spellEnds
	return late, isNews
}

// LatePeer returns the peer that has most recently been late, if one has been at any time from since on.
func (w *Watch) LatePeer(now, since Time) string {
	if late := w.latest(now); late.at >= since {
		return late.name
	}
	return ""
}

func (w *Watch) latest(now Time) delay {
	late := w.culprit
	for i := range w.peers {
		p := &w.peers[i]
		at := p.lateAt
		if p.owedSince != 0 && w.isOverdue(p, now-p.owedSince) {
			at = now
		}
		if at != 0 && at >= late.at {
			late = delay{p.Name, at}
		}
	}
	return late
}

// isOverdue reports whether an answer that takes so long is far later than the quickest of the same round.
func (w *Watch) isOverdue(p *peer, took time.Duration) bool {
	answered := func(other peer) bool { return other.owedSince == 0 }
	return took-p.Distance > w.limits.stall+slowerBy*w.round.trip && slices.ContainsFunc(w.peers, answered)
}

// Look lets time pass, and returns when it wants to be called again. It takes a later call for a standstill of the process.
func (w *Watch) Look(now Time) (next Time) {
	disk := w.host.Disk()
	if disk.Entries != w.disk.Entries || disk.Backlog > 0 {
		w.workUntil = now + linger
	}
	if w.isLate() || w.learning && now < w.trialUntil {
		w.trialUntil, w.workUntil = now+linger, now+linger
	}
	if now >= w.workUntil {
		w.disk, w.roundEnds, w.round = disk, 0, round{}
		return now + restLook - now%restLook
	}
	w.measure(now, disk)
	if now >= w.roundEnds {
		w.endRound(now)
	}
	w.lookedAt, w.due = now, min(w.watchStall(now), w.roundEnds)
	return w.due
}

// measure adds to the round what has happened since the last Look.
func (w *Watch) measure(now Time, disk Disk) {
	cpu := w.host.CPU()
	if disk.Waiting <= now-w.lookedAt || disk.Ended != w.disk.Ended { // It is another sync, or none.
		w.stoodInSync = 0
	}
	if late := now - w.due; w.roundEnds != 0 && late > 0 {
		if late > leastStandstill {
			w.stoodInSync += late
		}
		// A process that is behind with its own work is not sick. Taking it out would only pass that work to the next.
		if working := 3*(cpu-w.cpu) > now-w.lookedAt; !working {
			w.round.stood = max(w.round.stood, late)
		}
		w.round.worst = max(w.round.worst, late)
	}
	if disk.Ended != w.disk.Ended && !w.isOvertaken(now, disk) { // A quick probe does not make a slow log quick.
		w.round.noteSync(disk.Took, allowance(max(disk.Backlog, w.disk.Backlog)))
	}
	w.round.logged = w.round.logged || disk.Entries != w.disk.Entries
	w.round.worst = max(w.round.worst, disk.Waiting)
	w.cpu, w.disk = cpu, disk
}

// allowance is how long so many bytes may take to write.
func allowance(bytes int64) time.Duration { return time.Duration(bytes) * (time.Second / slowestDisk) }

func (w *Watch) endRound(now Time) {
	if w.roundEnds != 0 {
		// The round that ends is left to the next judgment. By then the peers have told of a pause that they shared.
		w.judge(now)
		if !w.round.logged && w.disk.Waiting == 0 && now < w.trialUntil {
			w.host.Probe()
		}
		w.past.add(w.round)
		w.round = round{}
	}
	w.roundEnds = now + roundEvery - now%roundEvery
	w.ask(now, now < w.trialUntil)
}

func (w *Watch) ask(now Time, probe bool) {
	question := Echo{Asked: now, Probe: probe, Late: w.isLate(), Pace: w.pace(now, w.disk)}
	for i := range w.peers {
		p := &w.peers[i]
		if p.owedSince == 0 {
			p.owedSince = now
		}
		w.host.Send(p.Name, question)
	}
}

func (w *Watch) pace(now Time, disk Disk) Pace {
	pace := w.past.pace
	pace.Worst = max(pace.Worst, w.round.worst, disk.Waiting, disk.Took)
	pace.Waiting, pace.Took, pace.Ago = disk.Waiting, disk.Took, now-disk.Ended+disk.Took
	pace.Used, pace.Queued = w.cores.pace()
	pace.Stolen, _ = w.theft.rate(now)
	return pace
}

// NoteFlood says that the node has filled its links with its own heads' entries. Its echoes wait behind those, so for
// a second they say nothing of its health. Taking it out would only pass that work to the next head.
func (w *Watch) NoteFlood(now Time) { w.floodUntil = now + time.Second }

// Receive handles an echo. It reports whether a Look should follow at once.
func (w *Watch) Receive(now Time, from string, e Echo) (look bool) {
	if !e.Answer {
		disk := w.host.Disk()
		if e.Probe {
			w.workUntil = now + linger
			if idle := disk.Waiting == 0 && now-disk.Ended > w.limits.stall/4; idle {
				w.host.Probe()
			}
		}
		w.host.Send(from, Echo{Answer: true, Asked: e.Asked, Late: w.isLate(), Pace: w.pace(now, disk)})
	}
	p := w.peer(from)
	if p == nil {
		return false
	}
	p.pace, p.heardAt = e.Pace, now
	if e.Late || e.Answer && w.isOverdue(p, now-e.Asked) {
		p.lateAt = now
	}
	if e.Answer {
		p.owedSince = 0
	}
	if e.Answer && now >= w.floodUntil {
		w.round.noteTrip(max(now-e.Asked-p.Distance, 0))
	}
	return e.Answer && e.Asked == w.stallAsked && w.stall.Cause == ""
}
