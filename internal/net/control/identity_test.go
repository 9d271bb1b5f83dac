package control

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
)

func nodeOf(cluster, addr string) view.NodeReport {
	report := nodeAt(addr)
	report.Cluster = cluster
	return report
}

func TestANodeIsNotLedByAManagerWithNoCluster(t *testing.T) {
	agree := func(context.Context) error { return nil }
	ours, ourAddr := newTestHub(t, agree)
	stranger, strangeAddr := newTestHub(t, agree)
	ours.Publish(newMap("ours"))
	stranger.Lead(9)
	session, _ := run(t, nodeOf("ours", "a:1"), ourAddr, strangeAddr)
	eventually(t, "it could be told to rebuild", heardFrom(stranger, "a:1", 9))
	if err := session.ConfirmMajority(t.Context()); !errors.Is(err, ErrNoMajority) {
		t.Fatalf("a stranger's majority gave %v", err)
	}
	ours.Lead(2)
	eventually(t, "the lower term has the node", heardFrom(ours, "a:1", 2))
}

func TestAStartingManagerStopsNoNamesake(t *testing.T) {
	hub, addr := newTestHub(t, nil)
	theirs, theirAddr := newTestHub(t, nil)
	theirs.Publish(newMap("theirs"))
	_, strangerEnded := run(t, nodeOf("theirs", "b:1"), theirAddr, addr)
	eventually(t, "the stranger has the name", heardFrom(hub, "b:1", 0))
	if err := hub.admit(t.Context(), &subscriber{hello: hello{Node: nodeAt("a:1").Node, Cluster: "ours"}}); CodeOf(err) != Unavailable {
		t.Fatalf("the true node got %v", err)
	}
	_, ended := run(t, nodeOf("ours", "a:1"), addr)
	hub.Publish(newMap("ours"))
	eventually(t, "the true node has the name", heardFrom(hub, "a:1", 0))
	if len(ended)+len(strangerEnded) > 0 {
		t.Error("a node has stopped")
	}
}

func TestOneInheritedAddressStopsNoStartingNode(t *testing.T) {
	ours, ourAddr := newTestHub(t, nil)
	theirs, theirAddr := newTestHub(t, nil)
	theirs.Publish(newMap("theirs"))
	session, ended := run(t, nodeOf("ours", "a:1"), ourAddr, theirAddr, "127.0.0.1:1")
	eventually(t, "the stranger has refused", func() bool {
		session.mu.Lock()
		defer session.mu.Unlock()
		return len(session.links) == 3 && session.links[1].foreign
	})
	ours.Lead(1)
	if eventually(t, "its own leader hears it", func() bool { return len(ended) > 0 || heardFrom(ours, "a:1", 1)() }); len(ended) > 0 {
		t.Error(<-ended)
	}
}

func TestANewNodeDoesNotJoinByALeftoverAddress(t *testing.T) {
	s := NewSession(SessionOptions{Managers: []string{"a1:1", "a2:1", "old:1"}})
	heir := &link{session: s, addr: "old:1"}
	s.links = []*link{heir, {session: s, addr: "a1:1"}}
	spelledOtherwise := intro{Cluster: "theirs", Peers: []string{"b1:1", "b2:1", "b3:1"}}
	if s.began = time.Now(); heir.meet(spelledOtherwise) == nil {
		t.Error("it would join the first that answers")
	}
	if s.began, s.links[1].runs = (time.Time{}), "ours"; heir.meet(spelledOtherwise) == nil {
		t.Error("it would join one that another contradicts")
	}
	s.links = nil
	if (&link{session: s, addr: "old:1"}).meet(intro{Cluster: "theirs", Peers: []string{"b1:1", "b2:1", "old:1"}}) == nil {
		t.Error("it would join the heir of one address")
	}
	for _, peers := range [][]string{{"a1:1", "a2:1", "new:1"}, {"spelled:1", "spelled:2", "spelled:3"}} {
		if err := (&link{session: s, addr: "a1:1"}).meet(intro{Cluster: "ours", Peers: peers}); err != nil {
			t.Error(err)
		}
	}
}

func TestAWitnessTakesNotesOnlyFromItsOwnManagers(t *testing.T) {
	hub, addr := newTestHub(t, nil)
	hub.Belong("ours")
	const silent = "127.0.0.1:1"
	session, _ := run(t, nodeOf("ours", "a:1"), addr, silent)
	eventually(t, "the node has met its manager", heardFrom(hub, "a:1", 0))
	note := notes.Note{Term: 2}
	for name, test := range map[string]struct {
		request NoteRequest
		taken   bool
	}{
		"the process that it has reached": {NoteRequest{Group: "ours", Note: note, Sender: Sender{hub.Process(), "spelled:1"}}, true},
		"a new one at a silent address":   {NoteRequest{Group: "ours-rebuilt", Note: note, Sender: Sender{1, silent}}, true},
		"a copy with that one's address":  {NoteRequest{Group: "ours", Note: note, Sender: Sender{1, addr}}, false},
		"an earlier release":              {NoteRequest{Group: "ours", Note: note, Sender: Sender{0, "spelled:1"}}, true},
		"a copy":                          {NoteRequest{Group: "ours", Note: note, Sender: Sender{1, "copy:1"}}, false},
		"another cluster's, which reads":  {NoteRequest{Group: "theirs", Sender: Sender{1, addr}}, false},
	} {
		if session.TakesNote(test.request) != test.taken {
			t.Errorf("%s: taken is not %t", name, test.taken)
		}
	}
}

