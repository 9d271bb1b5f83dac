package redis

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/view"
)

// endpoint is one client port of a node. Redis clients take every address to be either
// a master or a replica, so each node shows as two: one of each.
type endpoint struct {
	id   string
	host string
	port int
	zone string
}

func endpointOf(node view.NodeInfo, port view.Port) endpoint {
	host, number := backend.Address(node, port)
	return endpoint{id: endpointID(node.Name, port), host: host, port: number, zone: node.Zone}
}

// endpointID looks like a Redis node's ID, and stays the same for as long as the node's name does.
func endpointID(node string, port view.Port) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s/%d", node, port))
	return fmt.Sprintf("%x", sum[:20])
}

// String puts no brackets around an IPv6 host, as Redis does not.
func (e endpoint) String() string { return e.host + ":" + strconv.Itoa(e.port) }

// topology is a Map in Redis Cluster's terms, with any newer views that the node has
// heard of from others (V3). It is built once, when a client first asks.
type topology struct {
	of       *view.Map
	views    []*view.View                // by chain
	slots    map[command.Protocol][]byte // the reply to CLUSTER SLOTS
	ranges   map[string][]string         // the slots that each node heads
	follows  map[string]string           // the head whose replica each node claims to be
	assigned int                         // slots
}

func (n *Node) newTopology(m *view.Map) *topology {
	t := &topology{of: m, ranges: map[string][]string{}}
	t.slots = map[command.Protocol][]byte{command.RESP2: nil, command.RESP3: nil}
	chains := 0
	shared := map[string]map[string]int{}
	for id := range m.Chains {
		v := n.View(view.ChainID(id))
		t.views = append(t.views, v)
		nodes := v.Nodes()
		if slices.ContainsFunc(nodes, func(node string) bool { return m.Nodes[node].Addr == "" }) {
			nodes = m.Chains[id].View.Nodes() // The newer view names a node whose address has yet to come.
		}
		if len(nodes) == 0 {
			continue
		}
		first, last := view.ChainID(id).Slots(len(m.Chains))
		head := nodes[0]
		chains++
		t.assigned += int(last-first) + 1
		t.ranges[head] = append(t.ranges[head], fmt.Sprintf("%d-%d", first, last))

		for protocol, out := range t.slots {
			out = command.AppendArray(out, 2+len(nodes))
			out = command.AppendInt(command.AppendInt(out, int64(first)), int64(last))
			out = appendEndpoint(out, protocol, endpointOf(m.Nodes[head], view.HeadPort))
			for _, node := range nodes[1:] {
				out = appendEndpoint(out, protocol, endpointOf(m.Nodes[node], view.ReplicaPort))
			}
			t.slots[protocol] = out
		}
		for _, node := range nodes[1:] {
			if shared[node] == nil {
				shared[node] = map[string]int{}
			}
			shared[node][head]++
		}
	}
	for protocol, entries := range t.slots {
		t.slots[protocol] = append(command.AppendArray(nil, chains), entries...)
	}
	t.follows = chooseMasters(shared)
	return t
}

// chooseMasters takes the number of chains by member and head. CLUSTER NODES gives a replica
// one master, so each gets the head whose reads it can serve most of, and ties are spread out.
func chooseMasters(shared map[string]map[string]int) map[string]string {
	follows, followers := map[string]string{}, map[string]int{}
	for _, node := range slices.Sorted(maps.Keys(shared)) {
		chains := shared[node]
		head := slices.MaxFunc(slices.Sorted(maps.Keys(chains)), func(a, b string) int {
			return cmp.Or(cmp.Compare(chains[a], chains[b]), cmp.Compare(followers[b], followers[a]))
		})
		follows[node] = head
		followers[head]++
	}
	return follows
}

// appendEndpoint gives a zone in the fourth element, which Redis 7 keeps for such facts, so that a
// client learns it without connecting.
func appendEndpoint(out []byte, protocol command.Protocol, e endpoint) []byte {
	out = command.AppendBulk(command.AppendArray(out, 3+int(count(e.zone != ""))), e.host)
	out = command.AppendBulk(command.AppendInt(out, int64(e.port)), e.id)
	if e.zone != "" {
		out = command.AppendBulk(command.AppendBulk(command.AppendMap(out, protocol, 1), "availability-zone"), e.zone)
	}
	return out
}

