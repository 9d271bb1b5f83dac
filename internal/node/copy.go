package node

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/traffic"
	"github.com/tallow-arcade/picket/internal/store/pacer"
)

// A snapshot has a connection of its own, so that it never delays a message.
// The learner names a chain. The source sends copyQueued until it has room for
// another copy, then copyBegins, the snapshot and the change feed.
const (
	copyQueued = '.'
	copyBegins = '!'
	// copyPurged comes before copyBegins if the learner has asked, with the source's store.Chain.Purged as a uvarint.
	copyPurged = '#'

	maxCopies      = 2 // in, and out, at a time
	copyChunk      = 64 << 10
	copySilence    = 5 * time.Second
	retryCopyAfter = 200 * time.Millisecond
	// awaitRoom is the pause after a copy that did not fit.
	awaitRoom = 5 * time.Second
)

type copyRequest struct {
	Chain view.ChainID `json:"chain"`
	// WithLost is left out by a release that cannot take a copy which lacks some values or keys.
	WithLost bool `json:"with_lost,omitempty"`
	// InUse asks for a list of the keys that are in use, at the end.
	InUse bool `json:"in_use,omitempty"`
	// Purged asks for copyPurged.
	Purged bool `json:"purged,omitempty"`
	// FeedFrom asks only for a block of the feed. An older release begins a copy instead, and is hung up on.
	FeedFrom view.Seq `json:"feed_from,omitempty"`
	// OrLater takes the feed's next block if it lacks that entry.
	OrLater bool `json:"or_later,omitempty"`
}

// copies holds a node's limits on snapshots in one direction.
type copies struct {
	semaphore chan struct{}
	rate      *pacer.Stream
	leisure   *pacer.Leisure // see mayDawdle
}

func (n *node) newCopies() copies {
	return copies{make(chan struct{}, maxCopies), n.newCopyStream(), n.newLeisure(1)}
}

func (n *node) newLeisure(quietShare float64) *pacer.Leisure {
	return &pacer.Leisure{Pacer: n.store.Pacer(), BytesPerSecond: float64(n.CopyBytesPerSecond), QuietShare: quietShare, Requests: func() uint64 {
		reads, writes := n.server.Latencies()
		return traffic.SampleEvery * (reads.Over(0) + writes.Over(0))
	}}
}

// mayDawdle reports whether this node's copies only move replicas about. They take
// turns, so all must hurry if any of its chains lacks a member, or room on a member's disk.
func (n *node) mayDawdle() bool {
	for r := range n.replicas() {
		sound := true
		r.tryStep(func(logic *chain.Replica) { sound = logic.NeedsNoRepair() }) // A copy may hold a lock that the replica waits for.
		if !sound {
			return false
		}
	}
	return true
}

// pacing returns what one copy calls for each of its pieces.
func (n *node) pacing(ctx context.Context, limits copies) func(bytes int) error {
	var dawdles bool
	var lookedAt time.Time
	return func(bytes int) error {
		if time.Since(lookedAt) > time.Second/2 {
			dawdles, lookedAt = n.mayDawdle(), time.Now()
		}
		if dawdles {
			return limits.leisure.Wait(ctx, bytes)
		}
		return limits.rate.Wait(ctx, bytes)
	}
}

func (n *node) newCopyStream() *pacer.Stream {
	return n.store.Pacer().Stream(n.yield.Rate(n.store.Pacer(), float64(n.CopyBytesPerSecond)))
}

// copyTime is how long an average replica of this node takes to copy, at best.
func (n *node) copyTime() time.Duration {
	return time.Duration(roughly(1000*n.store.ChainBytes()/max(n.CopyBytesPerSecond, 1))) * time.Millisecond
}

