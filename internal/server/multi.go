package server

import "github.com/tallow-arcade/picket/internal/server/pipeline"

// The session keeps a connection's transaction (redis/multi.go). This is all that it needs of the connection.

// refuse answers the present request with an error, which dooms a transaction that is open.
func (c *conn) refuse(err error) {
	c.session.Refused()
	c.pipeline.Fail(err)
}

// queue answers a data command that comes between MULTI and EXEC, unless it returns an error.
func (c *conn) queue(words [][]byte) error {
	reply, err := c.session.Queue(words, c.pipeline.Buffer())
	if err == nil {
		c.pipeline.Reply(reply)
	}
	return err
}

// submit is redis.Conn.Submit. The request needs no permission: a WATCH
// changes nothing, and an EXEC's commands had theirs when they were queued.
func (c *conn) submit(words [][]byte, edit func(reply []byte) []byte) error {
	request, err := c.pipeline.Parse(words)
	if err == nil {
		c.pipeline.Submit(request, pipeline.Options{Protocol: c.session.Protocol, Direct: c.session.Direct, Edit: edit})
	}
	return err
}
