"""Once enough Go clients catch up on a feed of large entries, none of them gets any further.

Promise (R9, I4, Q5): a node's readers share 48 MiB a second, and a greedy client is read more slowly. Load alone causes no error.
Steps: the feed has entries of 3 MiB. 60 clients follow it from the oldest change, and throw each page away. No fault.
Expected: together they get about as much as a few would. Comes: next to nothing, for as long as they run.
--control: 10 clients.
Needs PICKET_SRC. READERS, NODES and MIB set other sizes.
"""
import os, subprocess
from lib import CONTROL, Cluster, run, say
from callers_lib import build

PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/client"
)

func must(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(9)
	}
}

func main() {
	ctx := context.Background()
	readers, _ := strconv.Atoi(os.Args[2])
	var entries atomic.Int64
	for range readers {
		c, err := client.Dial(ctx, os.Args[1:2], client.Options{})
		must(err)
		go func() {
			cursors, err := c.Cursors(ctx, client.Oldest)
			must(err)
			must(c.Follow(ctx, cursors, func(page client.Page) error {
				entries.Add(int64(len(page.Entries)))
				return nil
			}))
		}()
	}
	player, err := client.Dial(ctx, os.Args[1:2], client.Options{})
	must(err)
	for range 6 {
		turn, cancel := context.WithTimeout(ctx, 5*time.Second)
		loads := 0
		for ; turn.Err() == nil; time.Sleep(50 * time.Millisecond) {
			if _, err := player.Get(turn, "save"); err == nil {
				loads++
			}
		}
		cancel()
		fmt.Println(entries.Swap(0), loads)
	}
}
"""
NODES, MIB = int(os.environ.get("NODES", 1)), int(os.environ.get("MIB", 3))
READERS = 10 if CONTROL else int(os.environ.get("READERS", 60))


def story():
    with Cluster(NODES, 1, init=[f"--replicas={NODES}"]) as c:
        program, conn = build(c, PROGRAM), c.conn("n1", 60)
        for _ in range(200 // MIB * NODES):
            assert conn.ask("MSET", *(w for i in range(MIB) for w in (f"{{p}}save{i}", os.urandom(1 << 20)))) == "OK"
        conn.ask("SET", "save", os.urandom(200_000))
        done = subprocess.run([program, f"127.0.0.1:{c.ports['n1']}", str(READERS)], text=True, capture_output=True)
        said = done.stdout
        assert done.returncode == 0, said
        rates = [int(entries) * MIB / 5 for entries in said.split()[::2]]
        say("MiB a second, in turns of 5 s:", rates)
        say("another client's reads of a save of 200 kB, of 100 at most:", *said.split()[1::2])
        return max(rates[-3:]) < 10 and f"{READERS} readers together got {sum(rates[-3:]) / 3:.1f} MiB a second"


run(story)
