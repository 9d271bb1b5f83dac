package server

import (
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/format"
	"github.com/tallow-arcade/picket/internal/server/pipeline"
)

// bind gives each FCALL of a request its library. A request that it cannot bind is returned as it was, and is refused further on.
// It may wait, so the pipeline must have no gathered reads. The connection is not read meanwhile, so a call that
// closely follows a refused one has had its wait in the socket, and gets no second.
func (c *conn) bind(words [][]byte, request pipeline.Request, noWait bool) (pipeline.Request, error) {
	node, functions := c.server.node, c.server.commands.Functions
	if c.fromNode || !c.session.LoggedIn() {
		return request, nil
	}
	if node.Chains() == 0 && !c.backedUp {
		c.awaitMap()
	}
	if node.Chains() == 0 || node.Format() < format.Nine {
		return request, nil
	}
	catalog := functions.Leased()
	if catalog == nil && noWait {
		return request, pipeline.ErrWouldWait
	}
	if catalog == nil && c.pipeline.Arrived() >= c.unboundUntil {
		c.task.Detach()
		catalog = functions.Await(c.pipeline.Arrived() + node.Timing().Patience() - node.Uptime())
		c.pipeline.Advance() // It has to know the time.
	}
	if catalog == nil {
		c.unboundUntil = node.Uptime() + node.Timing().Preliminary()
		return c.pipeline.Parse(words)
	}
	bound, err := command.Bind(words, catalog)
	if err != nil {
		return request, err
	}
	return c.pipeline.Parse(bound)
}

// withSources gives each EVALSHA of a request its source. A TXN goes on without, since its chain may have its reply. So does
// a command that is to be queued: ioredis would answer a NOSCRIPT by running the script at once, outside the transaction.
func (c *conn) withSources(words [][]byte, request pipeline.Request) ([][]byte, pipeline.Request, error) {
	if c.fromNode || !c.session.LoggedIn() {
		return words, request, nil
	}
	words, err := c.session.WithSources(words)
	if err == nil {
		request, err = c.pipeline.Parse(words)
	} else if err == command.ErrNoScript && (request.HasID() || c.session.InMulti()) {
		err = nil
	}
	return words, request, err
}
