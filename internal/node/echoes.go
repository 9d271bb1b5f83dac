package node

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/echo"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// echoFile is synced only to time the disk.
const echoFile = "echo"

// echoes runs the node's echo.Watch (A1). It takes no lock of a replica or of the store, so no disk can hold it up.
type echoes struct {
	node           *node
	answered, idle wait.Signal // for a Look at once, and for a probe

	mu    sync.Mutex // guards watch, and is taken before syncs.mu
	watch *echo.Watch

	syncs struct {
		mu sync.Mutex
		echo.Disk
		probeBegan chain.Time // or 0
	}
}

func newEchoes(n *node) *echoes {
	e := &echoes{node: n, answered: wait.NewSignal(), idle: wait.NewSignal()}
	e.watch = echo.New(e)
	return e
}

// LatePeer returns a peer that has been late at some time from since on, or "".
func (n *node) LatePeer(since chain.Time) string {
	n.echoes.mu.Lock()
	defer n.echoes.mu.Unlock()
	return n.echoes.watch.LatePeer(now(), since)
}

func (e *echoes) lateness() view.Lateness {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.watch.Lateness()
}

// run lasts as long as the node.
func (e *echoes) run() {
	n := e.node
	n.background(e.probe)
	var met *view.Map
	var metAt chain.Time
	var told view.Lateness
	var queued footprint.Queued
	for timer := time.NewTimer(0); ; {
		select {
		case <-timer.C:
		case <-e.answered:
		case <-n.ctx.Done():
			return
		}
		m := n.Map()
		if m == nil || m.Settings.Format < format.Eleven {
			timer.Reset(wait.Round(time.Second))
			continue
		}
		if m != met && (met == nil || now()-metAt > time.Second/2) { // Maps come in bursts, and peers seldom change.
			met, metAt = m, now()
			e.meet(m)
		}
		e.mu.Lock()
		if n.cluster.Load().mesh.Flooded(now()) {
			e.watch.NoteFlood(now())
		}
		next := e.watch.Look(now())
		late, isNews := e.watch.News()
		wantsQueued := e.watch.WantsQueued(now())
		e.mu.Unlock()
		if late != told {
			n.session.SetLate(late)
			told = late
		}
		if isNews {
			n.Logger.Warn("this node is late beside its peers, and asks to step aside", "why", late.String())
		}
		n.flush()
		if wantsQueued {
			e.noteCores(queued.Total(), footprint.Stolen())
		}
		timer.Reset(next - now())
	}
}

func (e *echoes) noteCores(queued, stolen time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.watch.NoteQueued(now(), queued)
	e.watch.NoteStolen(now(), stolen)
}

// meet finds the peers: the members of every chain that names this node.
func (e *echoes) meet(m *view.Map) {
	self, names, learning := e.node.Info.Name, map[string]bool{}, false
	for r := range e.node.replicas() {
		if int(r.id) >= len(m.Chains) || !m.Chains[r.id].Names(self) {
			continue
		}
		v := &m.Chain(r.id).View
		learning = learning || !v.Names(self)
		for _, member := range v.Members {
			names[member.Node] = true
		}
	}
	delete(names, self)
	var peers []echo.Peer
	for _, name := range slices.Sorted(maps.Keys(names)) {
		peers = append(peers, echo.Peer{Name: name, Distance: m.RoundTrip(self, name)})
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.watch.Meet(peers, m.Timing(), learning)
}

func (e *echoes) receive(at chain.Time, from string, m *chain.Message) {
	if len(m.Entries) != 1 || len(m.Entries[0].Effects) == 0 {
		return
	}
	heard, ok := echo.Decode(m.Entries[0].Effects.First().Value)
	e.mu.Lock()
	defer e.mu.Unlock()
	if ok && e.watch.Receive(at, from, heard) {
		e.answered.Wake()
	}
}

// noteSync follows each group commit.
func (e *echoes) noteSync(entries int) {
	if entries == 0 {
		return
	}
	took := e.node.store.SyncLag()
	e.syncs.mu.Lock()
	defer e.syncs.mu.Unlock()
	e.syncs.Took, e.syncs.Ended = took, now()
	e.syncs.Entries += uint64(entries)
}

// probe syncs a byte whenever the Watch asks. An error is an answer too, and the store meets its own.
func (e *echoes) probe() {
	var file vfs.File
	for {
		select {
		case <-e.idle:
		case <-e.node.ctx.Done():
			if file != nil {
				file.Close()
			}
			return
		}
		if file == nil {
			opened, err := cmp.Or(e.node.FS, vfs.Default).OpenReadWrite(filepath.Join(e.node.Dir, echoFile), vfs.WriteCategoryUnspecified)
			if err != nil {
				continue
			}
			file = opened
		}
		e.syncs.mu.Lock()
		e.syncs.probeBegan = now()
		e.syncs.mu.Unlock()
		_, _ = file.WriteAt([]byte{'\n'}, 0)
		_ = file.SyncData()
		e.syncs.mu.Lock()
		e.syncs.Took, e.syncs.Ended, e.syncs.probeBegan = now()-e.syncs.probeBegan, now(), 0
		e.syncs.mu.Unlock()
	}
}

// These methods make echoes an echo.Host.

func (e *echoes) Send(peer string, sent echo.Echo) {
	entry := kv.Entry{Position: view.Position{Seq: 1}}
	entry.Effects.Add(kv.Op{Kind: kv.Put, Key: []byte{kv.SpaceData}, Value: sent.Encode()})
	e.node.cluster.Load().mesh.Send(peer, &chain.Message{Kind: chain.Echo, Entries: []kv.Entry{entry}})
}

func (e *echoes) Disk() echo.Disk {
	e.syncs.mu.Lock()
	defer e.syncs.mu.Unlock()
	disk := e.syncs.Disk
	disk.Waiting, disk.Backlog = e.node.store.SyncAge(), e.node.store.Unsynced()
	if began := e.syncs.probeBegan; began != 0 {
		disk.Waiting = max(disk.Waiting, now()-began)
	}
	return disk
}

func (e *echoes) Probe() { e.idle.Wake() }

func (e *echoes) CPU() time.Duration {
	return time.Duration(control.CPUSeconds() * float64(time.Second))
}
