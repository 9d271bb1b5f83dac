package node

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/store/feed"
)

// The source of a copy asks the other members for what its own feed lacks. Otherwise its gaps would spread to each new replica (F2).

// feedFollows begins the answer to a copyRequest with FeedFrom.
const feedFollows = '+'

// othersFeeds returns the feed.Others for one copy. A member that fails is not asked again,
// and all failures together take less time than the learner waits.
func (n *node) othersFeeds(id view.ChainID) feed.Others {
	members := slices.DeleteFunc(n.View(id).Nodes(), func(node string) bool { return node == n.Info.Name })
	patience := copySilence * 4 / 5 / time.Duration(max(len(members), 1))
	return func(from view.Seq) (nearest []kv.Entry) {
		for _, member := range slices.Clone(members) {
			entries, err := n.fetchFeed(member, copyRequest{Chain: id, FeedFrom: from, OrLater: true}, patience)
			if err != nil {
				n.Logger.Warn("cannot ask a member for entries that this node's change feed lacks", "chain", id, "member", member, "error", err)
				members = slices.DeleteFunc(members, func(node string) bool { return node == member })
			} else if len(entries) > 0 && entries[0].Seq == from {
				return entries
			} else if len(entries) > 0 && (nearest == nil || entries[0].Seq < nearest[0].Seq) {
				nearest = entries
			}
		}
		return nearest
	}
}

func (n *node) fetchFeed(member string, request copyRequest, patience time.Duration) ([]kv.Entry, error) {
	ctx, cancel := context.WithTimeout(n.ctx, patience)
	defer cancel()
	conn, err := n.cluster.Load().mesh.Dial(ctx, member, transport.Snapshot)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if err := peer.WriteJSON(conn, request); err != nil {
		return nil, err
	}
	var signal [1]byte
	if _, err := io.ReadFull(conn, signal[:]); err != nil {
		return nil, err
	} else if signal[0] != feedFollows {
		return nil, errors.New("its release is too old")
	}
	return feed.ReadBlock(conn)
}

// serveFeed is the other member's side.
func (n *node) serveFeed(conn net.Conn, request copyRequest) error {
	var proven bool
	var entries []kv.Entry
	if r := n.cluster.Load().replica(request.Chain); r != nil {
		r.with(func(logic *chain.Replica) { proven = logic.Proven() })
		if proven && request.OrLater {
			entries = r.disk.AppliedEntriesOrLater(request.FeedFrom)
		} else if proven {
			entries = r.disk.AppliedEntries(request.FeedFrom)
		}
	}
	_, err := impatient{conn}.Write(feed.AppendBlock([]byte{feedFollows}, entries))
	return err
}