// fakeManager leads a cluster, and counts the commands that it obeys.
type fakeManager struct {
	addr    string
	cluster atomic.Value
	obeyed  atomic.Int32
}

func newFakeManager(t *testing.T, cluster string) *fakeManager {
	m, mux := new(fakeManager), http.NewServeMux()
	m.cluster.Store(cluster)
	ours := func() string { return m.cluster.Load().(string) }
	mux.Handle(StatusPath, Handle(func(context.Context, StatusRequest) (Status, error) {
		return Status{Leader: "m1", Settings: view.Settings{Cluster: ours()}, Managers: []ManagerStatus{{Addr: m.addr}}}, nil
	}))
	mux.Handle(DrainPath, Handle(func(context.Context, DrainRequest) (int32, error) { m.obeyed.Add(1); return 0, ErrNotLeader }))
	server := httptest.NewUnstartedServer(ForCluster(ours, mux))
	m.addr = server.Listener.Addr().String()
	server.Start()
	t.Cleanup(server.Close)
	return m
}

func TestCommandsReachOneClusterOnly(t *testing.T) {
	ours, heir := newFakeManager(t, "ours"), newFakeManager(t, "theirs")
	drain := func(c *Client) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return c.Drain(ctx, "n1")
	}
	for _, addrs := range [][]string{{ours.addr, heir.addr}, {"127.0.0.1:1", "127.0.0.1:2", heir.addr}} {
		c := NewClient(addrs, transport.TCP{})
		if _, err := c.Status(t.Context()); CodeOf(err) != WrongCluster || CodeOf(drain(c)) != WrongCluster {
			t.Errorf("%v: status gave %v, or the command was not refused", addrs, err)
		}
	}

	// A client that has found its cluster goes on with it, as an archive must.
	heir.cluster.Store("")
	c := NewClient([]string{ours.addr, heir.addr}, transport.TCP{})
	for _, cluster := range []string{"", "theirs"} {
		heir.cluster.Store(cluster)
		if status, err := c.Status(t.Context()); err != nil || status.Settings.Cluster != "ours" {
			t.Errorf("beside a manager of %q, got %+v, %v", cluster, status, err)
		}
		drain(c)
	}
	c.askLeader(t.Context(), audience{[]string{heir.addr}, "ours"}, DrainPath, DrainRequest{})
	if heir.obeyed.Load() > 0 {
		t.Error("the other cluster was given a command")
	}
}

func TestAddressesMayBeSpelledOtherwise(t *testing.T) {
	s := NewSession(SessionOptions{Managers: []string{"a:1", "b:1", "c:1"}})
	s.links = []*link{{session: s, addr: "a:1"}, {session: s, addr: "b:1"}}
	s.links[0].meet(intro{Cluster: "ours", Peers: []string{"a:1", "10.0.0.2:1", "10.0.0.3:1"}})
	if err := s.links[1].meet(intro{Cluster: "ours", Peers: []string{"10.0.0.1:1", "b:1", "10.0.0.3:1"}}); err != nil {
		t.Errorf("a new node does not join, though most of its managers agree: %v", err)
	}

	var addr string
	survivor := httptest.NewUnstartedServer(Handle(func(context.Context, StatusRequest) (Status, error) {
		return Status{Settings: view.Settings{Cluster: "ours"}, Managers: []ManagerStatus{{Addr: addr}, {Addr: "127.0.0.1:1"}, {Addr: "127.0.0.1:2"}}}, nil
	}))
	addr = survivor.Listener.Addr().String()
	survivor.Start()
	defer survivor.Close()
	if _, err := NewClient([]string{addr, "localhost:1", "localhost:2"}, transport.TCP{}).Status(t.Context()); err != nil {
		t.Error(err)
	}
}

