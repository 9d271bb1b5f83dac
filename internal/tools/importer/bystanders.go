package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/redis/rueidis"
)

// A replica gets each migrated key as a DEL, so an heir cannot tell what its ancestor gave away. The receiver can, and it
// need have no slots. So after a failover every other node of the cluster must show that it has taken part in no move.

// peer is a line of CLUSTER NODES.
type peer struct {
	id, addr, name string
	// isSpare says that it is a master with no slots, and is not known to have failed.
	isSpare bool
	// isStranger says that it has yet to end its handshake, so its ID is made up, and its address may be any server's.
	isStranger bool
}

func parsePeers(reply rueidis.RedisResult) (peers []peer, _ error) {
	nodes, err := reply.ToString()
	for line := range strings.Lines(nodes) {
		if fields := strings.Fields(line); len(fields) >= 8 {
			addr, rest, _ := strings.Cut(fields[1], "@")
			if i := strings.LastIndexByte(addr, ':'); strings.Count(addr, ":") > 1 {
				addr = "[" + addr[:i] + "]" + addr[i:]
			}
			flags, hasSlots := strings.Split(fields[2], ","), len(fields) > 8 && fields[8][0] != '['
			peers = append(peers, peer{fields[0], addr, strings.Split(rest+",", ",")[1],
				!hasSlots && !slices.Contains(flags, "slave") && !slices.Contains(flags, "fail"), slices.Contains(flags, "handshake")})
		}
	}
	return peers, err
}

// noteStandbys asks a Redis Cluster's replicas. It returns the address of one that has taken over where no master has heard of it.
// A silent one keeps its earlier counts. They only grow, so if they are the same later, they were the same at this look too.
func (now *sighting) noteStandbys(ctx context.Context, options rueidis.ClientOption, src *source, last sighting, unused []string) (promoted string) {
	now.Standbys = map[string]tenure{}
	maps.Copy(now.Standbys, last.Standbys)
	for process, held := range last.Holdings {
		if _, isMaster := src.holdings[process]; !isMaster {
			now.Standbys[process] = held.tenure
		}
	}
	replicas := slices.DeleteFunc(slices.Sorted(maps.Keys(src.nodes)), func(addr string) bool {
		return slices.Contains(unused, addr) || slices.ContainsFunc(src.shards, func(s *shard) bool { return s.addr == addr })
	})
	for i, info := range askAll(ctx, options, replicas, src.nodes) {
		if info["role"] == "master" {
			promoted = cmp.Or(promoted, replicas[i])
		} else if process := info["run_id"]; process != "" {
			now.Standbys[process] = tenureIn(info, "")
		}
	}
	return promoted
}

// noteBystanders completes a look at a Redis Cluster. It fails unless the masters are still unchanged after that,
// since a move in between would pass for one from before the look.
func (now *sighting) noteBystanders(ctx context.Context, options rueidis.ClientOption, src *source, last sighting) error {
	if len(src.peers) == 0 {
		return nil
	}
	var ids, addrs []string
	names := map[string]string{}
	for _, p := range src.peers {
		if !p.isSpare {
			now.Excused = append(now.Excused, p.id)
		} else if !p.isStranger {
			ids, addrs, names[p.addr] = append(ids, p.id), append(addrs, p.addr), p.name
		}
	}
	slices.Sort(now.Excused)
	now.Spares = map[string]string{}
	for i, info := range askAll(ctx, options, addrs, names) {
		now.Spares[ids[i]] = cmp.Or(info["run_id"], last.Spares[ids[i]])
	}
	for _, s := range src.shards {
		if _, err := s.scan(ctx); err != nil {
			return fmt.Errorf("%s: %w", s.addr, err)
		}
	}
	return nil
}

// bystandersKeptOut reports whether no master has been replaced since this look, or else no other node has moved a key or a slot.
func (then sighting) bystandersKeptOut(ctx context.Context, options rueidis.ClientOption, src *source) bool {
	unheard := maps.Clone(then.Holdings)
	maps.DeleteFunc(unheard, func(process string, _ holding) bool { return src.holdings[process].Slots != nil })
	if len(unheard) == 0 {
		return true
	}
	processes := map[string]string{} // of the nodes that must answer, by their IDs
	for _, p := range src.peers {
		isExcused := slices.Contains(then.Excused, p.id)
		info, err := askInfo(ctx, reaching(options, p.addr, p.name), p.addr, replicaPatience, "all")
		if err != nil && isExcused {
			continue
		}
		process := info["run_id"]
		if err != nil || !tenureIn(info, "").hasCountsOf(then.countsOf(process)) {
			return false
		}
		delete(unheard, process)
		if !isExcused {
			processes[p.id] = process
		}
	}
	// If a giver may be gone, only the receiver knows. It must not have restarted or left, and a newcomer cannot show that.
	return len(unheard) == 0 || maps.Equal(processes, then.Spares)
}

// countsOf returns zeros for a process that has not been seen, as at its start.
func (then sighting) countsOf(process string) tenure {
	if held, wasMaster := then.Holdings[process]; wasMaster {
		return held.tenure
	}
	return then.Standbys[process]
}
