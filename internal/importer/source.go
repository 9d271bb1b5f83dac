package importer

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/rueidis"
)

// patience bounds each request, to either side.
const patience = time.Minute

// source is a Redis, or the masters of a Redis Cluster.
type source struct {
	shards []*shard
	// layout names each master's process and slots. A cursor is good only for as long as those stay the same.
	layout         string
	keys           int64
	otherDatabases []string
}

// shard is one master.
type shard struct {
	addr string
	conn rueidis.Client
	// Redis tells a key's deadline from 7.0 on, and before that only the time left. Fields have deadlines from 7.4 on.
	tellsDeadlines, hasFieldDeadlines bool
}

func openSource(ctx context.Context, options rueidis.ClientOption) (_ *source, err error) {
	seed, err := dialShard(ctx, options, options.InitAddress[0])
	if err != nil {
		return nil, err
	}
	defer seed.conn.Close()
	masters, err := seed.masters(ctx)
	if err != nil {
		return nil, err
	}
	src := &source{layout: fmt.Sprintf("db%d\n", options.SelectDB)}
	for _, addr := range slices.Sorted(maps.Keys(masters)) {
		if err := src.add(ctx, options, addr, masters[addr]); err != nil {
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
	info, err := s.info(ctx)
	if err != nil {
		return err
	}
	slices.Sort(slots)
	src.layout += fmt.Sprintln(addr, info["run_id"], slots)
	for _, name := range slices.Sorted(maps.Keys(info)) {
		if strings.HasPrefix(info[name], "keys=") && name != fmt.Sprint("db", options.SelectDB) {
			src.otherDatabases = append(src.otherDatabases, name)
		}
	}
	keys, err := s.do(ctx, "DBSIZE").AsInt64()
	src.keys += keys
	return err
}

func (src *source) close() {
	for _, s := range src.shards {
		s.conn.Close()
	}
}

func dialShard(ctx context.Context, options rueidis.ClientOption, addr string) (s *shard, err error) {
	options.InitAddress, options.ForceSingleClient = []string{addr}, true
	options.AlwaysRESP2, options.DisableCache, options.DisableRetry = true, true, true
	s = &shard{addr: addr}
	if s.conn, err = rueidis.NewClient(options); err != nil {
		return nil, err
	}
	if s.tellsDeadlines, err = s.knows(ctx, "PEXPIRETIME"); err == nil {
		s.hasFieldDeadlines, err = s.knows(ctx, "HPEXPIRETIME")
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
	text, err := s.do(ctx, "INFO").ToString()
	info := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		info[name] = value
	}
	return info, err
}

// masters returns the ranges of slots of each master, by its address. A Redis that is no cluster is its own master.
func (s *shard) masters(ctx context.Context) (map[string][]string, error) {
	if info, err := s.info(ctx); err != nil || info["cluster_enabled"] != "1" {
		return map[string][]string{s.addr: nil}, err
	}
	ranges, err := s.do(ctx, "CLUSTER", "SLOTS").ToArray()
	if err != nil {
		return nil, err
	}
	masters, uncovered := map[string][]string{}, int64(16384)
	for _, r := range ranges {
		// Each is its first slot, its last, and then its master's host and port.
		parts, _ := r.ToArray()
		var master []rueidis.RedisMessage
		if len(parts) >= 3 {
			master, _ = parts[2].ToArray()
		}
		if len(master) < 2 {
			return nil, fmt.Errorf("CLUSTER SLOTS lists %s", r.String())
		}
		first, _ := parts[0].AsInt64()
		last, _ := parts[1].AsInt64()
		host, _ := master[0].ToString()
		port, _ := master[1].AsInt64()
		if host == "" { // A node may not know its own address.
			host, _, _ = net.SplitHostPort(s.addr)
		}
		addr := net.JoinHostPort(host, strconv.FormatInt(port, 10))
		masters[addr] = append(masters[addr], fmt.Sprint(first, "-", last))
		uncovered -= last - first + 1
	}
	if uncovered != 0 {
		return nil, fmt.Errorf("%d of the cluster's slots have no master", uncovered)
	}
	return masters, nil
}

// Deadlines are in milliseconds since 1970, or else one of these, as in Redis.
const (
	noDeadline = -1
	noSuchKey  = -2
)

// read sends a request, and asks for the key's deadline right behind it.
func (s *shard) read(ctx context.Context, key string, request ...string) (reply rueidis.RedisResult, deadline int64, err error) {
	if s.tellsDeadlines {
		replies := s.pipeline(ctx, request, []string{"PEXPIRETIME", key})
		deadline, err = replies[1].AsInt64()
		return replies[0], deadline, err
	}
	// The time comes second, so that the sum errs late.
	replies := s.pipeline(ctx, request, []string{"PTTL", key}, []string{"TIME"})
	left, err := replies[1].AsInt64()
	if err != nil || left < 0 {
		return replies[0], left, err
	}
	now, err := replies[2].AsIntSlice()
	if err != nil {
		return replies[0], 0, err
	}
	return replies[0], now[0]*1000 + now[1]/1000 + left, nil
}
