"""A second CONFIG RESETSTAT that takes as many microseconds as the first hides a move, and the follower deletes the migrated keys.

Promise (docs/import.md, The same source): "a cluster's RESETSTAT" and "any move of slots, even unfinished" end the proof. L6.
Steps: a master's statistics were reset before the import. The follower is interrupted. 50 wallets are migrated to a new master,
and the move is called off. The statistics are reset again, and traffic goes on. Nothing dies or restarts. The follower is run again.
The script repeats the second reset until it takes as long as the first, and prints how often two resets do.
Expected: the follower stops. What comes: it deletes the 50 wallets, and exits with 0. --control: the second takes another time.
"""
import collections, time
from lib import CONTROL, run, say, slot, until
from movein_lib import Import, in_picket, small_cluster
from weir_lib import Shards


def reset(server):
    time.sleep(0.02)
    server.ask("CONFIG", "RESETSTAT")
    return next(line for line in server.ask("INFO", "commandstats").splitlines() if "resetstat" in line)


def story():
    with small_cluster() as c, Shards() as redis:
        keys, taker = redis.wallets("a"), redis.add_master()
        giver, moved = redis.holders(keys[0])[0], slot(keys[0])
        traces = collections.Counter(reset(giver) for _ in range(200))
        say(f"two resets leave the same trace {sum(n * (n - 1) for n in traces.values()) / (200 * 199):.1%} of the time")
        first = traces.most_common(1)[0][0]
        until("a usual reset", lambda: any(reset(giver) == first for _ in range(20)))
        with Import(c, giver, "--follow") as follower:
            follower.must_say("safe to switch")
            assert follower.interrupt() == 0
        taker.ask("CLUSTER", "SETSLOT", moved, "IMPORTING", giver.ask("CLUSTER", "MYID"))
        giver.ask("CLUSTER", "SETSLOT", moved, "MIGRATING", taker.ask("CLUSTER", "MYID"))
        giver.ask("MIGRATE", "127.0.0.1", taker.port, "", 0, 5000, "KEYS", *keys[:50])
        for server in giver, taker:
            server.ask("CLUSTER", "SETSLOT", moved, "STABLE")
        until("the second reset", lambda: any((reset(giver) == first) != CONTROL for _ in range(20)))
        for _ in range(5000):  # Clients' commands take the count past what the import had seen.
            giver.ask("PING")
        with Import(c, giver, "--follow") as follower:
            follower.says("safe to switch")
            code = follower.interrupt()
        if gone := in_picket(c, keys).count(None):
            return f"the import has deleted {gone} wallets that no client deleted, and exits with {code}"


run(story)
