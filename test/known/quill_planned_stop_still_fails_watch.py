"""Promise (docs/run/deploy.md, Restart or upgrade): on SIGTERM "the Go client and go-redis fail no request".
Steps: 8 go-redis cluster clients have default options, and each calls Watch twice a second, on keys of all chains. One node of five
gets SIGTERM, and is away for 15 s. All chains take writes.
Expected: no call fails. Comes: "connection refused" for that node's slots, for as long as it is away.
--set, --tx and --pipe use Set, TxPipelined and Pipelined instead.
--many has 150 clients on one host, as behind a NAT, that each make 10 calls a second.
--control has each client make 100 calls a second. PICKET_SRC names the checkout."""
import signal, sys, time
from lib import CONTROL, Cluster, run, say
from callers_lib import build, talk

PROGRAM = r'''package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

func main() {
	logging.Disable()
	clients, _ := strconv.Atoi(os.Args[3])
	pause, _ := time.ParseDuration(os.Args[4])
	ctx := context.Background()
	var stop atomic.Bool
	var calls, failed, failing atomic.Int32
	var last atomic.Value
	var running sync.WaitGroup
	for range clients {
		store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{os.Args[1]}})
		running.Go(func() {
			hasFailed := false
			for began := time.Now(); !stop.Load() && time.Since(began) < time.Minute; time.Sleep(pause) {
				key := fmt.Sprint("gear", rand.N(100000))
				var err error = redis.TxFailedErr
				set := func(p redis.Pipeliner) error { return p.Set(ctx, key, 1, 0).Err() }
				switch os.Args[2] {
				case "set":
					err = store.Set(ctx, key, 1, 0).Err()
				case "tx":
					_, err = store.TxPipelined(ctx, set)
				case "pipe":
					_, err = store.Pipelined(ctx, set)
				}
				for err == redis.TxFailedErr {
					err = store.Watch(ctx, func(tx *redis.Tx) error {
						_, err := tx.TxPipelined(ctx, set)
						return err
					}, key)
				}
				if calls.Add(1); err != nil {
					failed.Add(1)
					last.Store(err.Error())
					hasFailed = true
				}
			}
			if hasFailed {
				failing.Add(1)
			}
		})
	}
	fmt.Scanln()
	stop.Store(true)
	running.Wait()
	fmt.Println(failed.Load(), "of", calls.Load(), "calls failed, at", failing.Load(), "of", clients, "clients:", last.Load())
}
'''


def story():
    with Cluster(5, 10, init=["--replicas=3"]) as c:
        load = ("8", "10ms") if CONTROL else ("150", "100ms") if "--many" in sys.argv else ("8", "500ms")
        mode = next((m for m in ("set", "tx", "pipe") if "--" + m in sys.argv), "watch")
        p = talk([build(c, PROGRAM), f"127.0.0.1:{c.ports['n1']}", mode, *load])
        try:
            time.sleep(3)
            say("SIGTERM")
            c.stop("n3", how=signal.SIGTERM)
            say("it has ended")
            time.sleep(15)
            assert all(chain["writable"] for chain in c.status()["chains"])
            said = p.communicate("\n", timeout=30)[0].strip()
        finally:
            p.kill()
        say(said)
        return int(said.split()[0]) and said


run(story)
