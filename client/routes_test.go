package client

import (
	"context"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/net/near"
)

func TestReadsLeaveANodeThatSaysItHasLeftTheChain(t *testing.T) {
	left := (&scriptedNode{script: []string{"-WOULDWAIT send this read on another connection " + near.NotAMember, "+forwarded"}}).start(t)
	member := (&scriptedNode{script: []string{"+direct"}}).start(t)
	c := left.dial(t)
	c.links.timeout = time.Hour
	ranges, err := c.layout(t.Context(), left.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c.router.Close() // Its successor asks for a layout only when something prompts it.
	c.router = near.NewRouter(ranges, near.Options[*node]{RefreshEvery: time.Hour, NewNode: newNode, Layout: c.layout, Probe: c.probe})
	c.reader = c.router.NewReader()
	left.mu.Lock()
	left.members = []*scriptedNode{member}
	left.mu.Unlock()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if value, err := c.Get(ctx, "k"); value != "forwarded" || err != nil {
		t.Fatalf("got %q, %v", value, err)
	}
	for ctx.Err() == nil && c.router.Nodes()[0].Addr != member.Addr().String() {
		time.Sleep(time.Millisecond)
	}
	if value, err := c.Get(ctx, "k"); value != "direct" || err != nil {
		t.Fatalf("got %q, %v", value, err)
	}
}
