"""A node's planned stop fails go-redis's transactions until it is back, or for a minute. It never answers a WATCH with MOVED,
nor a pipelined MULTI on a pool's connection, so the library keeps its old map.
Promises: on SIGTERM "the Go client and go-redis fail no request" (docs/deploy.md, Restart or upgrade); "in a node's last three seconds, those
connections get MOVED for every command, and the others get it now and then" (docs/commands.md, Connections).
Steps: three busy go-redis cluster clients have default options. One uses Watch, as the shop's Equip does, one TxPipelined, and one Pipelined.
One node of five gets SIGTERM, and is away for five seconds. A raw connection that has sent CLUSTER SLOTS sends it WATCH to EXEC meanwhile.
Expected: no request fails. Comes: every transaction on the slots that it headed gets "connection refused", though all chains take writes.
In the control the clients send a plain SET. With --long the node stays away, to show how long it lasts. PICKET_SRC names the project's checkout."""
import contextlib, json, os, signal, subprocess, sys, tempfile, time
from lib import CONTROL, Cluster, run, say

PROGRAM = r"""package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx, db := context.Background(), redis.NewClusterClient(&redis.ClusterOptions{Addrs: strings.Split(os.Args[1], ",")})
	var mu sync.Mutex
	var out struct {
		Done, Failed int
		Seconds      float64
		Error        string
	}
	var first time.Time
	for range 8 {
		go func() {
			for ; ; time.Sleep(10 * time.Millisecond) {
				tag := fmt.Sprintf("{p:%d}", rand.N(1000))
				equip := func(multi redis.Pipeliner) error { return multi.HSet(ctx, tag+":loadout", "hand", "sword").Err() }
				err := error(redis.TxFailedErr)
				for errors.Is(err, redis.TxFailedErr) {
					switch os.Args[2] {
					case "Watch":
						err = db.Watch(ctx, func(tx *redis.Tx) error { _, err := tx.TxPipelined(ctx, equip); return err }, tag+":inventory")
					case "TxPipelined":
						_, err = db.TxPipelined(ctx, equip)
					case "Pipelined":
						_, err = db.Pipelined(ctx, func(p redis.Pipeliner) error { p.HLen(ctx, tag+":inventory"); return equip(p) })
					default:
						err = db.Set(ctx, tag+":hand", "sword", 0).Err()
					}
				}
				mu.Lock()
				if err == nil {
					out.Done++
				} else {
					if out.Failed++; out.Failed == 1 {
						first = time.Now()
					}
					out.Seconds, out.Error = time.Since(first).Seconds(), err.Error()
				}
				mu.Unlock()
			}
		}()
	}
	os.Stdin.Read(make([]byte, 1))
	mu.Lock()
	json.NewEncoder(os.Stdout).Encode(out)
}
"""


def story():
    with tempfile.TemporaryDirectory() as build, Cluster(5, 16) as c:
        with open(build + "/main.go", "w") as f:
            f.write(PROGRAM)
        subprocess.run(["go", "build", "-o", build + "/game", f.name], cwd=os.environ.get("PICKET_SRC", "."), check=True)
        addresses = ",".join(f"127.0.0.1:{c.ports[n]}" for n in c.nodes())
        clients = {call: subprocess.Popen([build + "/game", addresses, call], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
                   for call in (["Set"] if CONTROL else ["Watch", "TxPipelined", "Pipelined"])}
        time.sleep(2)
        head, key, sent, moved = c.members(0)[0], c.keys[0], 0, 0
        raw = c.conn(head)
        raw.ask("CLUSTER", "SLOTS")
        c.send(signal.SIGTERM, head)
        with contextlib.suppress(OSError):
            for sent in range(1000):
                replies = raw.many([("SET", key, 1)] if CONTROL else [("WATCH", key), ("MULTI",), ("SET", key, 1), ("EXEC",)])
                moved += any(str(reply).startswith("MOVED") for reply in replies)
                time.sleep(0.02)
        c.running.pop(head).wait(30)
        say(f"{head} has stopped; of {sent} requests on the raw connection, {moved} got MOVED")
        time.sleep(70 if "--long" in sys.argv else 5)
        assert all(chain["writable"] for chain in c.status()["chains"])
        c.start(head)
        time.sleep(2)
        results = {call: json.loads(process.communicate(timeout=30)[0]) for call, process in clients.items()}
    say(results)
    return " | ".join(f"{call}: {r['Failed']} of {r['Failed'] + r['Done']} requests failed over {r['Seconds']:.0f} s ({r['Error']})"
                      for call, r in results.items() if r["Failed"])


run(story)
