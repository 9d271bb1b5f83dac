package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/redis/rueidis"
)

// Redis does not record why a key has gone: a client's DEL looks like a restart, an eviction or a dropped slot.
// So a run is tied to the servers as it found them. Every read ends by asking whether they still stand so, and any
// change ends the run. Nothing is inferred across a change: the next run asks the user.

var (
	errSourceChanged = errors.New("the source has changed: a server restarted, failed over, was flushed, evicted keys " +
		"or had its statistics reset, or slots or databases moved")
	errOpenSlot = errors.New("a slot is being moved, so its keys could be missed; let that end, or see `redis-cli --cluster fix`")
	errMayEvict = refuse("it may evict keys, also to make room for the import's replies; set its maxmemory-policy to noeviction")
)

// upheavals are the commands that can take keys from a server, or give it others, with no client's write to those keys.
var upheavals = []string{"flushall", "flushdb", "swapdb", "replicaof", "slaveof", "failover", "migrate", "restore-asking",
	"cluster|setslot", "cluster|addslots", "cluster|addslotsrange", "cluster|reset", "cluster|flushslot"}

// askStanding returns the requests for standingIn. Redis 6 gives one section of INFO at a time.
func (s *shard) askStanding() [][]string {
	if s.isPicket {
		return [][]string{{"INFO", "server"}}
	}
	requests := [][]string{{"INFO", "server"}, {"INFO", "replication"}, {"INFO", "stats"}, {"INFO", "commandstats"}}
	if s.inCluster {
		requests = append(requests, []string{"CLUSTER", "NODES"})
	}
	return requests
}

// standingIn returns a text that stays the same for as long as only clients' writes and deadlines change a server's keys.
func (s *shard) standingIn(replies []rueidis.RedisResult) (string, error) {
	var text strings.Builder
	for _, reply := range replies {
		part, err := reply.ToString()
		if err != nil {
			return "", err
		}
		text.WriteString(part + "\n")
	}
	info := infoIn(text.String())
	if s.isPicket {
		return info["run_id"], nil
	}
	facts := factsIn(info)
	if s.inCluster {
		nodes, _ := replies[len(replies)-1].ToString()
		held, err := epochAndSlots(nodes)
		if err != nil {
			return "", err
		}
		facts = append(facts, held...)
	}
	return strings.Join(facts, " "), nil
}

// factsIn returns the part of a standing that INFO gives.
func factsIn(info map[string]string) []string {
	facts := []string{info["run_id"], info["role"], info["evicted_keys"], info["cmdstat_config|resetstat"], markIn(info)}
	if info["role"] == "master" {
		facts = append(facts, info["total_net_repl_input_bytes"]) // It grows only while the server is a replica.
	} else {
		facts = append(facts, info["master_replid"])
	}
	for _, name := range upheavals {
		facts = append(facts, fmt.Sprint(integer(parseFields(info["cmdstat_"+name])["calls"]))) // A refused call makes a line with 0.
	}
	return facts
}

// epochAndSlots reads a node's own line of CLUSTER NODES. It fails if a slot is on its way to or from the node,
// since the slot's keys may then be at either end.
func epochAndSlots(nodes string) ([]string, error) {
	for line := range strings.Lines(nodes) {
		if fields := strings.Fields(line); len(fields) >= 8 && strings.Contains(fields[2], "myself") {
			if slices.ContainsFunc(fields[8:], func(slots string) bool { return slots[0] == '[' }) {
				return nil, errOpenSlot
			}
			return append([]string{fields[6]}, fields[8:]...), nil
		}
	}
	return nil, errors.New("CLUSTER NODES does not list the node itself")
}

// scan is pipeline for reads whose replies count only if the server stands as it did when the run began.
// A connection may be made anew at any time, and may then reach another process.
func (s *shard) scan(ctx context.Context, requests ...[]string) ([]rueidis.RedisResult, error) {
	if s.anyProcess {
		return s.pipeline(ctx, requests...), nil
	}
	replies := s.pipeline(ctx, slices.Concat(requests, s.askStanding())...)
	standing, err := s.standingIn(replies[len(requests):])
	if err == nil && standing != s.standing {
		err = s.expectCluster(ctx)
	}
	if err == nil && s.watch != nil {
		err = s.watch.check(ctx, s)
	}
	return replies[:len(requests)], err
}

// id names the source as it stands, for --same-source. A word that is given for one ID covers no later change.
func (src *source) id(salt string) string {
	return fmt.Sprintf("%016x", xxhash.Sum64String(src.layout+salt))
}

func refuseIfMayEvict(info map[string]string) error {
	if integer(info["maxmemory"]) > 0 && cmp.Or(info["maxmemory_policy"], "noeviction") != "noeviction" {
		return errMayEvict
	}
	return nil
}

// integer reads a number of INFO, which is 0 if the server gives none.
func integer(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

// markIn returns the count of SCANs that have failed, or "" for none.
func markIn(stats map[string]string) string {
	return strings.TrimLeft(parseFields(stats["cmdstat_scan"])["failed_calls"], "0")
}

// mark makes any reset of a server's statistics show in its standing, so that a reset cannot hide a SWAPDB or a MIGRATE.
// It sends SCANs with a bad cursor, which no program sends. Their number is random, so that another follower's mark
// does not pass for one that was wiped. A mark that is there is kept, or two followers would end each other's runs.
func (s *shard) mark(ctx context.Context) error {
	stats, err := parseInfo(s.do(ctx, "INFO", "commandstats"))
	if err == nil && markIn(stats) == "" {
		s.pipeline(ctx, slices.Repeat([][]string{{"SCAN", "picket-import"}}, 2+rand.IntN(1000))...)
		stats, err = parseInfo(s.do(ctx, "INFO", "commandstats"))
	}
	if err == nil && markIn(stats) == "" {
		err = fmt.Errorf("%s does not count SCANs that fail, so a reset of its statistics could not be noticed", s.addr)
	}
	return err
}
