package backup_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// loseBeforeACutIsStored leaves an archive with one coin in its recent changes. The function
// stores a cut with two, which was taken before the chains were lost, and deletes those changes.
func (s *shop) loseBeforeACutIsStored(dir, coins string) (store func()) {
	later := s.t.TempDir()
	a := s.startRounds(s.options(), dir)
	s.commit(client.NewTxn().IncrBy(coins, 1))
	s.awaitArchived(dir, lost)
	a.stop()
	s.commit(client.NewTxn().IncrBy(coins, 1))
	must(s.t, os.CopyFS(later, os.DirFS(dir)))
	must(s.t, addCut(s.t, s.options(), later))
	s.loseChain()
	return sync.OnceFunc(func() {
		parts, _ := filepath.Glob(dir + "/*")
		var err error
		for _, path := range parts {
			err = errors.Join(err, os.RemoveAll(path))
		}
		if err = errors.Join(err, os.CopyFS(dir, os.DirFS(later))); err != nil {
			s.t.Error(err)
		}
	})
}

// preceded is a Network that calls a function before each connection.
type preceded struct {
	transport.Network
	by func()
}

func (p preceded) Dial(ctx context.Context, addr string) (net.Conn, error) {
	p.by()
	return p.Network.Dial(ctx, addr)
}

//ci:long
func TestACutThatIsStoredAmidARestore(t *testing.T) {
	for _, interruptedBefore := range []bool{false, true} {
		t.Run(fmt.Sprint("interrupted=", interruptedBefore), func(t *testing.T) {
			ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
			coins, options := s.on(lost, 0, "coins"), s.options()
			store := s.loseBeforeACutIsStored(dir, coins)
			if interruptedBefore {
				interrupted, interrupt := context.WithCancel(ctx)
				_, err := backup.RestoreChain(interrupted, s.atStage("restoring", interrupt), dir, lost, nil)
				expectError(t, err, "run it again")
				store()
			}
			options.Network = preceded{options.Network, store} // The command has chosen its cut by then.
			mended, err := backup.RestoreChain(ctx, options, dir, lost, nil)
			must(t, err)
			must(t, mended.Doubt)
			s.expectNumber(coins, 2)
		})
	}
}
