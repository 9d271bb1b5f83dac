"""`picket feed`, from its default start, gives a key's changes out of order, and exits with 0.

Promise (picket feed --help): "each chain's and each key's lines come in order". The Go client's Follow and docs/feed.md say the same.
Steps: a wallet counts up. Its chain splits, and the wallet goes to the new chain, on other nodes. That chain takes saves until
--feed-size has dropped the move from its feed, and the wallet goes on counting. Then `picket feed --once` runs.
Expected: the wallet's values only rise, or an error. Comes: older values after newer ones.
--control writes no saves, so the move stays in the feed.
"""
import json, os, subprocess, time
from lib import CONTROL, Cluster, ENV, PICKET, run, say
from callers_lib import key_in, reshape, status


def story():
    bob = key_in(9000, 16000)
    with Cluster(4, 1, init=["--replicas=2"], flags=lambda name: ["--feed-size=16MiB"]) as c:
        db = c.conn("n1", 30)
        for _ in range(20):
            assert isinstance(db.many([("INCR", bob)] * 500)[-1], int)
        reshape(c, 2)
        say([(ch["id"], ch["members"]) for ch in status(c)["chains"]])
        for turn in range(5 if CONTROL else 60):
            for _ in range(20):
                db.many([("SET", bob + ":save", "" if CONTROL else os.urandom(500_000)), ("INCR", bob)])
            time.sleep(0.5)
            if str(db.ask("PICKET", "FEED", 1, "FIRST", "COUNT", 1, "MOVES")).startswith("FELLOFF"):
                say(f"the move has left the new chain's feed after {10 * turn + 10} MB")
                break
        else:
            assert CONTROL, "the move never left the feed"
        done = subprocess.run([PICKET, "feed", f"--addr=127.0.0.1:{c.ports['n1']}", "--once"], env=ENV, capture_output=True, timeout=60)
        values = [int(ch[2]) for line in done.stdout.splitlines() if len(line) < 9999 for ch in json.loads(line)["changes"] if ch[:2] == ["SET", bob]]
        say("picket feed exits with", done.returncode, "and", len(values), "values of the wallet", done.stderr[:200])
        if back := [(a, b) for a, b in zip(values, values[1:]) if b <= a]:
            return f"the wallet's values step back {len(back)} times, first from {back[0][0]} to {back[0][1]}"


run(story)
