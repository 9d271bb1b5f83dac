package redis

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
)

const (
	// A node keeps up to idleLinks links between their pages, each for linkIdle.
	idleLinks = 64
	linkIdle  = 2 * time.Second
	// A member that does not show in time that it runs is asked after the others for silentFor.
	silentFor = 5 * time.Second
)

// pageLinks are the connections on which other nodes serve scans and the feed. A page holds up the connection that
// it runs on, so it has one to itself, and stays off the links that forwarded requests share.
// The room that each page claims bounds how many are in use.
type pageLinks struct {
	mu       sync.Mutex
	idle     []*pageLink
	silentAt map[string]time.Time
}

type pageLink struct {
	net.Conn
	node  string
	timer *time.Timer // closes it while it is idle
}

// take returns an idle link to the node, or nil.
func (p *pageLinks) take(node string) *pageLink {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, l := range slices.Backward(p.idle) {
		if l.node == node && l.timer.Stop() {
			p.idle = slices.Delete(p.idle, i, i+1)
			return l
		}
	}
	return nil
}

func (p *pageLinks) keep(l *pageLink) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.silentAt, l.node)
	if len(p.idle) == idleLinks {
		go l.Close() // Under TLS this may wait for the other side.
		return
	}
	p.idle = append(p.idle, l)
	l.timer = time.AfterFunc(linkIdle, func() {
		l.Close()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.idle = slices.DeleteFunc(p.idle, func(other *pageLink) bool { return other == l })
	})
}

func (p *pageLinks) noteSilent(node string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.silentAt == nil {
		p.silentAt = map[string]time.Time{}
	}
	p.silentAt[node] = time.Now()
}

func (p *pageLinks) wasSilent(node string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.silentAt[node]) < silentFor
}

// silentLast moves the nodes that have lately been silent to the end.
func (p *pageLinks) silentLast(nodes []string) []string {
	var answering, silent []string
	for _, node := range nodes {
		if p.wasSilent(node) {
			silent = append(silent, node)
		} else {
			answering = append(answering, node)
		}
	}
	return append(answering, silent...)
}

// ask sends a subcommand of PICKET to another node. A page may take all the time
// that the request has left, but a node that is silent must leave some for the others.
func (s *Session) ask(node, subcommand string, args [][]byte) ([]byte, error) {
	if s.node.Uptime() >= s.deadline {
		return nil, backend.ErrReadLate
	}
	l, err := s.reach(node)
	if err != nil {
		s.node.pageLinks.noteSilent(node)
		return nil, err
	}
	words := append([][]byte{[]byte("picket"), []byte(subcommand)}, args...)
	if s.rules.Keys() != nil {
		words = forward.WithUser(s.rules, words)
	}
	reply, err := l.exchange(s.node.Started.Add(s.deadline), words...)
	if err == nil {
		s.node.pageLinks.keep(l)
	}
	return reply, err
}

// reach returns a link on which the node has just answered.
func (s *Session) reach(node string) (*pageLink, error) {
	deadline := s.node.Started.Add(min(s.deadline, s.node.Uptime()+s.node.Timing().Preliminary()))
	if s.node.pageLinks.wasSilent(node) { // The others have had their turn, and it may only be slow.
		deadline = s.node.Started.Add(s.deadline)
	}
	if l := s.node.pageLinks.take(node); l != nil && l.ping(deadline) == nil {
		return l, nil
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	socket, err := s.node.DialForward(ctx, node)
	if err != nil {
		return nil, err
	}
	l := &pageLink{Conn: socket, node: node}
	return l, l.ping(deadline)
}

func (l *pageLink) ping(deadline time.Time) error {
	_, err := l.exchange(deadline, []byte("ping"))
	return err
}

// exchange closes the link if it fails. The reply has a buffer of its own, so an idle link holds none.
func (l *pageLink) exchange(deadline time.Time, words ...[]byte) (reply []byte, err error) {
	if reply, err = forward.Exchange(l, deadline, words...); err != nil {
		l.Close()
	}
	return reply, err
}
