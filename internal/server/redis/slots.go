package redis

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/near"
)

// mergedAbove is how many chains are each listed by itself. With more, a row stands for all the neighbours that have its nodes.
const mergedAbove = 1024

// row is one element of CLUSTER SLOTS.
type row struct {
	view.Range
	nodes []string // the master first
}

// sameNodes reports whether two lists have the same master and the same replicas. Clients pay no heed to the order of those.
func sameNodes(a, b []string) bool {
	return len(a) == len(b) && len(a) > 0 && a[0] == b[0] && !slices.ContainsFunc(a, func(node string) bool { return !slices.Contains(b, node) })
}

// rowEncoder encodes each endpoint only once.
type rowEncoder struct {
	nodes     map[string]view.NodeInfo
	protocol  command.Protocol
	endpoints [view.ReplicaPort + 1]map[string][]byte
}

func (t *topology) rowEncoder(protocol command.Protocol) *rowEncoder {
	return &rowEncoder{t.of.Nodes, protocol, [...]map[string][]byte{{}, {}}}
}

func (e *rowEncoder) appendRow(out []byte, r row) []byte {
	out = command.AppendArray(out, 2+len(r.nodes))
	out = command.AppendInt(command.AppendInt(out, int64(r.First)), int64(r.Last))
	port := view.HeadPort
	for _, node := range r.nodes {
		if e.endpoints[port][node] == nil {
			e.endpoints[port][node] = encode(nil, e.protocol, endpoint(e.nodes[node], port))
		}
		out, port = append(out, e.endpoints[port][node]...), view.ReplicaPort
	}
	return out
}

func (e *rowEncoder) array(rows []row) encoded {
	out := command.AppendArray(nil, len(rows))
	for _, r := range rows {
		out = e.appendRow(out, r)
	}
	return out
}

// digestPages returns the digests for PICKET SLOTS. Nodes that list the same for a page have the same digest of it.
func (t *topology) digestPages() string {
	var digests, page []byte
	encoder, rows := t.rowEncoder(command.RESP2), t.rows
	for i := range near.PageCount {
		for page = page[:0]; len(rows) > 0 && int(rows[0].First)/near.PageSlots == i; rows = rows[1:] {
			page = encoder.appendRow(page, rows[0])
		}
		digests = fmt.Appendf(digests, "%0*x", near.DigestLen, xxhash.Sum64(page))
	}
	return string(digests)
}

func (s *Session) clusterSlots([][]byte) (any, error) {
	t, err := s.fetchTopology()
	if err != nil {
		return nil, err
	}
	return t.slots[s.Protocol](), nil
}

// picketSlots is CLUSTER SLOTS without the pages that the client has already: see near.Pages.
func (s *Session) picketSlots(args [][]byte) (any, error) {
	t, err := s.fetchTopology()
	if err != nil {
		return nil, err
	}
	var changed []row
	theirs, ours := string(args[0]), t.digests()
	for _, r := range t.rows {
		if !near.SamePage(theirs, ours, r.First) {
			changed = append(changed, r)
		}
	}
	return []any{ours, t.rowEncoder(s.Protocol).array(changed)}, nil
}
