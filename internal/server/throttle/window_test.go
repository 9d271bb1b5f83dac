package throttle

import (
	"testing"
	"time"
)

// node plays clients that write at a steady rate through one window, on a made-up clock. A disk commits their writes in order.
type node struct {
	window  *Window
	now     time.Duration
	clients []*client
	// commitAt returns when a write that begins now will have committed.
	commitAt func(bytes int) time.Duration
	slowest  time.Duration // from sending to the reply, since the last run began
}

type client struct {
	Writer
	unread   []time.Duration // when each was sent
	underWay []timedWrite
}

type timedWrite struct{ sent, began, ends time.Duration }

const writeBytes, usualCommit = 1500, 14 * time.Millisecond

func newNode() *node {
	n := &node{window: NewWindow(WriteWindow), now: time.Minute}
	n.commitAt = func(int) time.Duration { return n.now + usualCommit }
	for range 8 {
		n.clients = append(n.clients, &client{Writer: n.window.NewWriter(func() {})})
	}
	return n
}

// run has each client send so many writes in each millisecond. It returns the longest that a write waited.
func (n *node) run(length time.Duration, each int) time.Duration {
	n.slowest = 0
	for end := n.now + length; n.now < end; n.now += time.Millisecond {
		for _, c := range n.clients {
			for range each {
				c.unread = append(c.unread, n.now)
			}
			n.serve(c)
		}
	}
	return n.slowest
}

func (n *node) serve(c *client) {
	for len(c.underWay) > 0 && c.underWay[0].ends <= n.now {
		w := c.underWay[0]
		c.End(Write{Cost: Cost{Bytes: writeBytes}, Took: n.now - w.began}, n.now)
		c.underWay, n.slowest = c.underWay[1:], max(n.slowest, n.now-w.sent)
	}
	c.Retry()
	for len(c.unread) > 0 {
		if ok, _ := c.Begin(Cost{Bytes: writeBytes}, len(c.underWay) == 0, n.now); !ok {
			return
		}
		c.unread, c.underWay = c.unread[1:], append(c.underWay, timedWrite{c.unread[0], n.now, n.commitAt(writeBytes)})
	}
	c.Withdraw()
}

func TestAStallsBacklogGoesInOneCommit(t *testing.T) {
	for _, stall := range []time.Duration{100 * time.Millisecond, 150 * time.Millisecond} {
		n := newNode()
		n.run(5*time.Second, 2)
		ends := n.now + stall
		n.commitAt = func(int) time.Duration { return max(n.now, ends) + usualCommit }
		n.run(stall+3*usualCommit, 2)
		if slowest := n.run(time.Second, 2); slowest > lateAfter {
			t.Errorf("three commits after a stall of %v, a write still took %v", stall, slowest)
		}
	}
}

func TestSlowCommitsLeaveNoWritesUnread(t *testing.T) {
	const slow = 60 * time.Millisecond
	n := newNode()
	n.run(5*time.Second, 1)
	n.commitAt = func(int) time.Duration { return n.now + slow }
	n.run(time.Second, 1)
	if slowest := n.run(8*time.Second, 1); slowest > slow+lateAfter {
		t.Errorf("with commits of %v, a write took %v", slow, slowest)
	}
}

// A flood makes commits slow too, and a larger window would only put more of it in front of each purchase.
func TestAFloodGetsNoRoomForItsSlowCommits(t *testing.T) {
	const diskRate = 16 << 20 // a little over the ordinary flow
	n := newNode()
	var busyUntil time.Duration
	n.commitAt = func(bytes int) time.Duration {
		busyUntil = max(busyUntil, n.now) + time.Duration(bytes)*time.Second/diskRate
		return busyUntil + usualCommit
	}
	n.run(5*time.Second, 1)
	n.run(2*time.Second, 10)
	// Without a purchase to tell it, the window grows until writes are very late.
	for range 40 {
		n.window.note(Write{Took: n.commitAt(0) - n.now, Alone: true})
		n.run(lateAfter, 10)
	}
	if size := n.window.Size(); size > WriteWindow {
		t.Errorf("with purchases late behind a flood, the window is %d", size)
	}
}

func TestLatePurchasesInAPipelineKeepSavesToTheUsualWindow(t *testing.T) {
	n := newNode()
	n.commitAt = func(int) time.Duration { return n.now + 2*lateAfter }
	saver := n.window.NewWriter(func() {})
	for range 100 {
		for ok := true; ok; {
			ok, _ = saver.Begin(Cost{Bytes: 100_000}, false, n.now)
		}
		n.run(lateAfter, 1)
	}
	if size := n.window.Size(); size > 2*WriteWindow {
		t.Errorf("the window has grown to %d", size)
	}
}
