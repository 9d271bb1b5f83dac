package node

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/node/operator"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/store"
)

// maxOperators bounds the connections of backup, restore and verify, each of which may hold a snapshot open.
const maxOperators = 64

func (n *node) serveOperator(c *cluster, conn net.Conn) error {
	knows, err := c.mesh.ReadOperatorsHello(conn)
	if err != nil {
		return err
	}
	caller := operator.Caller{Knows: knows, Settings: func() view.Settings { return n.Map().Settings }}
	defer n.operators.Add(-1)
	if n.operators.Add(1) > maxOperators {
		return errors.New("too many backups, restores and verifications at once")
	}
	return operator.Serve(n.ctx, conn, caller, n.store, n.backups, n.Logger, n.session.Managers(), &n.clock, n.server.Functions(), func(id view.ChainID) operator.Replica {
		if r := c.replica(id); r != nil {
			return r
		}
		return nil
	})
}

func (r *replica) Disk() *store.Chain { return r.disk }

func (r *replica) NoteBackup(byArchive bool) {
	if byArchive {
		r.node.archivedAt.Store(time.Now().Unix())
	}
	if err := r.node.lastBackup.note(r.node.Dir, time.Now()); err != nil {
		r.node.Logger.Warn("cannot store the time of the last backup", "error", err)
	}
}

func (r *replica) LogEnd() (view.Position, error)     { return r.atLogEnd((*chain.Replica).LogEnd) }
func (r *replica) HoldLog() (view.Position, error)    { return r.atLogEnd((*chain.Replica).HoldLog) }
func (r *replica) ReleaseLog() (view.Position, error) { return r.atLogEnd((*chain.Replica).ReleaseLog) }

func (r *replica) atLogEnd(event func(*chain.Replica, chain.Time) (view.Position, error)) (end view.Position, err error) {
	r.with(func(logic *chain.Replica) { end, err = event(logic, now()) })
	return end, err
}

func (r *replica) Seed(stream io.Reader) error {
	snapshot, err := r.disk.ReceiveSnapshot(stream, nil)
	if err != nil {
		return err
	}
	defer snapshot.Discard()
	var wanted bool
	if r.with(func(logic *chain.Replica) { wanted = logic.Install(now(), snapshot.Position) }); !wanted {
		return nil
	}
	r.node.check(r.disk.Install(snapshot))
	r.with(func(logic *chain.Replica) { logic.Replaced(now()) })
	r.node.noteChange()
	return nil
}
