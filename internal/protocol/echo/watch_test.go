package echo

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const ms = time.Millisecond

// room is five nodes whose echoes take a millisecond, and whose disks sync one entry after another.
type room struct {
	now   Time
	nodes []*node
	mail  []func()
	sent  int
	// said has the causes that each node has named, in order.
	said map[string][]view.Cause
}

type node struct {
	*room
	name          string
	watch         *Watch
	due           Time
	disk          Disk
	began, ends   Time // of the sync under way
	syncTakes     func() time.Duration
	entryBytes    int64
	idle, working bool
	overtakes     bool // A probe passes the sync under way.
	frozenUntil   Time
	cpu, queued   time.Duration
	uses, waits   time.Duration // for a core, in each millisecond
	told          view.Cause
	news          int
	stolen, loses time.Duration // to its hypervisor: in all, and in each millisecond
}

func newRoom(warmUp time.Duration) *room {
	r := &room{now: time.Hour, said: map[string][]view.Cause{}}
	for i := range 5 {
		n := &node{room: r, name: fmt.Sprint("n", i), syncTakes: takes(ms), entryBytes: 100}
		n.watch, r.nodes = New(n), append(r.nodes, n)
	}
	for _, n := range r.nodes {
		var peers []Peer
		for _, other := range r.nodes {
			if other != n {
				peers = append(peers, Peer{Name: other.name})
			}
		}
		n.watch.Meet(peers, view.Timing{Lease: time.Second}, false)
	}
	r.run(warmUp)
	return r
}

