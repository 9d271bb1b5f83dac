"""While the chain of slot 0 is down, FCALLs on a whole chain are refused, and a pipeline of them stalls its connection.

Promise (docs/promises.md): "Whole chains serve reads and writes", and other chains' replies are "up to 1.5 s late".
docs/commands.md: a node "waits at most 1.5 s for a chain that is in trouble".
Steps: two chains on separate nodes. All members of slot 0's chain are killed. A client pipelines 600 FCALLs of 500 bytes and a GET,
all on the whole chain, at that chain's head.
Expected: every reply within 4 s. Comes: over 10 s. A prompt refusal of the FCALLs, which docs/scripts.md states, counts as held.
--control kills nothing.
"""
import time
from lib import CONTROL, Cluster, Refused, now, run, say

LIBRARY = "#!lua name=shop\nredis.register_function('put', function(keys, args) return redis.call('SET', keys[1], args[1]) end)"


def story():
    with Cluster(6, 2, init=["--replicas=3"]) as c:
        doomed, whole, key = c.members(0), c.members(1), c.keys[1]
        assert not set(doomed) & set(whole)
        db = c.conn(whole[0], 100)
        assert db.many([("FUNCTION", "LOAD", LIBRARY), ("FCALL", "put", 1, key, "x")]) == ["shop", "OK"]
        if not CONTROL:
            c.stop(*doomed)
        time.sleep(3)
        assert db.ask("SET", key, "y") == "OK"
        began = now()
        replies = db.many([("FCALL", "put", 1, key, "x" * 500)] * 600 + [("GET", key)])
        took, refused = now() - began, sum(isinstance(r, Refused) for r in replies)
        say(f"{refused} refused in {took:.1f} s; the first reply: {replies[0]}")
        if took > 4:
            return f"a GET on a whole chain waited {took:.1f} s behind {refused} refused FCALLs on that chain"


run(story)
