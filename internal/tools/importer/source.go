package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// patience bounds each request, to either side.
const patience = time.Minute

var (
	errUnsynced = errors.New("it is a replica that is out of touch with its master, so it may lack keys; wait for it, or give the master as --from")
	errDisputed = errors.New("the source's nodes disagree on who is a master, as after a failover, so keys could be missed; wait, or give another node as --from")
)

// source is a Redis, or the masters of a Redis Cluster.
type source struct {
	shards []*shard
	// layout has each master's standing. A cursor is good only for as long as those stay the same.
	layout string
	// owners is the first node's word on who has each slot.
	owners map[string]string
	// writes changes whenever a master is written to, and sometimes when none is.
	writes         string
	keys           int64
	otherDatabases []string
	// bySlot and nodes are nil outside a cluster.
	bySlot []*shard
	nodes  map[string]string
	// writesBefore is set by openCaughtUp. The source has all of those writes.
	writesBefore int64
	// master is the address of a replica's.
	master string
}

func (src *source) shardOf(key string) *shard {
	if src.bySlot == nil {
		return src.shards[0]
	}
	return src.bySlot[view.SlotOf([]byte(key))]
}

// beginReads is quickest if the keys of each shard lie together.
func (src *source) beginReads(ctx context.Context, keys []string) (all []beginning) {
	for len(keys) > 0 {
		s, count := src.shardOf(keys[0]), 1
		for count < len(keys) && src.shardOf(keys[count]) == s {
			count++
		}
		all, keys = append(all, s.beginReads(ctx, keys[:count])...), keys[count:]
	}
	return all
}

// shard is one master, or all of a Picket.
type shard struct {
	addr, runID                     string
	conn                            rueidis.Client
	options                         rueidis.ClientOption // that conn was made with
	isPicket, isReadOnly, inCluster bool
	// standing is as the run found it.
	standing string
	// watch is a follower's, once that has begun.
	watch *watch
	// writeCommands says which of those that it has been asked about are writes.
	writeCommands map[string]bool
	// anyProcess says that its cursors need no check of whose they are.
	anyProcess bool
	// nodes has the name, or "", that each address in its cluster announces. It is set by masters.
	nodes map[string]string
	// cluster is a Picket's, if it tells. Its cursors are then good on any of its nodes.
	cluster string
	// Redis tells a key's deadline from 7.0 on, and before that only the time left. Fields have deadlines from 7.4 on.
	tellsDeadlines, hasFieldDeadlines bool
}

func openSource(ctx context.Context, options rueidis.ClientOption) (*source, error) {
	return openSourceAt(ctx, options, options.InitAddress[0], "")
}

// openSourceAt begins at any of the servers, which may have announced a name.
func openSourceAt(ctx context.Context, options rueidis.ClientOption, addr, name string) (*source, error) {
	seed, err := dialShard(ctx, reaching(options, addr, name), addr)
	if err != nil {
		return nil, err
	}
	defer seed.conn.Close()
	masters, owners, err := seed.masters(ctx)
	if err != nil {
		return nil, err
	}
	src := &source{layout: fmt.Sprintf("db%d\n", options.SelectDB), owners: owners, nodes: seed.nodes}
	if seed.isPicket { // A tour of its masters would miss keys if a head moved. Any node can scan and read all.
		delete(masters, seed.addr)
		src.keys, masters = countKeys(ctx, options, masters), map[string][]string{seed.addr: nil}
	}
	for _, addr := range slices.Sorted(maps.Keys(masters)) {
		if err := src.add(ctx, reaching(options, addr, seed.nodes[addr]), addr, masters[addr]); err != nil {
			src.close()
			return nil, fmt.Errorf("%s: %w", addr, err)
		}
	}
	return src, nil
}