// The copy has the cluster's ID, and an address that the node still dials.
func TestACopyOfAManagerNeitherStopsNorLeadsANode(t *testing.T) {
	ours, ourAddr := newTestHub(t, nil)
	copied, freed := newTestHub(t, nil)
	ours.intro.Peers, copied.intro.Peers = []string{ourAddr, "127.0.0.1:1", freed}, []string{"copy:1", "copy:2", freed}
	ours.Publish(newMap("c"))
	copied.Publish(newMap("c"))
	ours.Lead(1)
	run(t, nodeOf("c", "copy:7"), freed)
	eventually(t, "the namesake reports", heardFrom(copied, "copy:7", 0))
	session, ended := run(t, nodeOf("c", "a:1"), ourAddr, "127.0.0.1:1", freed)
	eventually(t, "the copy has refused the node", func() bool {
		session.mu.Lock()
		defer session.mu.Unlock()
		return len(ended) > 0 || len(session.links) == 3 && session.links[2].foreign && session.leader != nil
	})
	if len(ended) > 0 {
		t.Fatal(<-ended)
	}
	if session.receive(session.links[2], fromManager{Term: 9, Intro: &copied.intro}) == nil {
		t.Error("the node took the copy for its leader")
	}
}

func TestALoneStrangerIsNotTakenHoweverItIsSpelled(t *testing.T) {
	peers := []string{"192.0.2.1:1", "192.0.2.2:1", "192.0.2.3:1"}
	manager := func(leader string, takes time.Duration) string {
		server := httptest.NewServer(Handle(func(context.Context, StatusRequest) (Status, error) {
			time.Sleep(takes)
			return Status{Leader: leader, Settings: view.Settings{Cluster: "c"},
				Managers: []ManagerStatus{{Addr: peers[0]}, {Addr: peers[1]}, {Addr: peers[2]}}}, nil
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	const dead, gone = "127.0.0.1:1", "127.0.0.1:2"
	for name, test := range map[string]struct {
		addrs   []string
		refused bool
	}{
		"it has a majority, and ours are silent":   {[]string{dead, gone, manager("m1", 0)}, true},
		"it may be our last one, behind a proxy":   {[]string{dead, gone, manager("", 0)}, true},
		"that one is given alone":                  {[]string{manager("", 0)}, false},
		"a slow second one makes most of the list": {[]string{dead, manager("m1", stragglerWait+200*time.Millisecond), manager("m1", 0)}, false},
		"it is the only one given":                 {[]string{manager("m1", 0)}, false},
	} {
		if _, err := NewClient(test.addrs, transport.TCP{}).Status(t.Context()); (err != nil) != test.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}

	// A new node would join for good.
	s := NewSession(SessionOptions{Managers: []string{"localhost:1", "localhost:2", "localhost:3"}})
	for _, peers := range [][]string{peers, {dead, gone, "127.0.0.1:3"}} {
		l, intro := &link{session: s, addr: "localhost:3"}, intro{Cluster: "c", Peers: peers}
		l.compare(t.Context(), &intro)
		if err := l.meet(intro); (err == nil) != (peers[0] == dead) {
			t.Errorf("beside %v, the node got %v", peers, err)
		}
	}
}

// Two of our managers are down, and another cluster's, which has no majority just now, has the third address.
func TestALoneManagerWithNoMajorityBindsNoCommand(t *testing.T) {
	for name, test := range map[string]struct {
		self  func(addr string) string // how its peers spell it; nil if it does not say yet
		shown bool
	}{
		"it resolves alike":   {self: func(addr string) string { return addr }},
		"it does not":         {self: func(string) string { return "192.0.2.3:1" }, shown: true},
		"it is still waiting": {},
	} {
		var addr string
		var asked, obeyed atomic.Int32
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		mux := http.NewServeMux()
		mux.Handle(StatusPath, Handle(func(context.Context, StatusRequest) (Status, error) {
			if asked.Add(1) > 5 {
				cancel() // The command has asked a few times.
			}
			if test.self == nil {
				return Status{}, Errorf(Waiting, "it waits for its witnesses")
			}
			return Status{Settings: view.Settings{Cluster: "theirs"},
				Managers: []ManagerStatus{{Addr: "192.0.2.1:1"}, {Addr: "192.0.2.2:1"}, {Addr: test.self(addr)}}}, nil
		}))
		mux.Handle(LostPath, Handle(func(context.Context, LostRequest) (int32, error) { return obeyed.Add(1), nil }))
		stranger := httptest.NewUnstartedServer(ForCluster(func() string { return "theirs" }, mux))
		addr = stranger.Listener.Addr().String()
		stranger.Start()
		defer stranger.Close()

		c := NewClient([]string{"localhost:1", "localhost:2", strings.Replace(addr, "127.0.0.1", "localhost", 1)}, transport.TCP{})
		if _, err := c.Status(t.Context()); err == nil {
			t.Errorf("%s: a backup would take its status", name)
		}
		if status, err := c.Glance(t.Context()); (err == nil) != test.shown {
			t.Errorf("%s: a glance gave %v", name, err)
		} else if test.shown && (len(status.Problems) == 0 || !strings.Contains(status.Problems[0].What, "another cluster")) {
			t.Errorf("%s: its status has the problems %v", name, status.Problems)
		}
		if err := c.Lost(ctx, "n1"); err == nil || obeyed.Load() > 0 || c.meant() != "" {
			t.Errorf("%s: a command gave %v, and the client means %q", name, err, c.meant())
		}
	}
}
