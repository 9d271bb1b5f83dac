package client

import (
	"context"
	"net"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestALateReadIsAnsweredByASecondMember(t *testing.T) {
	nodes := []*scriptedNode{new(scriptedNode).start(t), new(scriptedNode).start(t)}
	for _, n := range nodes {
		n.mu.Lock()
		n.members, n.giveUp = nodes, func() {}
		n.mu.Unlock()
	}
	c := nodes[0].dial(t)
	c.links.timeout = time.Hour // So only a second read can end the call.
	first, _ := c.reader.Pick(view.SlotOf([]byte("k")))
	for _, n := range nodes {
		n.mu.Lock()
		if n.script = []string{"+second"}; n.Addr().String() == first.Addr {
			n.script = []string{silence}
		}
		n.mu.Unlock()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if value, err := c.Get(ctx, "k"); value != "second" || err != nil {
		t.Fatalf("got %q, %v", value, err)
	}
	if first.Down() {
		t.Error("a node that was merely late counts as down")
	}
}

// heardWords passes on what a client sends.
type heardWords struct {
	net.Conn
	heard chan<- string
}

func (h heardWords) Read(p []byte) (int, error) {
	n, err := h.Conn.Read(p)
	h.heard <- string(p[:n])
	return n, err
}

func TestALateWriteIsNudged(t *testing.T) {
	node := &scriptedNode{script: []string{silence}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	node.Listener = listener
	heard := make(chan string, 100)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go node.serve(heardWords{conn, heard})
		}
	}()
	c := node.dial(t)
	c.links.timeout = time.Hour
	<-c.links.get(linkID{listener.Addr().String(), write}).dialed
	go c.Commit(t.Context(), NewTxn().IncrBy("k", 1))
	var sent string
	for giveUp := time.After(time.Minute); !nudged.MatchString(sent); {
		select {
		case more := <-heard:
			sent += more
		case <-giveUp:
			t.Fatalf("the node got %q", sent)
		}
	}
}

var nudged = regexp.MustCompile(`(?s)TXN.*PING`)

func TestHedgesAreATenthOfTheReadsOnceTheSavingsAreSpent(t *testing.T) {
	var budget hedgeBudget
	hedges := 0
	const reads = 100_000
	for range reads {
		if budget.earn(); budget.spend() {
			hedges++
		}
	}
	if want := savedHedges + reads/readsPerHedge; hedges > want || hedges < want-2 {
		t.Errorf("%d late reads had %d hedges", reads, hedges)
	}
}

func TestLatenessFollowsTheMedianAndNotTheOutliers(t *testing.T) {
	var p pace
	for _, usual := range []time.Duration{200 * time.Microsecond, 80 * time.Millisecond} {
		for _, took := range slices.Repeat([]time.Duration{usual, usual, usual, usual, time.Second}, 100) {
			p.note(took)
		}
		if got := p.lateAfter(); got < 2*usual || got > 4*usual+lateMargin {
			t.Errorf("among replies of %v, one is late after %v", usual, got)
		}
	}
}