func (src *source) add(ctx context.Context, options rueidis.ClientOption, addr string, slots []string) error {
	s, err := dialShard(ctx, options, addr)
	if err != nil {
		return err
	}
	src.shards = append(src.shards, s)
	s.inCluster = slots != nil
	// The standing comes first, so that any change after the checks below ends the run.
	if s.standing, err = s.standingIn(s.pipeline(ctx, s.askStanding()...)); err != nil {
		return err
	}
	info, err := s.info(ctx)
	if err = cmp.Or(err, refuseIfMayEvict(info)); err != nil {
		return err
	}
	if !s.isPicket && info["role"] == "slave" { // So is a master that has failed over, and it comes back empty.
		src.master = net.JoinHostPort(info["master_host"], info["master_port"])
		if info["master_link_status"] != "up" {
			return errUnsynced
		}
	}
	if s.inCluster {
		src.assign(s, slots)
		// An old master may be back, empty, and not yet know that it has been replaced. The others do.
		if _, owners, err := s.masters(ctx); err != nil {
			return err
		} else if !maps.Equal(owners, src.owners) {
			return errDisputed
		}
	}
	s.runID, s.isReadOnly = info["run_id"], info["slave_read_only"] == "1"
	if s.cluster, err = s.askCluster(ctx); err != nil {
		return err
	}
	src.layout += fmt.Sprintln(addr, cmp.Or(s.cluster, s.standing))
	src.writes += fmt.Sprintln(info["rdb_last_save_time"], info["rdb_changes_since_last_save"])
	if info["rdb_changes_since_last_save"] == "" { // Picket does not say, so it may have been written to.
		src.writes += rand.Text()
	}
	for _, name := range slices.Sorted(maps.Keys(info)) {
		if strings.HasPrefix(info[name], "keys=") && name != fmt.Sprint("db", options.SelectDB) {
			src.otherDatabases = append(src.otherDatabases, name)
		}
	}
	keys, err := s.do(ctx, "DBSIZE").AsInt64()
	src.keys += keys
	return err
}

func (src *source) assign(s *shard, ranges []string) {
	if src.bySlot == nil {
		src.bySlot = make([]*shard, view.SlotCount)
	}
	for _, slots := range ranges {
		var first, last view.Slot
		fmt.Sscanf(slots, "%d-%d", &first, &last)
		for slot := first; slot <= min(last, view.SlotCount-1); slot++ {
			src.bySlot[slot] = s
		}
	}
}

// askCluster returns "" for a Redis, and for a Picket that refuses its feed.
func (s *shard) askCluster(ctx context.Context) (string, error) {
	if !s.isPicket {
		return "", nil
	}
	page, err := s.do(ctx, "PICKET", "FEED", "0", "NEWEST", "COUNT", "0").ToArray()
	if refusal, refused := rueidis.IsRedisErr(err); refused && !refusal.IsTryAgain() && !strings.HasPrefix(refusal.Error(), "UNAVAILABLE") {
		return "", nil
	} else if err != nil || len(page) == 0 {
		return "", err
	}
	cursor, err := page[0].ToString()
	return stampOf(cursor), err
}

// expectCluster is for a connection that has reached another process, as one to a load balancer may.
func (s *shard) expectCluster(ctx context.Context) error {
	if s.cluster == "" {
		return errSourceChanged
	}
	cluster, err := s.askCluster(ctx)
	if err == nil && cluster != s.cluster {
		return errSourceChanged
	}
	return err
}

// countKeys is only for the progress bar, so it passes over a master that does not answer.
func countKeys(ctx context.Context, options rueidis.ClientOption, masters map[string][]string) (total int64) {
	for addr := range masters {
		if s, err := dialShard(ctx, options, addr); err == nil {
			keys, _ := s.do(ctx, "DBSIZE").AsInt64()
			total += keys
			s.conn.Close()
		}
	}
	return total
}

func (src *source) close() {
	for _, s := range src.shards {
		s.conn.Close()
	}
}

// connect asks the server nothing about itself.
func connect(options rueidis.ClientOption, addr string) (s *shard, err error) {
	options.InitAddress, options.ForceSingleClient = []string{addr}, true
	options.AlwaysRESP2, options.DisableCache, options.DisableRetry = true, true, true
	s = &shard{addr: addr, options: options, writeCommands: map[string]bool{}}
	s.conn, err = rueidis.NewClient(options)
	return s, err
}

