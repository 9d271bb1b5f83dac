package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
)

// Managers that skip different versions take turns to update one node.
func TestUpdatesRebuildTheMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var feeds [3]feed
		var packers [3]packer
		var held *view.Map
		truth := newMap("c")
		truths := map[uint64]*view.Map{}
		for range 40 {
			next := *truth
			next.Version++
			next.Chains = slices.Clone(truth.Chains)
			id := view.ChainID(rapid.IntRange(0, 3).Draw(t, "chain"))
			a, name := *next.Chain(id), rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name")
			switch rapid.IntRange(0, 6).Draw(t, "change") {
			case 0:
				a.View = view.View{Chain: id, Number: a.View.Number + 1, Members: []view.Member{{Node: fmt.Sprint(next.Version)}},
					Arbiters: view.Arbiters{Witnesses: []string{name}}}
			case 1:
				a.Whole = !a.Whole
			case 2:
				next.Nodes = map[string]view.NodeInfo{"n1": {Addr: name}}
			case 3:
				a.Learners = []view.Learner{{Node: name}}
			case 4:
				a.Epoch, a.Recovering = a.Epoch+1, !a.Recovering
			case 5:
				next.Cells = view.Cells{{Nodes: []string{name}}}
			case 6:
				a, next.Cells = view.Assignment{View: a.View}, nil
			}
			next.Chains[id] = view.EntryOf(a)
			truth, truths[next.Version] = &next, &next
			for i := range feeds {
				if rapid.Bool().Draw(t, "hears") {
					feeds[i].advance(packers[i].pack(truth))
				}
			}
			var have uint64
			if held != nil {
				have = held.Version - min(held.Version, rapid.Uint64Range(0, 2).Draw(t, "lag"))
			}
			if f := &feeds[rapid.IntRange(0, 2).Draw(t, "sender")]; f.latest != nil && (held == nil || f.latest.Version > held.Version) {
				var err error
				if held, err = f.since(have).apply(held); err != nil {
					t.Fatal(err)
				}
				if got, want := unpacked(held), unpacked(truths[f.latest.Version]); !reflect.DeepEqual(got, want) {
					t.Fatalf("got %+v, want %+v", got, want)
				}
			}
		}
	})
}

func unpacked(m *view.Map) []any {
	rest := *m
	rest.Chains = nil
	all := []any{rest}
	for _, entry := range m.Chains {
		all = append(all, *entry.Assignment(), *entry.Outline())
	}
	return all
}

func newMap(cluster string) *view.Map {
	m := &view.Map{Version: 1, Settings: view.Settings{Cluster: cluster, Chains: 4, Lease: time.Second}, Nodes: map[string]view.NodeInfo{"n1": {}}}
	for id := range view.ChainID(4) {
		m.Chains = append(m.Chains, view.EntryOf(view.Assignment{View: view.View{Chain: id}}))
	}
	return m
}

func newTestHub(t *testing.T, confirm func(context.Context) error) (*Hub, string) {
	hub := NewHub(HubOptions{OnReport: func() {}, Confirm: confirm})
	server := httptest.NewServer(hub)
	t.Cleanup(server.Close)
	return hub, server.Listener.Addr().String()
}

// run starts a session, and returns it with the outcome of its Run.
func run(t *testing.T, report view.NodeReport, managers ...string) (*Session, chan error) {
	session := NewSession(SessionOptions{Managers: managers, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler),
		Report: func() view.NodeReport { return report }, OnMap: func(*view.Map) error { return nil }})
	ended := make(chan error, 1)
	go func() { ended <- session.Run(t.Context()) }()
	return session, ended
}

func nodeAt(addr string) view.NodeReport {
	return view.NodeReport{Node: view.NodeInfo{Name: "n1", Addr: addr}}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("never: %s", what)
		}
	}
}

func heardFrom(hub *Hub, addr string, term uint64) func() bool {
	return func() bool {
		return slices.ContainsFunc(hub.Heard(), func(h Heard) bool { return h.Report.Node.Addr == addr && h.Term == term })
	}
}

// M4: managers on old disks have passed the version that the node knew before it restarted.
func TestAnEmptyNodeIsToldThatItTakesAKnownNameOrAddress(t *testing.T) {
	for known, want := range map[view.NodeInfo]bool{{Name: "n1", Addr: "b:1"}: true, {Name: "n2", Addr: "a:1"}: true, {Name: "n2", Addr: "b:1"}: false} {
		for _, beforeTheMap := range []bool{false, true} {
			hub, addr := newTestHub(t, nil)
			m := newMap("ours")
			m.Nodes = map[string]view.NodeInfo{known.Name: known}
			if beforeTheMap {
				hub.Recall(m.Nodes)
			} else {
				hub.Publish(m)
			}
			hub.Lead(1)
			session, _ := run(t, nodeAt("a:1"), addr)
			eventually(t, "it reports", heardFrom(hub, "a:1", 1))
			hub.Publish(m)
			eventually(t, "it has a map", func() bool {
				session.mu.Lock()
				defer session.mu.Unlock()
				return session.latest != nil
			})
			if session.LostFolder() != want {
				t.Errorf("beside %+v, with beforeTheMap %v, it is not %v", known, beforeTheMap, want)
			}
		}
	}
}

