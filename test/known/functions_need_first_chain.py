"""While the chain of slot 0 is down, whole chains refuse function calls.

Promise (docs/use/promises.md): "Whole chains serve reads and writes".
Steps: two chains are on separate nodes, and a function has been called on the second. All members of the first are killed.
Expected: the second serves that call, as it does a SET. --control kills nothing.
"""
import time
from lib import CONTROL, Cluster, run, until

LIBRARY = "#!lua name=shop\nredis.register_function('put', function(keys, args) return redis.call('SET', keys[1], args[1]) end)"


def story():
    with Cluster(6, 2, init=["--replicas=3"]) as c:
        first, whole, key = c.members(0), c.members(1), c.keys[1]
        assert not set(first) & set(whole)
        db = c.conn(whole[0], 30)
        assert db.many([("FUNCTION", "LOAD", LIBRARY), ("FCALL", "put", 1, key, "x")]) == ["shop", "OK"]
        if not CONTROL:
            c.stop(*first)
        time.sleep(3)
        until("a SET on the whole chain", lambda: db.ask("SET", key, "y") == "OK")
        if (reply := db.ask("FCALL", "put", 1, key, "z")) != "OK":
            return f"a whole chain took a SET, and answered an FCALL with {reply}"


run(story)
