package server

import (
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/functions"
	"github.com/tallow-arcade/picket/internal/server/pipeline"
)

// bind gives each FCALL of a request its library. A request that it cannot bind is returned as it was, and is refused further on.
// It may wait. The connection is not read meanwhile, so a call that
// closely follows a refused one has had its wait in the socket, and gets no second.
func (c *conn) bind(request pipeline.Request, noWait bool) (pipeline.Request, error) {
	node := c.server.node
	if c.fromNode || !c.session.LoggedIn() {
		return request, nil
	}
	if node.Chains() == 0 && !c.backedUp {
		c.awaitMap()
	}
	if node.Chains() == 0 {
		return request, nil
	}
	catalog := c.server.commands.Functions.Leased()
	if catalog == nil && noWait {
		return request, pipeline.ErrWouldWait
	}
	if catalog == nil && c.pipeline.Arrived() >= c.unboundUntil {
		catalog = c.awaitLibraries()
	}
	if catalog == nil {
		c.unboundUntil = node.Uptime() + node.Timing().Preliminary()
		return request, nil
	}
	c.unboundUntil = 0
	bound, err := command.Bind(request.OwnWords(), catalog)
	if err != nil {
		return request, err
	}
	return c.pipeline.ParseLasting(bound)
}

// awaitLibraries answers the earlier requests meanwhile. A call's time in the input says nothing of the libraries' chain, so it does not count.
func (c *conn) awaitLibraries() *functions.Catalog {
	const lookEvery = 10 * time.Millisecond
	c.task.Detach()
	defer c.pipeline.Advance() // It has to know the time.
	read := make(chan *functions.Catalog, 1)
	go func() { read <- c.server.commands.Functions.Await(c.server.node.Timing().Patience()) }()
	for c.pipeline.WriteReady(); !c.pipeline.Empty(); c.pipeline.WriteReady() {
		select {
		case catalog := <-read:
			return catalog
		case <-time.After(lookEvery):
			c.pipeline.Advance()
		}
	}
	return <-read
}

// withSources gives each EVALSHA of a request its source. A TXN goes on without, since its chain may have its reply. So does
// a command that is to be queued: ioredis would answer a NOSCRIPT by running the script at once, outside the transaction.
func (c *conn) withSources(words [][]byte, request pipeline.Request) ([][]byte, pipeline.Request, error) {
	if c.fromNode || !c.session.LoggedIn() {
		return words, request, nil
	}
	words, err := c.session.WithSources(request.OwnWords())
	if err == nil {
		request, err = c.pipeline.ParseLasting(words)
	} else if err == command.ErrNoScript && (request.HasID() || c.session.InMulti()) {
		err = nil
	}
	return words, request, err
}
