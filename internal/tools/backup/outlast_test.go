package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// unstaged is a Network over which one node takes no large tag's rows, so that the command takes the steps.
type unstaged struct {
	transport.Network
	addr string
}

func (u unstaged) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr == u.addr {
		return ignorant{u.Network, "stage-tag"}.Dial(ctx, addr)
	}
	return u.Network.Dial(ctx, addr)
}

func TestTheNextHeadFinishesALargePlayer(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	ann, written := s.on(0, 0, ""), map[string]string{}
	for i := range 18 {
		name := fmt.Sprint(ann, "save", i)
		written[name] = strings.Repeat(fmt.Sprint(i%10), 1<<19)
		s.commit(client.NewTxn().Set(name, written[name]))
	}
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.commit(client.NewTxn().Set(ann+"junk", "1"))

	head := s.headOf(0)
	interrupted, interrupt := context.WithCancel(ctx)
	options := s.atStage("restoring", func() { interrupt(); head.Kill() })
	options.Network = unstaged{options.Network, view.PeerPort.At(head.Addr)}
	_, err = backup.RestoreTag(interrupted, options, dir, ann)
	expectError(t, err, "run it again")
	eventually(t, "the chain serves the restored player", func() bool {
		found, err := s.store.Exists(ctx, ann+"junk")
		return err == nil && !found
	})
	s.expectSaves(written)
}

// Bob's restore ends just after Ann's has found the chain sealed.
func TestAnotherPlayersRestoreExcusesNoGapInTheList(t *testing.T) {
	t.Parallel()
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{})
	ann, bob := s.on(0, 0, ""), s.on(0, 1, "")
	for i := range 18 {
		s.commit(client.NewTxn().Set(fmt.Sprint(bob, "save", i), strings.Repeat("x", 1<<19)))
	}
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.commit(client.NewTxn().IncrBy(ann+"coins", 1))
	interrupted, interrupt := context.WithCancel(ctx)
	options := s.atStage("restoring", interrupt)
	options.Network = ignorant{options.Network, "stage-tag"}
	_, err = backup.RestoreTag(interrupted, options, dir, bob)
	expectError(t, err, "run it again")
	_, err = s.Await(ctx, func(s *control.Status) bool { return s.Chains[0].Health == "restoring" })
	must(t, err)

	finishBob := sync.OnceFunc(func() {
		_, err := backup.RestoreTag(ctx, s.options(), dir, bob)
		must(t, err)
	})
	options = s.options()
	options.Network = ignorant{watchful{watchful{options.Network, `"inspect"`, finishBob}, `"stage-tag"`, finishBob}, "changes"}
	_, err = backup.RestoreTag(ctx, options, dir, ann)
	expectError(t, err, "--partial", "nothing was changed")
	s.expectNumber(ann+"coins", 1)
}

func TestAnArchiveLearnsOfTheManagersFromANode(t *testing.T) {
	must(t, backup.FindsManagers(clustertest.Context(t), start(t, cluster.Config{}).options()))
}

// muting is a Network on which one node can be made to answer nothing. It counts the rounds that then ask it.
type muting struct {
	transport.Network
	addr  string
	muted *atomic.Bool
	asked *atomic.Int64
}

func (m muting) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := m.Network.Dial(ctx, addr)
	if err == nil && addr == m.addr && m.muted.Load() {
		conn = mutedConn{conn, m.asked}
	}
	return conn, err
}

type mutedConn struct {
	net.Conn
	asked *atomic.Int64
}

func (c mutedConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(`"changes"`)) {
		c.asked.Add(1)
	}
	return c.Conn.Write(b)
}

func (mutedConn) Read([]byte) (int, error) { return 0, os.ErrDeadlineExceeded }

// Each such round would wait five seconds for a frozen node.
func TestNoRoundAsksASilentNodeAgain(t *testing.T) {
	dir := t.TempDir()
	s := &shop{t: t, Cluster: clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 2, Replicas: 1}})}
	var err error
	s.store, err = client.Dial(clustertest.Context(t), s.NodeAddrs(), client.Options{})
	must(t, err)
	defer s.store.Close()
	options := s.options()
	network := muting{options.Network, view.PeerPort.At(s.headOf(1).Addr), new(atomic.Bool), new(atomic.Int64)}
	options.Network = network
	s.startRounds(options, dir)
	network.muted.Store(true)
	s.awaitRounds(dir, len(roundsIn(dir))+10)
	if asked := network.asked.Load(); asked != 1 {
		t.Errorf("%d rounds have asked it", asked)
	}
	network.muted.Store(false)
	by := time.Now()
	eventually(t, "its chain is archived again", func() bool {
		s.commit(client.NewTxn().IncrBy(s.on(1, 0, "ticks"), 1))
		until, err := backup.RecentUntil(t.Context(), dir, 1)
		return err == nil && until.After(by)
	})
}

//ci:long
func TestVerifyOwnsUpToAReplicaThatIsAway(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Nodes: 3})
	s.Nodes()[0].Kill()
	_, err := s.Await(clustertest.Context(t), func(s *control.Status) bool { return len(s.Chains[0].Members)+len(s.Chains[1].Members) == 4 })
	must(t, err)
	if said, code := s.runFor(time.Minute, "verify"); code != 3 || !strings.Contains(said, "2 were NOT compared") {
		t.Errorf("it exits with %d:\n%s", code, said)
	}
}

func TestTheFeedReloadsItsAuthority(t *testing.T) {
	s, dir := start(t, cluster.Config{TLS: true}), t.TempDir()
	authority, err := os.ReadFile(filepath.Join(s.Access().AdminCerts, transport.AuthorityFile))
	trusted := filepath.Join(dir, "ca.crt")
	must(t, errors.Join(err, os.WriteFile(trusted, authority, 0o600)))
	log, err := os.Create(filepath.Join(dir, "log"))
	must(t, err)
	defer log.Close()
	feed := s.command()
	feed.Args = []string{feed.Path, "feed", "--addr", s.NodeAddrs()[0], "--password", s.Access().Password, "--tls-ca", trusted}
	feed.Stdout, feed.Stderr = log, log
	must(t, feed.Start())
	ended := make(chan struct{})
	go func() { feed.Wait(); close(ended) }()
	defer func() { feed.Process.Kill(); <-ended }()
	await := func(saying string) (said []byte) {
		eventually(t, "the feed says "+saying, func() bool {
			select {
			case <-ended:
				t.Fatalf("the feed has ended: %v", feed.ProcessState)
			default:
			}
			said, _ = os.ReadFile(log.Name())
			return bytes.Contains(said, []byte(saying))
		})
		return said
	}
	s.commit(client.NewTxn().Set("first", "1"))
	await(`"first"`)
	must(t, errors.Join(os.WriteFile(trusted, nil, 0o600), feed.Process.Signal(syscall.SIGHUP)))
	await("cannot reload")
	must(t, errors.Join(os.WriteFile(trusted, authority, 0o600), feed.Process.Signal(syscall.SIGHUP)))
	await("reloaded the credentials")
	s.commit(client.NewTxn().Set("second", "1"))
	if said := await(`"second"`); bytes.Count(said, []byte(`["SET","first",`)) != 1 {
		t.Errorf("a line came twice:\n%s", said)
	}
}
