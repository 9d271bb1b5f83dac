"""TIME in a script has only whole milliseconds, so the usual sliding-window rate limiter lets many times its limit through.

Promise (docs/scripts.md): Redis's scripts run unchanged, but for the listed differences. TIME is said to stand still within one
script, but not to be the same for one script after another.
Steps: the limiter of Redis's own tutorial, which names each request by TIME's seconds and microseconds, allows 20 requests a minute.
50 clients each send it 20 requests, one at a time.
Expected: 20 are allowed, as in Valkey. Comes: about a hundred, since all scripts of one millisecond add the same member.
--control names each request by an argument.
"""
import contextlib
from concurrent.futures import ThreadPoolExecutor
from lib import CONTROL, Cluster, run, say
from scripts_lib import Valkey
import threading

LIMIT = 20
LIMITER = """
local current_time = redis.call('TIME')
redis.call('ZREMRANGEBYSCORE', KEYS[1], 0, tonumber(current_time[1]) - ARGV[1])
if redis.call('ZCARD', KEYS[1]) < tonumber(ARGV[2]) then
    redis.call('ZADD', KEYS[1], current_time[1], %s)
    redis.call('EXPIRE', KEYS[1], ARGV[1])
    return 0
end
return 1""" % ("ARGV[3]" if CONTROL else "current_time[1] .. current_time[2]")


def allowed(connect):
    start = threading.Barrier(50)

    def client(number):
        with contextlib.closing(connect()) as conn:
            start.wait(20)
            return sum(conn.ask("EVAL", LIMITER, 1, "limit:p:42", 60, LIMIT, f"{number}-{i}") == 0 for i in range(20))

    with ThreadPoolExecutor(50) as pool:
        return sum(pool.map(client, range(50)))


def story():
    with Cluster(3, 2, init=["--replicas=3"]) as c, Valkey() as valkey:
        ours, theirs = allowed(lambda: c.conn("n1", 20)), allowed(valkey.conn)
    say(f"with a limit of {LIMIT}, Picket allowed {ours} and Valkey {theirs}")
    if theirs != LIMIT:
        raise RuntimeError("the limiter does not work in Valkey either")
    if ours > LIMIT:
        return f"a limiter of {LIMIT} a minute allowed {ours} requests; in Valkey it allowed {theirs}"


run(story)