func TestARestartedNodeIgnoresAForkedMap(t *testing.T) {
	dir, delivered := t.TempDir(), make(chan uint64, 10)
	connect := func(version uint64, timelines ...view.Timeline) (hub *Hub, stop func()) {
		hub, addr := newTestHub(t, nil)
		m := newMap("c")
		m.Version, m.Timelines = version, timelines
		hub.Publish(m)
		hub.Lead(1)
		session := NewSession(SessionOptions{Managers: []string{addr}, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler), Dir: dir,
			Report: func() view.NodeReport { return nodeAt("a:1") }, OnMap: func(m *view.Map) error { delivered <- m.Version; return nil }})
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- session.Run(ctx) }()
		eventually(t, "the leader hears the node", heardFrom(hub, "a:1", 1))
		return hub, func() { cancel(); <-ended }
	}
	_, stop := connect(5, view.Timeline{From: 1, ID: 1})
	<-delivered
	eventually(t, "the history is on disk", func() bool { kept, _ := load[view.History](dir, historyFile); return kept != nil })
	stop()

	hub, stop := connect(6, view.Timeline{From: 1, ID: 1}, view.Timeline{From: 4, ID: 2})
	defer stop()
	time.Sleep(100 * time.Millisecond)
	if h := hub.Heard()[0].History; h == nil || h.Version != 5 {
		t.Errorf("the leader was told of history %+v, want version 5", h)
	}
	rebuilt := newMap("c")
	rebuilt.Version, rebuilt.Timelines = 2_000_000, []view.Timeline{{From: 2_000_000, ID: 3}}
	hub.Publish(rebuilt)
	if version := <-delivered; version != rebuilt.Version {
		t.Errorf("the node acted on map %d", version)
	}
}

func TestSessionTurnsToTheHighestTerm(t *testing.T) {
	var asked atomic.Bool
	old, oldAddr := newTestHub(t, func(ctx context.Context) error {
		asked.Store(true)
		<-ctx.Done()
		return ctx.Err()
	})
	next, nextAddr := newTestHub(t, func(context.Context) error { return nil })
	session, _ := run(t, nodeAt("a:1"), oldAddr, nextAddr)
	eventually(t, "with no leader, all hear the node", heardFrom(next, "a:1", 0))
	if err := session.ConfirmMajority(t.Context()); !errors.Is(err, ErrNoMajority) {
		t.Fatalf("with no leader, got %v", err)
	}

	old.Lead(2)
	eventually(t, "the leader hears the node", heardFrom(old, "a:1", 2))
	answer := make(chan error)
	go func() { answer <- session.ConfirmMajority(t.Context()) }()
	eventually(t, "the old leader sits on the question", asked.Load)
	next.Lead(3)
	if err := <-answer; err != nil {
		t.Fatalf("the question did not follow the lead: %v", err)
	}
	eventually(t, "the new leader hears the node", heardFrom(next, "a:1", 3))
}

func TestQuestionNeverSharesAConfirmationThatHasBegun(t *testing.T) {
	begun, verdicts := make(chan bool), make(chan error)
	hub, addr := newTestHub(t, func(context.Context) error { begun <- true; return <-verdicts })
	hub.Lead(2)
	session, _ := run(t, nodeAt("a:1"), addr)
	eventually(t, "the node has a leader", session.HasLeader)
	first, second := make(chan error), make(chan error)
	go func() { first <- session.ConfirmMajority(t.Context()) }()
	<-begun
	go func() { second <- session.ConfirmMajority(t.Context()) }()
	eventually(t, "the second question arrives", func() bool {
		hub.mu.Lock()
		defer hub.mu.Unlock()
		return hub.subscribers["n1"].question == 2
	})
	verdicts <- nil
	<-begun
	verdicts <- ErrNotLeader
	if first, second := <-first, <-second; first != nil || second == nil {
		t.Fatalf("got %v and %v, want a yes and a no", first, second)
	}
}

func TestRefusals(t *testing.T) {
	hub, addr := newTestHub(t, nil)
	hub.Publish(newMap("ours"))
	stranger := nodeAt("a:1")
	stranger.Cluster = "theirs"
	if _, ended := run(t, stranger, addr); CodeOf(<-ended) != WrongCluster {
		t.Error("a node of another cluster was not refused")
	}

	_, incumbent := run(t, nodeAt("a:1"), addr)
	eventually(t, "the first n1 reports", heardFrom(hub, "a:1", 0))
	if _, ended := run(t, nodeAt("b:1"), addr); CodeOf(<-ended) != NameTaken || len(incumbent) > 0 {
		t.Error("of two nodes with one name, the second must give way")
	}

	future := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set(formatsHeader, "0")
		hub.ServeHTTP(w, r)
	}))
	defer future.Close()
	if _, ended := run(t, nodeAt("a:1"), future.Listener.Addr().String()); !strings.Contains(fmt.Sprint(<-ended), "start them all on the newer release") {
		t.Error("another protocol version was not refused")
	}
	hub.Publish(&view.Map{Version: 99, Settings: view.Settings{RequiredFormat: format.Known.Newest + 1}})
	if err := hub.admit(t.Context(), &subscriber{hello: hello{Knows: format.Known}}); CodeOf(err) != WrongVersion {
		t.Errorf("a node that is too old for the cluster got %v", err)
	}
}

