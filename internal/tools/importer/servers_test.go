package importer

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

// restartRedis brings the source back at its address, empty unless the flags name its folder.
func (s *sides) restartRedis(flags ...string) {
	s.run(s.redis, "CONFIG SET port 6389")
	s.redis.ShutdownNoSave(s.Context())
	s.redis = s.startRedis("6380", flags...)
}

// startReplica returns once it has the key "wallet".
func (s *sides) startReplica(port, masterPort string) *redis.Client {
	replica := s.startRedis(port, "--replicaof", s.host, masterPort, "--replica-announce-ip", s.host, "--repl-diskless-sync-delay", "0")
	s.await(func() bool { return replica.Exists(s.Context(), "wallet").Val() == 1 })
	return replica
}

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

// newCluster gives the source every slot but one, and returns the master of that one.
func newCluster(t *testing.T) (s *sides, other *redis.Client) {
	s = newSides(t, "--cluster-enabled", "yes")
	other = s.startRedis("6381", "--cluster-enabled", "yes")
	s.run(other, "CLUSTER ADDSLOTS 0", "CLUSTER SET-CONFIG-EPOCH 2")
	s.run(s.redis, "CLUSTER ADDSLOTSRANGE 1 16383", "CLUSTER SET-CONFIG-EPOCH 1", "CLUSTER MEET "+s.host+" 6381")
	s.awaitCluster(s.redis, other)
	s.otherMasters = []*redis.Client{other}
	s.run(s.redis, "MSET {ann}a 1 {ann}b 1")
	return s, other
}

func (s *sides) awaitCluster(nodes ...*redis.Client) {
	for _, r := range nodes {
		s.await(func() bool {
			info := r.ClusterInfo(s.Context()).Val()
			return strings.Contains(info, "cluster_state:ok") && strings.Contains(info, fmt.Sprint("cluster_known_nodes:", len(nodes))) &&
				!strings.Contains(r.ClusterNodes(s.Context()).Val(), "handshake")
		})
	}
}

// clusterMessages returns how many a master has sent or received on the cluster's bus.
func (s *sides) clusterMessages(r *redis.Client, way string) (count int) {
	_, figure, _ := strings.Cut(r.ClusterInfo(s.Context()).Val(), "cluster_stats_messages_"+way+":")
	_, err := fmt.Sscan(figure, &count)
	must(s, err)
	return count
}

func (s *sides) setSlot(tag, how string, node *redis.Client) string {
	return fmt.Sprintln("CLUSTER SETSLOT", s.redis.ClusterKeySlot(s.Context(), tag).Val(), how, node.Do(s.Context(), "CLUSTER", "MYID").Val())
}