func takes(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func (r *room) run(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += ms {
		mail := r.mail
		r.mail = nil
		for _, deliver := range mail {
			deliver()
		}
		for _, n := range r.nodes {
			n.step()
		}
	}
}

func (n *node) step() {
	n.cpu, n.queued = n.cpu+n.uses, n.queued+n.waits
	n.stolen += n.loses
	if n.working {
		n.cpu += ms
	}
	if n.now < n.frozenUntil {
		return
	}
	if n.began != 0 && n.now >= n.ends {
		n.disk.Took, n.disk.Ended, n.began = n.now-n.began, n.now, 0
		n.disk.Entries, n.disk.Backlog = n.disk.Entries+uint64(min(n.disk.Backlog, 1)), 0
	}
	if n.began == 0 && !n.idle {
		n.Probe()
		n.disk.Backlog = n.entryBytes
	}
	if n.now >= n.due {
		n.due = n.watch.Look(n.now)
		if _, isNews := n.watch.News(); isNews {
			n.news++
		}
		if n.watch.WantsQueued(n.now) {
			n.watch.NoteQueued(n.now, n.queued)
			n.watch.NoteStolen(n.now, n.stolen)
		}
	}
	if cause := n.watch.Lateness().Cause; cause != n.told {
		if n.told = cause; cause != "" {
			n.said[n.name] = append(n.said[n.name], cause)
		}
	}
}

// stall has the sync that is under way take so much longer.
func (n *node) stall(d time.Duration) { n.ends = n.now + d }

func (n *node) Send(name string, e Echo) {
	to := n.nodes[slices.IndexFunc(n.nodes, func(o *node) bool { return o.name == name })]
	n.sent++
	var deliver func()
	deliver = func() {
		if to.now < to.frozenUntil {
			to.mail = append(to.mail, deliver)
		} else if decoded, _ := Decode(e.Encode()); to.watch.Receive(to.now, n.name, decoded) {
			to.due = to.now
		}
	}
	n.mail = append(n.mail, deliver)
}

func (n *node) Disk() Disk {
	disk := n.disk
	if n.began != 0 {
		disk.Waiting = n.now - n.began
	}
	return disk
}

func (n *node) Probe() {
	if n.began == 0 {
		n.began, n.ends = n.now, n.now+n.syncTakes()
	} else if n.overtakes {
		n.disk.Took, n.disk.Ended = 0, n.now
	}
}

func (n *node) CPU() time.Duration { return n.cpu }

func (r *room) expect(t *testing.T, want string) {
	t.Helper()
	if got := fmt.Sprint(r.said); got != "map["+want+"]" {
		t.Errorf("the nodes have said %s, want [%s]", got, want)
	}
	clear(r.said)
}

func TestAStallIsToldAtOnceAndTakenBack(t *testing.T) {
	for _, peersIdle := range []bool{false, true} {
		r := newRoom(8 * time.Second)
		for _, n := range r.nodes[1:] {
			n.idle = peersIdle // They must then probe their disks.
		}
		since := r.now
		r.nodes[0].stall(500 * ms)
		r.run(40 * ms)
		r.expect(t, "n0:[stalled disk]")
		if late := r.nodes[1].watch.LatePeer(r.now, since); late != "n0" {
			t.Errorf("n1 takes %q for late", late)
		}
		r.run(470 * ms)
		if late := r.nodes[0].watch.Lateness(); late.Cause != "" {
			t.Errorf("after the stall it still says: %v", late)
		}
		r.run(time.Second)
		if late := r.nodes[1].watch.LatePeer(r.now, r.now-100*ms); late != "" {
			t.Errorf("a second on, n1 takes %q for late", late)
		}
	}
}

func TestAStallIsToldThoughTimersRunLate(t *testing.T) {
	r := newRoom(8 * time.Second)
	r.nodes[0].stall(time.Second)
	for range 10 {
		r.nodes[0].frozenUntil = r.nodes[0].due + 6*ms
		r.run(r.nodes[0].frozenUntil + ms - r.now)
	}
	r.expect(t, "n0:[stalled disk]")
}

// A host stops one core, or loses sight of one request, and the disk goes on working.
func TestASyncThatAProbeOvertakesIsWaitedFor(t *testing.T) {
	r := newRoom(8 * time.Second)
	r.nodes[0].overtakes = true
	r.nodes[0].stall(400 * ms)
	r.run(time.Second)
	r.expect(t, "")
	r.nodes[0].stall(time.Second)
	r.run(600 * ms)
	r.expect(t, "n0:[stalled disk]")
}

func TestQuickProbesDoNotHideASlowLog(t *testing.T) {
	r := newRoom(8 * time.Second)
	r.nodes[0].overtakes, r.nodes[0].syncTakes = true, takes(60*ms)
	r.run(3 * time.Second)
	r.expect(t, "n0:[slow disk]")
}

func TestAStallThatIsSharedIsNobodys(t *testing.T) {
	r := newRoom(8 * time.Second)
	for _, n := range r.nodes[1:] {
		n.idle, n.syncTakes = true, takes(time.Second) // The shared disk has stalled, and they have yet to notice.
	}
	r.nodes[0].stall(time.Second)
	r.run(3 * time.Second)
	r.expect(t, "")
}

func TestNoisyPeersRaiseTheLimit(t *testing.T) {
	r, random := newRoom(0), rand.New(rand.NewPCG(1, 1))
	for _, n := range r.nodes {
		n.syncTakes = func() time.Duration { return ms + time.Duration(random.IntN(200)/199*random.IntN(150))*ms }
	}
	r.run(time.Minute)
	r.expect(t, "")
	r.nodes[0].stall(2 * time.Second)
	r.run(time.Second)
	r.expect(t, "n0:[stalled disk]")
}

func TestALargeEntryMayTakeItsTime(t *testing.T) {
	r := newRoom(8 * time.Second)
	r.nodes[0].entryBytes, r.nodes[0].syncTakes = 20<<20, takes(300*ms)
	r.run(10 * time.Second)
	r.expect(t, "")
}

func TestASlowDiskIsLateUntilItIsQuick(t *testing.T) {
	r := newRoom(8 * time.Second)
	r.nodes[0].syncTakes = takes(16 * ms)
	r.run(2 * time.Second)
	r.expect(t, "n0:[slow disk]")
	for _, n := range r.nodes {
		n.idle = true
	}
	r.run(10 * time.Second)
	if r.nodes[0].told != view.SlowDisk {
		t.Errorf("an idle spell has passed for a cure")
	}
	r.nodes[0].syncTakes = takes(ms)
	if r.run(2 * time.Second); r.nodes[0].told != "" {
		t.Errorf("its probes are quick, and it still says %q", r.nodes[0].told)
	}
}

func TestANodeThatIsLikeItsPeersForLongIsCured(t *testing.T) {
	r := newRoom(8 * time.Second)
	r.nodes[0].syncTakes = takes(16 * ms)
	r.run(2 * time.Second)
	r.expect(t, "n0:[slow disk]")
	for _, n := range r.nodes {
		n.syncTakes = takes(16 * ms)
	}
	if r.run(doubtFor - time.Second); r.nodes[0].told != view.SlowDisk {
		t.Errorf("a spell of slow peers has passed for a cure")
	}
	if r.run(3 * time.Second); r.nodes[0].told != "" {
		t.Errorf("it has long been like its peers, and still says %q", r.nodes[0].told)
	}
}

func TestASpellOfStallsIsNewsOnce(t *testing.T) {
	r := newRoom(8 * time.Second)
	for spell := 1; spell <= 2; spell++ {
		for range 30 {
			r.nodes[0].stall(50 * ms)
			r.run(100 * ms)
		}
		if claims, news := len(r.said["n0"]), r.nodes[0].news; claims < 20*spell || news != spell {
			t.Errorf("%d spells made %d claims, of which %d were news", spell, claims, news)
		}
		r.run(spellEnds + time.Second)
	}
}

func TestPauses(t *testing.T) {
	pause := func(r *room, nodes []*node) {
		for range 4 {
			for _, n := range nodes {
				n.frozenUntil = r.now + 300*ms
			}
			r.run(3 * time.Second)
		}
	}
	r := newRoom(8 * time.Second)
	pause(r, r.nodes)
	r.expect(t, "")

	r = newRoom(8 * time.Second)
	r.nodes[0].working, r.nodes[0].entryBytes = true, 20<<20 // It is behind with its own work.
	pause(r, r.nodes[:1])
	r.expect(t, "")

	r = newRoom(8 * time.Second)
	pause(r, r.nodes[:1])
	r.expect(t, "n0:[pauses]")
}

func TestOnlyANodeThatWaitsForCoresAloneAndIsNoBusierIsStarved(t *testing.T) {
	r := newRoom(0)
	fare := func(nodes []*node, uses, waits, lasts time.Duration) {
		for _, n := range nodes {
			n.uses, n.waits = uses, waits
		}
		r.run(lasts)
	}
	fare(r.nodes, ms/4, ms/50, 8*time.Second)
	fare(r.nodes, ms/10, 3*ms, 5*time.Second) // They share a crowded machine.
	fare(r.nodes, ms/4, ms/50, 3*time.Second)
	fare(r.nodes[:1], ms, 3*ms, 5*time.Second) // It has a hot key.
	fare(r.nodes, ms/4, ms/50, 3*time.Second)
	fare(r.nodes[:1], ms/10, 3*ms, 400*ms) // A neighbour has a burst.
	fare(r.nodes, ms/4, ms/50, 3*time.Second)
	r.expect(t, "")

	fare(r.nodes[:1], ms/10, 3*ms, 2*time.Second)
	r.expect(t, "n0:[starved]")
	fare(r.nodes[:1], ms/20, 2*ms/5, 5*time.Second)
	if r.nodes[0].told != view.Starved {
		t.Errorf("less work has passed for a cure")
	}
	fare(r.nodes, ms/4, ms/50, 3*time.Second)
	if r.nodes[0].told != "" {
		t.Errorf("it has a core, and still says %q", r.nodes[0].told)
	}
}

// The nodes of one machine read one count, but at other moments, and not while they rest or stand still.
func TestTheNodesOfOneMachineAreNeverRobbed(t *testing.T) {
	r, random := newRoom(0), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		loses := time.Duration(random.IntN(2)) * ms
		for _, n := range r.nodes {
			n.loses = loses
		}
		switch n := r.nodes[1+random.IntN(4)]; random.IntN(8) {
		case 0:
			n.frozenUntil = r.now + time.Duration(random.IntN(3000))*ms
		case 1:
			for _, n := range r.nodes[1:] {
				n.idle = !n.idle
			}
		}
		r.run(time.Duration(random.IntN(6000)) * ms)
	}
	for name, causes := range r.said {
		if slices.Contains(causes, view.Robbed) {
			t.Errorf("%s has said %v", name, causes)
		}
	}
}

