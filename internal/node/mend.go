package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/lineage"
	"github.com/tallow-arcade/picket/internal/store"
)

// A store that has met damage asks other nodes for what it needs, on a connection for each question.
// This passes beneath the chains' protocol, so it works while a chain has no view that could open (D2).

// supplySilence is how long either side of such a connection may be silent.
const supplySilence = 3 * time.Second

// holders is the node as store.Peers.
type holders struct {
	*node
	cluster *cluster
}

// assignment is empty for a chain that the map lacks. That map is from a manager that is behind, and the mend waits for a newer one.
func (h holders) assignment(id view.ChainID) *view.Assignment {
	if m := h.Map(); int(id) < len(m.Chains) {
		return m.Chain(id)
	}
	return &view.Assignment{View: view.View{Chain: id}}
}

func (h holders) Holders(id view.ChainID) []string {
	nodes := h.View(id).Nodes()
	for _, l := range h.assignment(id).Learners {
		nodes = append(nodes, l.Node)
	}
	if r := h.cluster.replica(id); r != nil {
		for node, asked := range r.surplus.Range {
			if now()-asked.(time.Duration) < supplySilence+h.Map().Settings.Lease {
				nodes = append(nodes, node.(string))
			}
		}
	}
	var others []string
	for _, node := range nodes {
		if node != h.Info.Name && !slices.Contains(others, node) {
			others = append(others, node)
		}
	}
	return others
}

// Others is every other node. One that is no learner tells of its copy only while the chain is whole, and both ends run a replica (C7).
func (h holders) Others(id view.ChainID) []string {
	m, asked := h.Map(), append(h.Holders(id), h.Info.Name)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Nodes)), func(node string) bool { return slices.Contains(asked, node) })
}

// heeds reports whether to take a node's keys or entries. A position from before a fork may name two entries (M5), and only a member's is of this history.
func (h holders) heeds(node string, id view.ChainID, at view.Position) bool {
	past := h.Past(id)
	return !past.Ambiguous(at) || h.View(id).Names(node)
}

func (h holders) Past(id view.ChainID) lineage.Past { return lineage.PastOf(h.assignment(id)) }

func (h holders) Ask(ctx context.Context, node string, need store.Need) (supply store.Supply, err error) {
	conn, err := h.cluster.mesh.Dial(ctx, node, transport.Supply)
	if err != nil {
		return supply, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err = sendChecked(conn, need); err == nil {
		err = receiveChecked(conn, &supply)
	}
	at := supply.At
	if len(supply.Entries) > 0 {
		at = need.Last
	}
	if err == nil && !h.heeds(node, need.Chain, at) {
		return store.Supply{}, errors.New("its copy may be of another history")
	}
	return supply, err
}

func (h holders) LogMended(id view.ChainID) {
	h.cluster.assigning.Lock()
	defer h.cluster.assigning.Unlock()
	m := h.cluster.latest.Load()
	h.startReplica(h.cluster, id, m.Settings)
	if int(id) < len(m.Chains) {
		h.assign(h.cluster, id, m)
	}
	h.flush()
}

func (n *node) serveSupply(c *cluster, conn net.Conn) error {
	var need store.Need
	if err := receiveChecked(conn, &need); err != nil {
		return err
	} else if int(need.Chain) >= len(c.chains.rows()) {
		return fmt.Errorf("asked about chain %d, which does not exist", need.Chain)
	}
	return sendChecked(conn, n.store.Supply(need))
}

// sendChecked sends a value's size (8), its checksum (4), and the value as a gob.
func sendChecked(conn net.Conn, value any) error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(value); err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint64(nil, uint64(body.Len()))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(body.Bytes()))
	for piece := range slices.Chunk(append(header, body.Bytes()...), 256<<10) {
		conn.SetWriteDeadline(time.Now().Add(supplySilence))
		if _, err := conn.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func receiveChecked(conn net.Conn, value any) error {
	var header [12]byte
	conn.SetReadDeadline(time.Now().Add(supplySilence))
	if _, err := io.ReadFull(conn, header[:]); err != nil {
		return err
	}
	var body bytes.Buffer
	for size := int64(binary.BigEndian.Uint64(header[:])); int64(body.Len()) < size; {
		conn.SetReadDeadline(time.Now().Add(supplySilence))
		if _, err := io.CopyN(&body, conn, min(size-int64(body.Len()), 256<<10)); err != nil {
			return err
		}
	}
	if crc32.ChecksumIEEE(body.Bytes()) != binary.BigEndian.Uint32(header[8:]) {
		return errors.New("checksum mismatch")
	}
	return gob.NewDecoder(&body).Decode(value)
}
