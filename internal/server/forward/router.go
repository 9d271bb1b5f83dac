package forward

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// Router takes a write that a node makes by itself to the head of any chain. It is safe for concurrent use.
type Router struct {
	Links *Links
	// View returns the newest view of a chain that this node knows, which may have no members.
	View func(view.ChainID) *view.View
}

// Write returns the head's reply in RESP2, which may be an error reply. It tries other
// members only while the write has certainly had no effect, so repeating it is up to the caller.
//
// This node's view may be stale for as long as the managers are down. The members know better (V3), and name their head.
// If the links have a Relayer, a member also relays to a head that this node cannot reach. No failover would mend that link.
func (r Router) Write(ctx context.Context, id view.ChainID, words [][]byte) ([]byte, error) {
	untried, unreached := r.View(id).Nodes(), []string(nil)
	if r.Links.Relayer != nil && len(untried) > 1 && !r.Links.Answers(OwnKey(untried[0])) {
		untried, unreached = append(untried[1:], untried[0]), []string{untried[0]} // Each try of a cut link costs a dial's time-out.
	}
	direct := func(node string) ([]byte, error) {
		reply, err := r.send(ctx, OwnKey(node), words)
		if r.Links.Relayer != nil && errors.Is(err, ErrUnreachable) {
			unreached = append(unreached, node)
		}
		return reply, err
	}
	for _, member := range untried {
		reply, err := direct(member)
		if head, moved := errors.AsType[Moved](err); moved {
			key := OwnKey(string(head))
			if !slices.Contains(unreached, key.Node) {
				reply, err = direct(key.Node)
			}
			if key.Via = member; slices.Contains(unreached, key.Node) {
				reply, err = r.send(ctx, key, words)
			}
		}
		if _, moved := errors.AsType[Moved](err); !moved && !errors.Is(err, ErrUnreachable) {
			return reply, err
		}
	}
	return nil, ErrUnreachable
}

// Ask sends a request to one node, and on to the head if that node names it. The reply must fit in one piece.
func (r Router) Ask(ctx context.Context, node string, words [][]byte) ([]byte, error) {
	reply, err := r.send(ctx, OwnKey(node), words)
	if head, moved := errors.AsType[Moved](err); moved {
		return r.send(ctx, OwnKey(string(head)), words)
	}
	return reply, err
}

// OwnKey is that of a Router's link to a node.
func OwnKey(node string) Key { return Key{Node: node, Protocol: command.RESP2, Writes: true} }

func (r Router) send(ctx context.Context, key Key, words [][]byte) ([]byte, error) {
	call := &ownWrite{words: words, done: make(chan error, 1)}
	r.Links.Get(key).Send(call, false)
	select {
	case err := <-call.done:
		return call.reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ownWrite is a Call with no client behind it. It has all the credit that it asks for, and a write's reply never comes in pieces.
type ownWrite struct {
	words [][]byte
	reply []byte
	done  chan error
}

func (w *ownWrite) Words() [][]byte                    { return w.words }
func (w *ownWrite) IsWrite() bool                      { return true }
func (w *ownWrite) Credit() (uint64, int)              { return 0, resp.Small }
func (w *ownWrite) Pause(far *Paused, _ int, _ []byte) { far.Resume() }
func (w *ownWrite) Done(err error)                     { w.done <- err }

func (w *ownWrite) Deliver(reply []byte) {
	w.reply = bytes.Clone(reply)
	w.Done(nil)
}
