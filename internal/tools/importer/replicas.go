package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A master is not told that its replica has been promoted, and may be taking the writes. So every server that has had its
// data must be accounted for: by its own word, by an acknowledgement that it has just sent, or by the user's word.

var errTwoMasters = errors.New("another server with the source's data is a master too, and may be taking the writes")

const (
	// replicaPatience is short, since a replica that has left is most often dead, and each verdict waits for it.
	replicaPatience = 300 * time.Millisecond
	// catchUpPatience is how long a replica may take to get what its master has.
	catchUpPatience = 10 * time.Second
	// unseenReplica stands for the address of any that came and left between two looks.
	unseenReplica = "unseen"
	// earlierReplica stands for any that left before the first look at the master's process.
	// A write since then shows that clients use this master.
	earlierReplica = "earlier"
)

// listedReplicas returns those of a server's INFO, and whether each has just acknowledged. A silent one stays listed for a minute.
func listedReplicas(info map[string]string) map[string]bool {
	replicas := map[string]bool{}
	for i := 0; info[fmt.Sprint("slave", i)] != ""; i++ {
		fields := parseFields(info[fmt.Sprint("slave", i)])
		replicas[net.JoinHostPort(fields["ip"], fields["port"])] = integer(fields["lag"]) <= 2 // in whole seconds, and it acknowledges once in each
	}
	return replicas
}

// attendance is one look at a master's replicas.
type attendance struct {
	Master string `json:"master"`
	RunID  string `json:"run_id"`
	// Copies counts the full copies that it has begun to send. The count has not been wiped while Seal stays the same.
	Copies  int      `json:"copies"`
	Seal    string   `json:"seal,omitempty"`
	Present []string `json:"present"`
	// hasBacklog says that it has had a replica lately.
	hasBacklog bool
}

// missesOneSince reports whether the master may have sent more copies than the newly present replicas account for.
func (now sighting) missesOneSince(then sighting) bool {
	count, before := now.Attendance, then.Attendance
	if count.RunID != before.RunID {
		before = attendance{}
	} else if count.Copies < before.Copies || before.Seal != "" && count.Seal != before.Seal {
		return count.hasBacklog || len(then.Lineage) != 1 || now.Lineage[0].Stream != then.Lineage[0].Stream
	}
	newcomers := slices.DeleteFunc(slices.Clone(count.Present), func(addr string) bool { return slices.Contains(before.Present, addr) })
	return count.Copies-before.Copies > len(newcomers)
}

// inherit gives a sighting the last one's replicas, and those that have left their trace since.
func (now *sighting) inherit(last sighting) {
	now.Replicas = map[string]string{}
	maps.Copy(now.Replicas, last.Replicas)
	isFirst, count := last.From == "", now.Attendance
	if now.missesOneSince(last) && isFirst {
		now.Replicas[earlierReplica] = ""
	} else if now.missesOneSince(last) {
		now.Replicas[unseenReplica] = ""
	}
	// A backlog outlasts a reset of the count, and may outlast a restart. A master that was promoted has one of its own.
	isExplained := len(count.Present)+len(now.Replicas) > 0 || isFirst && now.Lineage[0].parent != ""
	if count.RunID != last.Attendance.RunID && count.hasBacklog && !isExplained {
		now.Replicas[earlierReplica] = ""
	}
	// The address leads to another master, and not by the user's choice. Their clients may still use the old one.
	if old := last.Attendance.Master; now.From == last.From && old != "" && old != now.Attendance.Master && len(last.Lineage) == 1 {
		now.Replicas[old] = last.Lineage[0].Stream
	}
}

