"""Two machines of four are 3 s ahead, and the cluster is restarted. A client then takes a lock of one second, over and over, for 12 s.
Promise: docs/use/expiry.md, Wrong clocks: up to half of the clocks are outvoted, and a restart needs no operator. --control has no skew."""
import collections, time
from lib import CONTROL, MANAGERS, now, run, say, until
from trades_lib import boot, machines


def story():
    c, _ = machines(count=4, nodes_each=1, replicas=3, chains=16)
    with c:
        c.stop(*list(c.running))
        boot(c, ["n1", "n2"])
        boot(c, ["n3", "n4"], 0 if CONTROL else 3)
        c.start(*MANAGERS)
        until("whole chains", c.whole)
        time.sleep(35)
        replies, end = collections.Counter(), now() + 12
        while now() < end:
            replies[str(c.ask("n1", "SET", "lock", "me", "NX", "PX", 1000))[:11]] += 1
            time.sleep(.05)
        say(replies, c.problems())
        if replies["UNAVAILABLE"]:
            return f"with every node up, and no jump, a lock of one second got {dict(replies)}"


run(story)
