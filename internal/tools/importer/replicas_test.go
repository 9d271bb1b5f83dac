package importer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

// startLink leads from port 6390 to the source. Once it is cut, its first connection drops all, and neither end is told.
func (s *sides) startLink() (cut *atomic.Bool) {
	cut = new(atomic.Bool)
	listener, err := net.Listen("tcp", net.JoinHostPort(s.host, "6390"))
	must(s, err)
	s.Cleanup(func() { listener.Close() })
	ended, master := s.Context().Done(), s.redis.Options().Addr
	relay := func(from, to net.Conn, cut *atomic.Bool) {
		for buffer := make([]byte, 4096); ; {
			n, err := from.Read(buffer)
			if err != nil || cut.Load() {
				break
			}
			to.Write(buffer[:n])
		}
		<-ended
		to.Close()
	}
	go func() {
		for cut := cut; ; cut = new(atomic.Bool) {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", master); err == nil {
				go relay(near, far, cut)
				go relay(far, near, cut)
			}
		}
	}()
	return cut
}

func (f *following) expectTwoMasters() {
	f.Helper()
	f.await(func() bool { return errors.Is(f.status.Load().Trouble, errTwoMasters) })
	if status, _ := f.stop(); status.State == Safe {
		f.Error(status)
	}
}

func TestAPromotedReplicaThatIsStillListedEndsTheSafety(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0", "--repl-timeout", "9000")
	s.run(s.redis, "SET wallet 1")
	cut := s.startLink()
	replica := s.startReplica("6381", "6390")
	f := s.follow()
	f.reach(Safe)
	cut.Store(true)
	s.run(replica, "REPLICAOF NO ONE", "SET wallet 2")
	f.expectTwoMasters()
}

func TestAPromotedReplicaOfAReplicaEndsTheSafety(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1")
	s.startReplica("6381", "6380")
	second := s.startReplica("6382", "6381")
	f := s.follow()
	f.reach(Safe)
	s.run(second, "REPLICAOF NO ONE", "SET wallet 2")
	f.expectTwoMasters()
}

func TestATakeoverThatNoMasterHearsOfEndsTheSafety(t *testing.T) {
	s := newSides(t)
	promoted := s.startRedis("6381")
	src := &source{nodes: map[string]string{s.redis.Options().Addr: "", promoted.Options().Addr: ""}, shards: []*shard{{addr: s.redis.Options().Addr}}}
	o, err := loadOrigin(s.Dir+"/source.json", s.Source)
	must(t, err)
	s.await(func() bool { return errors.Is(o.accept(t.Context(), src), errTwoMasters) })
}

func TestAGivenReplicaThatDetachesIsNotFollowed(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "9000", "--repl-timeout", "9999")
	s.run(s.redis, "SET wallet 1")
	replica := s.startReplica("6381", "6380")
	s.Source.InitAddress = []string{replica.Options().Addr}
	f := s.follow()
	f.reach(Safe)
	s.run(replica, "REPLICAOF NO ONE", "DEL wallet")
	f.expectTwoMasters()
	s.expectInPicket(s.dump(s.redis))
}

func TestAReplicaThatWasNeverSeenEndsTheSafety(t *testing.T) {
	for name, c := range map[string]struct {
		firstRun, reset bool
		doubted         string
	}{
		"before the first run":           {false, false, "earlier"},
		"before that, and with a reset":  {false, true, "earlier"},
		"between runs, and with a reset": {true, true, "unseen"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSides(t, "--repl-diskless-sync-delay", "0")
			s.run(s.redis, "SET wallet 1")
			if c.firstRun {
				f := s.follow()
				f.reach(Safe)
				f.stop()
			}
			s.run(s.startReplica("6381", "6380"), "REPLICAOF NO ONE", "SET wallet 2")
			s.await(func() bool { return strings.Contains(s.redis.Info(t.Context()).Val(), "connected_slaves:0") })
			if c.reset {
				s.run(s.redis, "CONFIG RESETSTAT")
			}
			f := s.follow()
			if status := f.reach(Incomplete); !slices.Equal(status.Doubted, []string{c.doubted}) {
				t.Error(status)
			}
			s.run(s.redis, "SET wallet 3")
			if c.firstRun {
				f.reach(Incomplete)
			} else {
				f.reach(Safe)
			}
		})
	}
}

func TestAReplicaThatIsCutOffIsNotImported(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	s.run(s.redis, "SET wallet 1")
	cut := s.startLink()
	s.Source.InitAddress = []string{s.startReplica("6381", "6390").Options().Addr}
	cut.Store(true)
	s.run(s.redis, "SET wallet 2")
	if result, err := Run(t.Context(), s.Options); !errors.Is(err, errUnsynced) {
		t.Errorf("got %+v and %v", result, err)
	}
}

func TestAKeyThatIsNamedBeforeItsFirstCopyClearsNoDoubt(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0", "--enable-debug-command", "yes")
	s.run(s.redis, "SET wallet 1", "DEBUG SET-ACTIVE-EXPIRE 0")
	other := redis.NewClient(&redis.Options{Addr: s.redis.Options().Addr, DB: 1})
	defer other.Close()
	s.run(s.startReplica("6381", "6380"), "REPLICAOF NO ONE", "SET wallet 2")
	s.await(func() bool { return strings.Contains(s.redis.Info(t.Context()).Val(), "connected_slaves:0") })
	s.repeat(s.redis, 3*wallets, "'SET', 'wallet' .. i, 100")
	s.repeat(other, 3*wallets, "'SET', 'wallet' .. i, 100, 'PX', 1")
	// Picket is first dialled after the watch has begun. Redis names each key that is then found to have run out.
	s.Picket.DialCtxFn = func(ctx context.Context, addr string, dialer *net.Dialer, _ *tls.Config) (net.Conn, error) {
		other.Scan(ctx, 0, "", 100*wallets)
		return dialer.DialContext(ctx, "tcp", addr)
	}
	s.follow().reach(Incomplete)
}
