"""A follower brings no change of a hash, and gives no verdict, for as long as that hash's fields keep running out.

Promise (docs/run/import.md): it "copies every key, and then every change".
Steps: a hash in Valkey has `coins`, and fields that run out GAP (10) ms apart for 40 s. Meanwhile a client changes `coins` three times.
Expected: each change arrives, and the follower exits with 0. What comes: none arrives, and it exits with 1.
--control: the deadlines are an hour away.
VALKEY_SERVER must name Valkey 9, or there is no verdict.
"""
import os, time
from lib import CONTROL, ENV, now, run, say
from movein_lib import VALKEY, Import, Server, pipelined
from tenants_lib import TenantCluster

GAP = int(os.environ.get("GAP", 10))


def story():
    with TenantCluster({"plain": "~* +@all"}) as c, Server(22900, program=VALKEY) as source:
        assert source.ask("COMMAND", "INFO", "HSETEX") != [None], "VALKEY_SERVER must name Valkey 9"
        first = int(time.time() * 1000) + 9000
        pipelined(source.conn, [("HSET", "shop", "coins", 5)] + [("HSETEX", "shop", "PXAT", first + GAP * i + 3_600_000 * CONTROL, "FIELDS", 1, f"offer:{i}", 1) for i in range(40_000 // GAP)])
        ENV["PICKET_PASSWORD"] = "plain"
        with Import(c, source, "--follow", "--user=plain") as follower:
            follower.must_say("following")
            time.sleep(max(0, first / 1000 + 2 - time.time()))
            waits = []
            for coins in range(6, 9):
                source.ask("HSET", "shop", "coins", coins)
                began = now()
                while c.ask("n1", "HGET", "shop", "coins") != str(coins) and now() < began + 6:
                    time.sleep(0.05)
                waits.append(round(now() - began, 1))
            say(waits, follower.lines[-1])
            source.ask("CONFIG", "SET", "min-replicas-to-write", 99)
            code = follower.interrupt()
        if max(waits) >= 6 or code:
            return f"changes took {waits} s, and the follower exits with {code}"


run(story)
