"""Once read-only scripts queue for over 2 s at a node, Go clients get no answer to any of them, though the node runs them all the time.

Promise (Q5, R1): load alone causes no error, and a client that asks for too much is only read more slowly.
Steps: 60 Go clients each call EvalRO, one call at a time, with a script of about 0.1 s and a deadline of 15 s. No fault.
Expected: the calls take turns, and each ends in some seconds. Comes: after the first few, all end in ErrUnavailable.
--control: 60 go-redis clients with a ReadTimeout of 15 s do the same.
Needs PICKET_SRC.
"""
import subprocess
from lib import CONTROL, ENV, Cluster, run, say
from callers_lib import build

ENV["GOMAXPROCS"] = "2"
PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
)

const script, patience = "local n = 0 for i = 1, 1500000 do n = n + i end return 1", 15 * time.Second

func main() {
	var answered, failed atomic.Int64
	for range 60 {
		own, err := client.Dial(context.Background(), os.Args[1:2], client.Options{})
		if err != nil {
			panic(err)
		}
		stock := redis.NewClient(&redis.Options{Addr: os.Args[1], ReadTimeout: patience})
		go func() {
			for time.Sleep(time.Second); ; {
				ctx, cancel := context.WithTimeout(context.Background(), patience)
				if os.Args[2] == "stock" {
					err = stock.EvalRO(ctx, script, []string{"k"}).Err()
				} else {
					_, err = own.EvalRO(ctx, script, []string{"k"})
				}
				if cancel(); err == nil {
					answered.Add(1)
				} else if failed.Add(1) == 1 {
					fmt.Fprintln(os.Stderr, err)
				}
			}
		}()
	}
	time.Sleep(5 * time.Second)
	answered.Store(0)
	time.Sleep(20 * time.Second)
	fmt.Println(answered.Load(), failed.Load())
}
"""


def story():
    with Cluster(1, 1, init=["--replicas=1"]) as c:
        done = subprocess.run([build(c, PROGRAM), f"127.0.0.1:{c.ports['n1']}", "stock" if CONTROL else "own"], text=True, capture_output=True)
        assert done.returncode == 0, done.stdout
        answered, failed = map(int, done.stdout.split())
        say(f"in 20 s, {answered} calls were answered and {failed} failed", done.stderr.strip())
        return failed > answered and f"{answered} calls were answered in 20 s, and {failed} failed"


run(story)