func dialShard(ctx context.Context, options rueidis.ClientOption, addr string) (s *shard, err error) {
	if s, err = connect(options, addr); err != nil {
		return nil, err
	}
	if s.tellsDeadlines, err = s.knows(ctx, "PEXPIRETIME"); err == nil {
		s.hasFieldDeadlines, err = s.knows(ctx, "HPEXPIRETIME")
	}
	if err == nil {
		var info map[string]string
		info, err = parseInfo(s.do(ctx, "INFO", "server"))
		s.isPicket = info["server_name"] == "picket"
	}
	if err != nil {
		s.conn.Close()
	}
	return s, err
}

func (s *shard) do(ctx context.Context, words ...string) rueidis.RedisResult {
	return s.pipeline(ctx, words)[0]
}

func (s *shard) pipeline(ctx context.Context, requests ...[]string) []rueidis.RedisResult {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var commands rueidis.Commands
	for _, words := range requests {
		commands = append(commands, s.conn.B().Arbitrary(words[0]).Args(words[1:]...).Build())
	}
	return s.conn.DoMulti(ctx, commands...)
}

func (s *shard) knows(ctx context.Context, command string) (bool, error) {
	infos, err := s.do(ctx, "COMMAND", "INFO", command).ToArray()
	return len(infos) == 1 && infos[0].IsArray(), err
}

func (s *shard) info(ctx context.Context) (map[string]string, error) {
	return parseInfo(s.do(ctx, "INFO"))
}

func parseInfo(reply rueidis.RedisResult) (map[string]string, error) {
	text, err := reply.ToString()
	return infoIn(text), err
}

func infoIn(text string) map[string]string {
	info := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		info[name] = value
	}
	return info
}

// parseFields reads a value of INFO such as "calls=2,usec=7".
func parseFields(text string) map[string]string {
	fields := map[string]string{}
	for field := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(field, "=")
		fields[name] = value
	}
	return fields
}

// masters returns the ranges of slots of each master, by its address, and the ID of each range's master. A Redis that is no cluster is its own master.
func (s *shard) masters(ctx context.Context) (masters map[string][]string, owners map[string]string, _ error) {
	if info, err := s.info(ctx); err != nil || info["cluster_enabled"] != "1" {
		return map[string][]string{s.addr: nil}, nil, err
	}
	return s.clusterMasters(ctx)
}

func (s *shard) clusterMasters(ctx context.Context) (masters map[string][]string, owners map[string]string, _ error) {
	ranges, err := s.do(ctx, "CLUSTER", "SLOTS").ToArray()
	if err != nil {
		return nil, nil, err
	}
	masters, owners, s.nodes = map[string][]string{}, map[string]string{}, map[string]string{}
	uncovered := int64(16384)
	for _, r := range ranges {
		// Each is its first slot, its last, and then its master's host, port and ID.
		parts, _ := r.ToArray()
		var master []rueidis.RedisMessage
		if len(parts) >= 3 {
			master, _ = parts[2].ToArray()
		}
		if len(master) < 2 {
			return nil, nil, fmt.Errorf("CLUSTER SLOTS lists %s", r.String())
		}
		first, _ := parts[0].AsInt64()
		last, _ := parts[1].AsInt64()
		addr := s.noteNode(master)
		for _, part := range parts[3:] {
			if replica, _ := part.ToArray(); len(replica) >= 2 {
				s.noteNode(replica)
			}
		}
		slots := fmt.Sprint(first, "-", last)
		masters[addr] = append(masters[addr], slots)
		if len(master) > 2 {
			owners[slots], _ = master[2].ToString()
		}
		uncovered -= last - first + 1
	}
	if uncovered != 0 {
		return nil, nil, fmt.Errorf("%d of the cluster's slots have no master", uncovered)
	}
	return masters, owners, nil
}

// noteNode takes a node of CLUSTER SLOTS, and returns its address.
func (s *shard) noteNode(node []rueidis.RedisMessage) string {
	host, _ := node[0].ToString()
	port, _ := node[1].AsInt64()
	if host == "" { // A node may not know its own address.
		host, _, _ = net.SplitHostPort(s.addr)
	}
	var more map[string]string
	if len(node) > 3 {
		more, _ = node[3].AsStrMap()
	}
	addr := net.JoinHostPort(host, strconv.FormatInt(port, 10))
	s.nodes[addr] = more["hostname"]
	return addr
}
