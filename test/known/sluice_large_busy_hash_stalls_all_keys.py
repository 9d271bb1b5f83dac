"""While the fields of one large hash run out, a follower falls ever further behind on every key.

Promise (docs/run/import.md): it "copies every key, and then every change".
Steps: a hash in Valkey has 50,000 fields that run out 1 ms apart. Meanwhile a client changes another key three times.
Expected: each change arrives, and the follower exits with 0. What comes: a change takes over 8 s, and it exits with 1.
--control: the same fields are spread over 500 hashes.
"""
import time
from lib import CONTROL, now, run, say
from movein_lib import VALKEY, Import, Server, pipelined, small_cluster


def story():
    with small_cluster() as c, Server(22900, program=VALKEY) as source:
        assert source.ask("COMMAND", "INFO", "HSETEX") != [None], "VALKEY_SERVER must name Valkey 9"
        first = int(time.time() * 1000) + 12000
        pipelined(source.conn, [("HSETEX", f"sessions:{i % 500 * CONTROL}", "PXAT", first + i, "FIELDS", 1, f"s{i}", 1) for i in range(50_000)])
        with Import(c, source, "--follow") as follower:
            follower.must_say("following")
            time.sleep(max(0, first / 1000 + 5 - time.time()))
            waits = []
            for coins in "678":
                source.ask("SET", "wallet", coins)
                began = now()
                while c.ask("n1", "GET", "wallet") != coins and now() < began + 8:
                    time.sleep(0.05)
                waits.append(round(now() - began, 1))
            say(waits, follower.lines[-1])
            source.ask("CONFIG", "SET", "min-replicas-to-write", 99)
            code = follower.interrupt()
        if max(waits) >= 8 or code:
            return f"changes of another key took {waits} s, and the follower exits with {code}"


run(story)
