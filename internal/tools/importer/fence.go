package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"
)

// Silence does not show that the writers have stopped, or that they write to the servers that are followed. So the
// operator puts up a fence, through the clients' own address: min-replicas-to-write, set so high that Redis refuses
// every write. If the clients use another server, such as a promoted replica, the fence lands there and is never seen.

// fenceHeight is more replicas than any master has. A lower setting may be the source's everyday one, under which a
// master refuses writes just when its replica has been cut off and promoted.
const fenceHeight = 99

// replicaPatience is short, since a replica that has left is most often dead, and each verdict waits for it.
const replicaPatience = 300 * time.Millisecond

var errPromoted = errors.New("has been promoted, and may be taking the writes; give --from the address that your clients write to")

// fence finds out whether a source refuses writes.
type fence struct {
	source  *source
	masters []fencedMaster
}

type fencedMaster struct {
	*shard
	// wasUnset says that this run has seen it with no min-replicas-to-write, so that a setting is somebody's later act.
	wasUnset bool
	// streams are its replication IDs, and replicas the addresses that it has listed, during this run.
	streams, replicas map[string]bool
}

func newFence(src *source) *fence {
	f := &fence{source: src}
	for _, s := range src.shards {
		f.masters = append(f.masters, fencedMaster{shard: s, streams: map[string]bool{}, replicas: map[string]bool{}})
	}
	return f
}

// gap returns why writes may still come, or "" if every master refuses them.
func (f *fence) gap(ctx context.Context) (string, error) {
	gaps := make([]string, len(f.masters))
	var group errgroup.Group
	for i := range f.masters {
		group.Go(func() (err error) {
			if gaps[i], err = f.masters[i].gap(ctx, f.source); err != nil {
				return fmt.Errorf("reading the source %s: %w", f.masters[i].addr, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return cmp.Or(gaps...), err
}

func (m *fencedMaster) gap(ctx context.Context, src *source) (string, error) {
	info, err := parseInfo(m.do(ctx, "INFO", "replication"))
	if err != nil {
		return "", err
	}
	m.streams[info["master_replid"]] = true
	for i := 0; info[fmt.Sprint("slave", i)] != ""; i++ {
		if fields := parseFields(info[fmt.Sprint("slave", i)]); fields["port"] != "0" { // A backup listens on no port.
			m.replicas[net.JoinHostPort(fields["ip"], fields["port"])] = true
		}
	}
	open := m.addr + " still takes writes"
	good, isSet := info["min_slaves_good_slaves"] // Redis gives this only while the setting is in force.
	if !isSet {
		m.wasUnset = true
		return open, nil
	}
	setting, err := m.do(ctx, "CONFIG", "GET", "min-replicas-to-write").AsStrMap()
	if _, isRefused := rueidis.IsRedisErr(err); isRefused || err == nil && len(setting) == 0 {
		return m.probe(ctx, src, open)
	} else if height := integer(setting["min-replicas-to-write"]); height < fenceHeight || height <= integer(good) {
		return fmt.Sprintf("%s has min-replicas-to-write %d, and not %d", m.addr, height, fenceHeight), err
	}
	return "", nil
}

// probe is for a service that withholds CONFIG. Its write is empty, so it changes nothing if it runs.
func (m *fencedMaster) probe(ctx context.Context, src *source, open string) (string, error) {
	if !m.wasUnset {
		return m.addr + " withholds CONFIG GET, and had min-replicas-to-write before this run; allow that command, or first set it to 0", nil
	}
	key := "picket-import:0"
	for i := 1; src.shardOf(key) != m.shard; i++ {
		key = fmt.Sprint("picket-import:", i)
	}
	err := m.do(ctx, "SETRANGE", key, "0", "").Error()
	switch refusal, isRefused := rueidis.IsRedisErr(err); {
	case !isRefused:
		return open, err
	case strings.HasPrefix(refusal.Error(), "NOREPLICAS"):
		return "", nil
	}
	return fmt.Sprintf("%s does not show whether it takes writes; allow CONFIG GET, or SETRANGE on picket-import:* (%v)", m.addr, err), nil
}

// checkReplicas fails if one that this run has seen is now a master with the source's data. It is for an operator
// who fences every server, and so also one that the clients have left. A replica that does not answer passes.
func (f *fence) checkReplicas(ctx context.Context, options rueidis.ClientOption) error {
	var group errgroup.Group
	for _, m := range f.masters {
		for _, addr := range slices.Collect(maps.Keys(m.replicas)) {
			group.Go(func() error {
				info, _ := askInfo(ctx, reaching(options, addr, f.source.nodes[addr]), addr, replicaPatience)
				if info["role"] == "master" && m.streams[info["master_replid2"]] {
					return fmt.Errorf("the replica %s %w", addr, errPromoted)
				}
				return nil
			})
		}
	}
	return group.Wait()
}
