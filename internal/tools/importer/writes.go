package importer

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// countWrites returns how many write commands the masters have run, also in scripts, and in any database. The keys
// cannot show that: a lock that is taken and freed leaves nothing, and a short-lived key looks like one that ran out.
// A Picket keeps no such count. A read-only replica's is left out, since each expiry on its master reaches it as a write.
func (src *source) countWrites(ctx context.Context) (int64, error) {
	var total atomic.Int64
	var group errgroup.Group
	for _, s := range src.shards {
		if !s.isPicket && !s.isReadOnly {
			group.Go(func() error { return s.addWrites(ctx, &total) })
		}
	}
	err := group.Wait()
	return total.Load(), err
}

func (s *shard) addWrites(ctx context.Context, total *atomic.Int64) error {
	stats, err := parseInfo(s.do(ctx, "INFO", "commandstats"))
	if err != nil {
		return err
	}
	count, err := s.writesIn(ctx, stats)
	total.Add(count)
	return err
}

func (s *shard) writesIn(ctx context.Context, stats map[string]string) (count int64, _ error) {
	for name, fields := range stats {
		command, isCommand := strings.CutPrefix(name, "cmdstat_")
		if !isCommand {
			continue
		}
		if writes, err := s.isWrite(ctx, command); err != nil {
			return 0, err
		} else if writes {
			count += integer(parseFields(fields)["calls"])
		}
	}
	return count, nil
}

func (s *shard) isWrite(ctx context.Context, command string) (bool, error) {
	if writes, known := s.writeCommands[command]; known {
		return writes, nil
	}
	infos, err := s.do(ctx, "COMMAND", "INFO", command).ToArray()
	if err != nil || len(infos) != 1 {
		return false, err
	}
	var flags []string
	if parts, _ := infos[0].ToArray(); len(parts) > 2 { // A command that has been renamed has none.
		flags, _ = parts[2].AsStrSlice()
	}
	s.writeCommands[command] = slices.Contains(flags, "write")
	return s.writeCommands[command], nil
}