func TestANodeThatAloneLosesItsCoresIsRobbed(t *testing.T) {
	r := newRoom(0)
	for _, n := range r.nodes {
		n.loses = ms / 10
	}
	r.run(12 * time.Second)
	r.nodes[0].loses = 6 * ms / 10
	r.run(7 * time.Second)
	r.expect(t, "")
	r.run(3 * time.Second)
	r.expect(t, "n0:[stolen cores]")
	r.nodes[0].loses = ms / 10
	if r.run(7 * time.Second); r.nodes[0].told != "" {
		t.Errorf("it has its cores, and still says %q", r.nodes[0].told)
	}
}

// A node that takes in copies does so on cores that all are waiting for.
func TestABurstOfWorkOnACrowdedMachineIsNotLateness(t *testing.T) {
	r := newRoom(0)
	for _, n := range r.nodes {
		n.uses, n.waits, n.syncTakes = ms/5, 5*ms/2, takes(10*ms)
	}
	r.run(8 * time.Second)
	r.nodes[0].syncTakes = takes(70 * ms)
	r.run(3 * time.Second)
	r.nodes[0].syncTakes = takes(10 * ms)
	for range 4 {
		r.nodes[0].frozenUntil = r.now + 400*ms
		r.run(time.Second)
	}
	r.expect(t, "")
	r.nodes[0].stall(2 * time.Second)
	r.run(time.Second)
	r.expect(t, "n0:[stalled disk]")
}

