"""A plain import refuses the same Redis, which has evicted nothing, because an earlier run found it nearly full.

Promise (docs/import.md, The same source): it takes a source if "each master is the same process ... and neither has evicted".
Steps: an import is interrupted. The next run stops: "so near its maxmemory ... raise its maxmemory". The operator does so.
A session has run out meanwhile. Expected: the third run ends with 0. What comes: a refusal that asks for --same-source.
--control leaves the second run out.
"""
from lib import CONTROL, run, until
from movein_lib import Import, Server, in_picket, pipelined, small_cluster


def story():
    with small_cluster() as c, Server(22900, "--maxmemory-policy", "allkeys-lru", "--maxmemory", "100mb") as redis:
        keys = [f"wallet:{i}" for i in range(8000)]
        pipelined(redis.conn, [("SET", key, 100) for key in keys])
        redis.ask("SET", "session", "x", "EX", 12)
        with Import(c, redis, "--parallel=1") as first:
            until("some keys", lambda: sum(v is not None for v in in_picket(c, keys[::10])) > 110)
            assert first.interrupt() == 1
        redis.ask("CONFIG", "SET", "maxmemory", int(redis.info()["used_memory"]) + (3 << 19))
        if not CONTROL:
            with Import(c, redis) as second:
                assert second.finish() == 1 and "raise its maxmemory" in str(second.lines)
        redis.ask("CONFIG", "SET", "maxmemory", "100mb")
        until("the session's end", lambda: redis.ask("GET", "session") is None)
        with Import(c, redis) as third:
            code = third.finish()
        assert redis.info()["evicted_keys"] == "0"
        if code:
            assert "--same-source" in str(third.lines)
            return "the same process, with no eviction, is refused"


run(story)