// copyFrom is the learner's side of C1.
func (r *replica) copyFrom(source string) error {
	n := r.node
	select {
	case n.copiesIn.semaphore <- struct{}{}:
		defer func() { <-n.copiesIn.semaphore }()
	case <-n.ctx.Done():
		return nil
	}
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	progress := func(p view.Progress) {
		r.with(func(logic *chain.Replica) {
			if !logic.Copied(p) {
				cancel()
			}
		})
	}
	progress(view.Progress{})

	conn, err := n.cluster.Load().mesh.Dial(ctx, source, transport.Snapshot)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if err := peer.WriteJSON(conn, copyRequest{Chain: r.id, WithLost: true, InUse: true, Purged: true}); err != nil {
		return err
	}
	stream := bufio.NewReaderSize(paced{conn, n.pacing(ctx, n.copiesIn)}, copyChunk)
	purged, err := awaitStart(stream)
	if err != nil {
		return err
	}
	began := time.Now()
	snapshot, err := r.disk.ReceiveCopy(stream, progress)
	if err != nil {
		return err
	}
	snapshot.ReceiveInUse(stream)
	if err := r.disk.InheritPurged(purged); err != nil {
		snapshot.Discard()
		return err
	}

	var wanted bool
	r.with(func(logic *chain.Replica) { wanted = logic.Install(now(), snapshot.Position) })
	if !wanted {
		snapshot.Discard()
		return nil
	}
	r.applier.Wait()
	n.check(r.disk.Install(snapshot))
	n.Logger.Info("copied a chain", "chain", r.id, "source", source, "position", snapshot.Position, "took", time.Since(began))
	return nil
}

// setStateAside takes its turn among the copies (C7).
func (r *replica) setStateAside() error {
	n := r.node
	select {
	case n.copiesIn.semaphore <- struct{}{}:
		defer func() { <-n.copiesIn.semaphore }()
	case <-n.ctx.Done():
		return nil
	}
	r.applier.Wait()
	err := r.disk.SetStateAside(n.ctx)
	if err == nil {
		r.with((*chain.Replica).StateSetAside)
	}
	return err
}

func awaitStart(stream io.ByteReader) (purged view.Seq, _ error) {
	for {
		signal, err := stream.ReadByte()
		if err == nil && signal == copyPurged {
			var mark uint64
			mark, err = binary.ReadUvarint(stream)
			purged = view.Seq(mark)
		}
		if err != nil {
			return 0, fmt.Errorf("the source gave no copy: %w", err)
		} else if signal == copyBegins {
			return purged, nil
		}
	}
}

// serveCopy is the source's side.
func (n *node) serveCopy(conn net.Conn) error {
	var request copyRequest
	if err := peer.ReadJSON(conn, &request); err != nil {
		return err
	}
	if request.FeedFrom > 0 {
		return n.serveFeed(conn, request)
	}
	stream := paced{conn, n.pacing(n.ctx, n.copiesOut)}
	for queued := true; queued; {
		select {
		case n.copiesOut.semaphore <- struct{}{}:
			queued = false
		case <-time.After(copySilence / 5):
			if _, err := stream.Write([]byte{copyQueued}); err != nil {
				return err
			}
		}
	}
	defer func() { <-n.copiesOut.semaphore }()

	var proven bool
	r := n.cluster.Load().replica(request.Chain)
	if r != nil {
		r.with(func(logic *chain.Replica) { proven = logic.Proven() })
	}
	if !proven {
		return errors.New("asked for a copy of a chain of which this node is no proven member")
	}
	var start []byte
	if request.Purged {
		start = binary.AppendUvarint([]byte{copyPurged}, uint64(r.disk.Purged()))
	}
	if _, err := stream.Write(append(start, copyBegins)); err != nil {
		return err
	}
	if err := r.disk.WriteCopy(stream, request.WithLost, n.othersFeeds(request.Chain)); err != nil || !request.InUse {
		return err
	}
	return r.disk.WriteInUse(stream)
}

// paced holds a connection to the pacer's rate, and gives up on it when it falls silent.
type paced struct {
	conn net.Conn
	wait func(bytes int) error
}

func (p paced) Read(b []byte) (int, error) {
	p.conn.SetReadDeadline(time.Now().Add(copySilence))
	n, err := p.conn.Read(b[:min(len(b), copyChunk)])
	if err != nil {
		return n, err
	}
	return n, p.wait(n)
}

func (p paced) Write(b []byte) (written int, err error) {
	for piece := range slices.Chunk(b, copyChunk) {
		if err := p.wait(len(piece)); err != nil {
			return written, err
		}
		n, err := impatient{p.conn}.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

type impatient struct{ conn net.Conn }

func (i impatient) Write(b []byte) (int, error) {
	i.conn.SetWriteDeadline(time.Now().Add(copySilence))
	return i.conn.Write(b)
}