// callRoll asks every replica, and theirs in turn. It fails if one has been promoted, and notes those that may have been.
func (o *origin) callRoll(ctx context.Context, src *source, now *sighting) error {
	now.inherit(o.last)
	master, listed, answers := src.lineage[0], maps.Clone(src.replicas), map[string]map[string]string{}
	isLoyal := func(info map[string]string) bool {
		return info["role"] == "slave" && (info["master_replid"] == master.Stream || info["master_replid"] == master.parent)
	}
	for {
		for addr := range listed {
			now.Replicas[addr] = master.Stream
		}
		unasked := slices.DeleteFunc(slices.Collect(maps.Keys(now.Replicas)), func(addr string) bool {
			_, asked := answers[addr]
			isBackup := strings.HasSuffix(addr, ":0") // It listens on no port.
			return asked || isBackup || slices.Contains(o.unused, addr)
		})
		if len(unasked) == 0 {
			break
		}
		for i, info := range askAll(ctx, o.options, unasked, nil) {
			answers[unasked[i]] = info
			if isLoyal(info) {
				maps.Copy(listed, listedReplicas(info))
			}
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(answers)) {
		switch info := answers[addr]; {
		case info["run_id"] == master.Process, isLoyal(info), info["role"] != "master" && listed[addr]:
		case info["role"] == "master" && slices.Contains([]string{info["master_replid"], info["master_replid2"]}, now.Replicas[addr]):
			return twoMasters(addr)
		default:
			now.doubted = append(now.doubted, addr)
		}
	}
	return nil
}

func twoMasters(addr string) error {
	return fmt.Errorf("%w; give %s as --from, or if no client uses it, as --unused-replica", errTwoMasters, addr)
}

// askAll returns each server's INFO, or nothing. names are those that they announce.
func askAll(ctx context.Context, options rueidis.ClientOption, addrs []string, names map[string]string) []map[string]string {
	infos := make([]map[string]string, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		if addr != unseenReplica && addr != earlierReplica {
			asking.Go(func() {
				infos[i], _ = askInfo(ctx, reaching(options, addr, names[addr]), addr, replicaPatience, "all")
			})
		}
	}
	asking.Wait()
	return infos
}

func askInfo(ctx context.Context, options rueidis.ClientOption, addr string, toDial time.Duration, section string) (map[string]string, error) {
	options.Dialer.Timeout = toDial
	ctx, cancel := context.WithTimeout(ctx, 2*toDial)
	defer cancel()
	s, err := connect(options, addr)
	if err != nil {
		return nil, err
	}
	defer s.conn.Close()
	return parseInfo(s.do(ctx, "INFO", section))
}

// openCaughtUp is openSource, after a source that is a replica has caught up. It also counts the writes.
// A replica takes its master's evictions for deletions, so its lineage ends with that master.
func openCaughtUp(ctx context.Context, options rueidis.ClientOption) (*source, error) {
	src, err := openSource(ctx, options)
	if err != nil {
		return nil, err
	}
	var atMaster int64
	if src.master != "" {
		var master map[string]string
		var addr string
		if addr, master, err = src.awaitMaster(ctx, options); err == nil {
			atMaster, err = src.shards[0].writesIn(ctx, master)
		}
		if src.close(); err == nil {
			src, err = openSource(ctx, options)
		}
		if err != nil {
			return nil, err
		}
		src.lineage = append(src.lineage, historyOf(master["run_id"], addr, master))
	}
	own, err := src.countWrites(ctx)
	if err != nil {
		src.close()
		return nil, err
	}
	src.writesBefore = atMaster + own
	return src, nil
}

// awaitMaster returns once a source that is a replica has all that its master had at the call. Its own word is
// not enough, since it calls its link up for a minute after that was cut. It returns the master's address and INFO.
func (src *source) awaitMaster(ctx context.Context, options rueidis.ClientOption) (addr string, master map[string]string, err error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	for next := src.master; master["role"] != "master"; next = net.JoinHostPort(master["master_host"], master["master_port"]) {
		addr = next
		if master, err = askInfo(ctx, reaching(options, addr, ""), addr, catchUpPatience, "all"); err != nil {
			return "", nil, fmt.Errorf("it is a replica, and its master %s must say how far it has got; give the master as --from: %w", addr, err)
		}
	}
	for {
		info, err := src.shards[0].info(context.WithoutCancel(ctx))
		if err != nil || info["master_replid"] == master["master_replid"] && integer(info["master_repl_offset"]) >= integer(master["master_repl_offset"]) {
			return addr, master, err
		} else if !wait.Sleep(ctx, roundPause) {
			return "", nil, errUnsynced
		}
	}
}
