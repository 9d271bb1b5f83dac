package node

import (
	"errors"
	"net"

	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/view"
)

// maxOperators bounds the connections of backup, restore and verify, each of which may hold a snapshot open.
const maxOperators = 64

func (n *node) serveOperator(c *cluster, conn net.Conn) error {
	defer n.operators.Add(-1)
	if n.operators.Add(1) > maxOperators {
		return errors.New("too many backups, restores and verifications at once")
	}
	return backup.Serve(n.ctx, conn, n.store, n.backups, n.Logger, func(id view.ChainID) backup.Replica {
		if r := c.replica(id); r != nil {
			return r
		}
		return nil
	})
}

func (r *replica) Disk() *store.Chain { return r.disk }