// A partition holds answers back. The node is out of its chains by the time that they come, and has no peers for a while.
func TestOneOldAnswerMakesNobodyLate(t *testing.T) {
	r := newRoom(30 * time.Second)
	n, timing := r.nodes[0], view.Timing{Lease: time.Second}
	peers := []Peer{{Name: "n1"}, {Name: "n2"}, {Name: "n3"}}
	n.watch.Meet(nil, timing, false)
	r.run(time.Second)
	n.watch.Meet(peers, timing, false)
	n.watch.Receive(r.now, "n1", Echo{Answer: true, Asked: r.now - 20*time.Second})
	n.watch.Meet(nil, timing, false)
	r.run(3 * time.Second)
	n.watch.Meet(peers, timing, true)
	r.run(3 * time.Second)
	r.expect(t, "")
}

func TestANewNodeJudgesNothing(t *testing.T) {
	r := newRoom(2 * time.Second)
	r.nodes[0].stall(time.Second)
	r.run(2 * time.Second)
	r.expect(t, "")
}

func TestIdleNodesSendNothing(t *testing.T) {
	r := newRoom(8 * time.Second)
	for _, n := range r.nodes {
		n.idle = true
	}
	r.run(3 * time.Second)
	sent := r.sent
	if r.run(time.Minute); r.sent != sent {
		t.Errorf("they sent %d echoes", r.sent-sent)
	}
}

func TestAnEchoThatIsCutShortIsRefused(t *testing.T) {
	e := Echo{Answer: true, Late: true, Asked: time.Hour, Pace: Pace{1, 2, 3, 4, 5, -6, 7, 8, 9}}
	b := e.Encode()
	for size := range b {
		if _, ok := Decode(b[:size]); ok {
			t.Errorf("%d of its %d bytes have passed", size, len(b))
		}
	}
	if got, ok := Decode(append(b, 7)); !ok || got != e {
		t.Errorf("it came back as %+v", got)
	}
}