func TestWitnessKeepsEachMaximum(t *testing.T) {
	dir := t.TempDir()
	hold := func(group string, note notes.Note) notes.Note {
		witness, err := OpenWitness(dir)
		if err == nil {
			note, err = witness.Hold(NoteRequest{Manager: "m1", Group: group, Note: note})
		}
		if err != nil {
			t.Fatal(err)
		}
		return note
	}
	hold("g", notes.Note{Term: 9, Log: notes.LogPosition{Term: 3, Index: 50}})
	hold("g", notes.Note{Term: 4, Log: notes.LogPosition{Term: 4, Index: 20}})
	if got := hold("g", notes.Note{}); got.Term != 9 || got.Log != (notes.LogPosition{Term: 4, Index: 20}) {
		t.Errorf("got %+v", got)
	}
	if got := hold("rebuilt", notes.Note{}); got.Term != 0 {
		t.Errorf("a new group of managers inherited %+v", got)
	}
}

func TestNoFlippedBitChangesWhatAProcessRemembers(t *testing.T) {
	dir, note := t.TempDir(), notes.Note{Term: 23}
	s := NewSession(SessionOptions{Dir: dir})
	s.follow(view.History{Cluster: "c", Version: 57})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go s.keepHistory(ctx)
	eventually(t, "the history is on disk", func() bool { kept, _ := load[view.History](dir, historyFile); return kept != nil })
	witness, _ := OpenWitness(dir)
	if _, err := witness.Hold(NoteRequest{Manager: "m1", Note: note}); errors.Join(err, s.saveMapSummary(newMap("c"), nil)) != nil {
		t.Fatal("cannot write the files")
	}
	for file, read := range map[string]func() any{
		historyFile:    func() any { kept, _ := load[view.History](dir, historyFile); return kept },
		mapSummaryFile: func() any { kept, _ := load[view.MapSummary](dir, mapSummaryFile); return kept },
		"notes.json":   func() any { w, _ := OpenWitness(dir); return w },
	} {
		path, want := filepath.Join(dir, file), read()
		data, _ := os.ReadFile(path)
		if !json.Valid(data) {
			t.Errorf("an earlier release could not read %s", file)
		}
		for bit := range 8 * len(data) {
			data[bit/8] ^= 1 << (bit % 8)
			os.WriteFile(path, data, 0o600)
			if got := read(); !reflect.ValueOf(got).IsNil() && !reflect.DeepEqual(got, want) {
				t.Fatalf("%s was read as %+v", file, got)
			}
			data[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestAHaltEndsOnlyUnderALeaderThatKnowsTheNodesMap(t *testing.T) {
	var serving atomic.Pointer[Hub]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serving.Load().ServeHTTP(w, r) }))
	t.Cleanup(server.Close)
	var halted atomic.Bool
	restartOn := func(version uint64, alarm bool) {
		hub, m := NewHub(HubOptions{OnReport: func() {}}), newMap("c")
		m.Version, m.Alarm = version, alarm
		hub.Publish(m)
		hub.Lead(1)
		if old := serving.Swap(hub); old != nil {
			old.mu.Lock()
			old.subscribers["n1"].stream.Close()
			old.mu.Unlock()
		} else {
			go NewSession(SessionOptions{Managers: []string{server.Listener.Addr().String()}, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler),
				Report: func() view.NodeReport { return nodeAt("a:1") }, OnMap: func(m *view.Map) error { halted.Store(m.Chain(0).Halted); return nil }}).Run(t.Context())
		}
		eventually(t, "the leader hears the node", heardFrom(hub, "a:1", 1))
		time.Sleep(100 * time.Millisecond)
	}
	restartOn(9, false)
	restartOn(3, true)
	eventually(t, "the node halts", halted.Load)
	if restartOn(4, false); !halted.Load() {
		t.Fatal("managers that have forgotten too ended the halt")
	}
	restartOn(9, false)
	eventually(t, "the halt ends", func() bool { return !halted.Load() })
}

func TestStatusSaysWhatAManagerWaitsFor(t *testing.T) {
	var addrs []string
	for _, err := range []error{nil, Errorf(Waiting, "Manager m1 waits for witnesses. Run `picket node lost n1`.")} {
		server := httptest.NewServer(Handle(func(context.Context, StatusRequest) (Status, error) { return Status{}, err }))
		defer server.Close()
		addrs = append(addrs, server.Listener.Addr().String())
	}
	status, err := NewClient(addrs, transport.TCP{}).Status(t.Context())
	if err != nil || !slices.Contains(status.Problems, Problem{"Manager m1 waits for witnesses.", "Run `picket node lost n1`."}) {
		t.Errorf("got %+v, %v", status, err)
	}
}
