"""One FCALL, alone on its connection, is held for 2.8 s at a node that is cut off.

Promise (C8; docs/commands.md, "Timeouts"): a node "waits at most 1.5 s for a chain that is in trouble".

Steps: one chain on five of six nodes, and a library. Cut the sixth node off from the other nodes. Send it one FCALL_RO.
Expected: UNAVAILABLE within 1.5 s (2.2 s are allowed here). What comes: UNAVAILABLE after 2.8 s. The call first waits
for the libraries, does not get them, and is then forwarded all the same, with a whole new wait for the same chain.
--control sends the same code by EVAL_RO.
"""
import time
from lib import CONTROL, Cluster, now, run, say

CODE = "return redis.call('GET', KEYS[1])"
LIBRARY = "#!lua name=shop\nredis.register_function{function_name='look', flags={'no-writes'}, callback=function(KEYS) %s end}" % CODE


def story():
    with Cluster(6, 1) as c:
        members, times = c.members(0), []
        node = next(n for n in c.nodes() if n not in members)
        call = (("EVAL_RO", CODE) if CONTROL else ("FCALL_RO", "look")) + (1, "wallet")
        assert c.ask(node, "FUNCTION", "LOAD", LIBRARY) == "shop" and c.ask(node, "SET", "wallet", 5) == "OK" and c.ask(node, *call) == "5"
        c.cut([(node, m) for m in members])
        time.sleep(1.5)
        for _ in range(3):
            began, reply = now(), c.ask(node, *call)
            times.append(now() - began)
            say(f"{call[0]} gave {reply!r} after {times[-1]:.2f} s")
        if sorted(times)[1] > 2.2:
            return "a single call was held for " + ", ".join(f"{t:.2f}" for t in times) + " s, where at most 1.5 s are promised"


run(story)