// currentTopology returns nil until the node has a map.
func (n *Node) currentTopology() *topology {
	if n.Chains() == 0 {
		return nil
	}
	m, t := n.Map(), n.topology.Load()
	if t == nil || t.of != m || n.hasNewerViews(t) {
		t = n.newTopology(m)
		n.topology.Store(t)
	}
	return t
}

func (n *Node) hasNewerViews(t *topology) bool {
	for id, v := range t.views {
		if n.View(view.ChainID(id)).Number != v.Number {
			return true
		}
	}
	return false
}

// fetchTopology is currentTopology for a client that will route by it.
func (s *Session) fetchTopology() (*topology, error) {
	t := s.node.currentTopology()
	if t == nil {
		return nil, errClusterDown
	}
	s.hints.followsMap, s.hints.mapSeen = true, t.of.Version
	return t, nil
}

func (s *Session) clusterSlots([][]byte) error {
	t, err := s.fetchTopology()
	if err == nil {
		s.out = append(s.out, t.slots[s.Protocol]...)
	}
	return err
}

func (s *Session) clusterNodes([][]byte) error {
	t, err := s.fetchTopology()
	if err != nil {
		return err
	}
	var text strings.Builder
	line := func(name string, port view.Port, flags, master string, ranges []string) {
		if name == s.node.Name && port == s.conn.Port {
			flags = "myself," + flags
		}
		e, bus := endpointOf(t.of.Nodes[name], port), endpointOf(t.of.Nodes[name], view.PeerPort)
		state := strings.Join(append([]string{"connected"}, ranges...), " ")
		fmt.Fprintf(&text, "%s %s@%d %s %s 0 0 %d %s\n", e.id, e, bus.port, flags, master, t.of.Version, state)
	}
	// A node that is in no chain may be dead, and tools would stumble over it.
	for _, name := range slices.Sorted(maps.Keys(t.of.Nodes)) {
		self := name == s.node.Name
		if t.ranges[name] != nil || self && s.conn.Port == view.HeadPort {
			line(name, view.HeadPort, "master", "-", t.ranges[name])
		}
		if head := t.follows[name]; head != "" {
			line(name, view.ReplicaPort, "slave", endpointID(head, view.HeadPort), nil)
		} else if self && s.conn.Port == view.ReplicaPort {
			line(name, view.ReplicaPort, "master", "-", nil)
		}
	}
	s.out = command.AppendVerbatim(s.out, s.Protocol, text.String())
	return nil
}

func (s *Session) clusterInfo([][]byte) error {
	t := s.node.currentTopology()
	if t == nil {
		t = &topology{of: &view.Map{}}
	}
	state := "fail"
	if t.assigned == view.SlotCount {
		state = "ok"
	}
	s.out = command.AppendVerbatim(s.out, s.Protocol, infoLines(
		"cluster_state", state, "cluster_slots_assigned", t.assigned, "cluster_slots_ok", t.assigned,
		"cluster_slots_pfail", 0, "cluster_slots_fail", 0,
		"cluster_known_nodes", len(t.ranges)+len(t.follows), "cluster_size", len(t.ranges),
		"cluster_current_epoch", t.of.Version, "cluster_my_epoch", t.of.Version))
	return nil
}

func (s *Session) clusterKeySlot(args [][]byte) error {
	s.out = command.AppendInt(s.out, int64(view.SlotOf(args[0])))
	return nil
}

func (s *Session) clusterMyID([][]byte) error {
	s.out = command.AppendBulk(s.out, endpointID(s.node.Name, s.conn.Port))
	return nil
}

func (s *Session) picketView(args [][]byte) error {
	id := view.SlotOf(args[0]).Chain(s.node.Chains())
	status := chain.Status{Role: chain.None}
	if replica := s.node.Replica(id); replica != nil {
		status = replica.Status()
	}
	if status.Role == chain.None {
		status.View = max(status.View, uint64(s.node.View(id).Number))
	}
	s.appendPairs("chain", int64(id), "view", int64(status.View), "role", string(status.Role),
		"lease", count(status.Lease), "committed", int64(status.Committed), "uncommitted", int64(status.Uncommitted))
	return nil
}

func count(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
