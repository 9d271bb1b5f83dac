"""A script that lists a set of many deleted members holds its chain's writes for seconds.

Promise (docs/scripts.md, Limits): a script that uses up its steps takes about 0.2 s.
Steps: 400,000 players join a lobby, which is a set, and all but one leave. A script looks at the lobby 300 times, far within its steps.
Another client writes another key of that chain meanwhile.
Expected: that write succeeds within a second. --control has the players join and leave another set.
"""
import time
from lib import CONTROL, Cluster, Refused, encode, now, run, say, until

SCRIPT = "for try = 1, 300 do redis.call('SMEMBERS', KEYS[1]) end return redis.call('SPOP', KEYS[1])"


def story():
    with Cluster(3, 1, init=["--replicas=3"]) as c:
        head = c.members(0)[0]
        db, busy = c.conn(head, 30), "other" if CONTROL else "lobby"
        db.many([("SADD", "lobby", "me"), ("SADD", busy, "me")])
        for command in "SADD", "SREM":
            for first in range(0, 400000, 1000):
                players = [f"p:{i}" for i in range(first, first + 1000)]
                until(command, lambda: not isinstance(db.ask(command, busy, *players), Refused))
        time.sleep(3)
        db.s.sendall(encode("EVAL", SCRIPT, 1, "lobby"))
        time.sleep(0.2)
        began = now()
        reply = c.conn(head, 120).ask("SET", "coins", 1)
        took = now() - began
        say(f"after {took:.1f} s: {reply}")
        if took > 1 or reply != "OK":
            return f"behind one script, a SET of another key took {took:.1f} s, and got {reply}"


run(story)
