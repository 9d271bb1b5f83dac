package functions

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/forward"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const retryPause = 10 * time.Millisecond

// Chain is the Home of a running cluster. The node must have a map with chains.
type Chain struct {
	Node *backend.Node
	// Links are its own, so that no client's backlog holds up a renewal.
	Links *forward.Links
	// Spread is any number. Nodes that differ in it ask different members first.
	Spread int
}

func (c Chain) router() forward.Router { return forward.Router{Links: c.Links, View: c.Node.View} }

// Patience is that of any request.
func (c Chain) Patience() time.Duration { return c.Node.Timing().Patience() }

// Get asks the members in turn, from the nearest on, until one answers or ctx ends.
func (c Chain) Get(ctx context.Context, version []byte) (stored []byte, changed bool, err error) {
	words := [][]byte{[]byte(command.GetCatalogName), version}
	for try := 0; ; try++ {
		if reply, err := c.ask(ctx, try, words); err == nil && reply[0] == '*' {
			if found := resp.Strings(reply); len(found) > 0 {
				return found[0], true, nil
			}
			return nil, false, nil
		}
		if !wait.Sleep(ctx, retryPause) {
			return nil, false, command.ErrUnbound
		}
	}
}

func (c Chain) ask(ctx context.Context, try int, words [][]byte) ([]byte, error) {
	m := c.Node.Map()
	v := c.Node.View(m.ChainOf(command.CatalogSlot))
	members := v.Nodes()
	if len(members) == 0 {
		return nil, backend.ErrNoView
	}
	nearest := c.Node.Name
	if !slices.Contains(members, nearest) {
		nearest = c.Links.MemberToRead(forward.OwnKey(""), v, m.Nodes, c.Node.Name, c.Spread)
	}
	ctx, cancel := context.WithTimeout(ctx, m.Timing().Preliminary())
	defer cancel()
	return c.router().Ask(ctx, members[(slices.Index(members, nearest)+try)%len(members)], words)
}

// Set takes every failure but a full disk as one in doubt, since the caller learns more by reading again.
func (c Chain) Set(ctx context.Context, version, stored []byte) (done bool, err error) {
	id, _ := c.Node.ChainOf(command.CatalogSlot)
	reply, err := c.router().Write(ctx, id, [][]byte{[]byte(command.SetCatalogName), version, stored})
	switch {
	case bytes.HasPrefix(reply, []byte("-NOSPACE")):
		return false, errors.New(string(bytes.TrimSpace(reply[1:])))
	case err != nil || reply[0] == '-':
		wait.Sleep(ctx, retryPause)
		return false, errInDoubt
	}
	return reply[0] == '+', nil
}
