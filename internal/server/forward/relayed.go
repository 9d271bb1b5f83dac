package forward

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// WriteRelayed is Write by way of some other node, for when this node's own links to the chain are of no use.
// Each call picks its route at random, so a caller that repeats it finds a sound one if there is any.
func (r Router) WriteRelayed(ctx context.Context, id view.ChainID, words [][]byte) ([]byte, error) {
	var relays []string
	if r.Links.Relayer != nil {
		relays = r.Links.Relayer.Relays()
	}
	members := r.View(id).Nodes()
	if len(relays) == 0 || len(members) == 0 {
		return r.Write(ctx, id, words)
	}
	key := OwnKey(members[rand.IntN(len(members))])
	key.Via = relays[rand.IntN(len(relays))]
	reply, err := r.send(ctx, key, words)
	if head, moved := errors.AsType[Moved](err); moved {
		key.Node = string(head)
		reply, err = r.send(ctx, key, words)
	}
	if _, moved := errors.AsType[Moved](err); moved {
		return nil, ErrUnreachable
	}
	return reply, err
}
