"""The managers are rolled from e1856781 before the nodes. Six nodes of nine are cut off, and three members go on without them.
The managers then return on copies from before that, beside the six, which serve an overwritten value. Promises 1 and 2.
In the control the nodes are rolled too, though `picket upgrade` is not run."""
import signal
import time

from known_common import insist, roll_back, settle, snapshot
from lib import CONTROL, MANAGERS, PICKET, Cluster, run, say
from releases import released


def story():
    with Cluster(nodes=9, chains=1, binary=released("e1856781")) as c:
        nodes, c.binary = c.nodes(), PICKET
        for name in (nodes if CONTROL else []) + MANAGERS:
            c.stop(name, how=signal.SIGTERM)
            c.start(name)
            c.must("status", "--wait=60s")
        time.sleep(4)
        settle(c)
        three = c.members(0)[2:]
        six, member = [n for n in nodes if n not in three], c.members(0)[0]
        assert insist(c, member, "SET", "wallet", "old") == "OK"
        snapshot(c, *MANAGERS)
        c.cut((a, b) for a in six for b in three + MANAGERS)
        if insist(c, three[0], "SET", "wallet", "new", seconds=20) != "OK":
            return say("the three wait:", c.problems())

        c.stop(*MANAGERS)
        time.sleep(15)  # The kernel gives up what it still had to send to the six.
        roll_back(c, *MANAGERS)
        c.cut((a, b) for a in six + MANAGERS for b in three)
        c.start(*MANAGERS)
        if insist(c, member, "GET", "wallet", seconds=25) == "old":
            return f"{member} reads 'old' after 'new' was acknowledged, and a write there gets {insist(c, member, 'SET', 'wallet', 'forked')!r}"


run(story)
