package importer

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// catchUpPatience is how long a replica may take to get what its master has.
const catchUpPatience = 10 * time.Second

// openCaughtUp is openSource, after a source that is a replica has caught up. It also counts the writes.
// A replica takes its master's evictions for deletions, so that master is a part of its layout.
func openCaughtUp(ctx context.Context, options rueidis.ClientOption) (*source, error) {
	src, err := openSource(ctx, options)
	if err != nil {
		return nil, err
	}
	var atMaster int64
	if src.master != "" {
		var master map[string]string
		if master, err = src.awaitMaster(ctx, options); err == nil {
			atMaster, err = src.shards[0].writesIn(ctx, master)
		}
		src.close()
		if err = cmp.Or(err, refuseIfMayEvict(master)); err == nil {
			src, err = openSource(ctx, options)
		}
		if err != nil {
			return nil, err
		}
		src.layout += fmt.Sprintln(master["run_id"], master["evicted_keys"], master["cmdstat_config|resetstat"])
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
// not enough, since it calls its link up for a minute after that was cut. It returns the master's INFO.
func (src *source) awaitMaster(ctx context.Context, options rueidis.ClientOption) (master map[string]string, err error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	for addr := src.master; master["role"] != "master"; addr = net.JoinHostPort(master["master_host"], master["master_port"]) {
		if master, err = askInfo(ctx, reaching(options, addr, ""), addr, catchUpPatience); err != nil {
			return nil, fmt.Errorf("it is a replica, and its master %s must say how far it has got; give the master as --from: %w", addr, err)
		}
	}
	for {
		info, err := src.shards[0].info(context.WithoutCancel(ctx))
		if err != nil || info["master_replid"] == master["master_replid"] && integer(info["master_repl_offset"]) >= integer(master["master_repl_offset"]) {
			return master, err
		} else if !wait.Sleep(ctx, roundPause) {
			return nil, errUnsynced
		}
	}
}

func askInfo(ctx context.Context, options rueidis.ClientOption, addr string, toDial time.Duration) (map[string]string, error) {
	options.Dialer.Timeout = toDial
	ctx, cancel := context.WithTimeout(ctx, 2*toDial)
	defer cancel()
	s, err := connect(options, addr)
	if err != nil {
		return nil, err
	}
	defer s.conn.Close()
	return parseInfo(s.do(ctx, "INFO", "all"))
}
