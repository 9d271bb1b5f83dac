package command

import (
	"github.com/tallow-arcade/picket/internal/command/acl"
)

// body is what a Request asks for: one command, a TXN, an EXEC, or a stage of a transfer.
// A new kind of request is a new body, and a case in Parse.
type body interface {
	isWrite() bool
	// permit checks every command and key that the request names against a user's rules.
	permit(user *acl.User, sent [][]byte) error
	// run appends the reply.
	run(x *execution, p Protocol, out []byte) []byte
	// sights yields all that run could see, so that what is overdue can be deleted first (E4).
	sights(x *execution, yield func(sight) bool) (more bool)
	// mayAddData reports whether a nearly full disk refuses the last run, if that had any effect (W8).
	mayAddData(exhausted bool) bool
}

// plain is one command by itself.
type plain struct{ call }

func (c *plain) isWrite() bool { return c.write }

func (c *plain) run(x *execution, p Protocol, out []byte) []byte { return x.runCall(c.call, p, out) }

// parsePlain makes the request one command. The body lies inside the Request, which saves an allocation.
func (r *Request) parsePlain(s *spec, args [][]byte) (err error) {
	r.plain.call, err = r.parseCall(s, args)
	if err == nil {
		r.body = &r.plain
	}
	return err
}

func (r *Request) isWatch() bool { return r.plain.spec == &watchSpec }

// asTransfer returns nil unless the request is a stage of a transfer.
func (r *Request) asTransfer() *transfer {
	t, _ := r.body.(*transfer)
	return t
}

func (r *Request) isSettlement() bool {
	t := r.asTransfer()
	return t != nil && t.settles()
}
