"""One small value is in a bad block of a table on both members of a chain, and then one of them dies. The spare never gets a copy,
so all the chain's other keys stay on one disk. The control flips no bit."""
from lib import *
from known_common import *

SAVE = "mark" * 100


def story():
    with Cluster(nodes=3, chains=1, init=["--replicas=2"], flags=lambda name: ["--feed-retention=0"] if name in NODES else []) as c:
        settle(c)
        assert insist(c, "n1", "SET", "save", SAVE) == "OK"
        c.must("purge")  # The log has moved on, as it does in time. The feed keeps nothing.
        c.stop(*NODES[:3], how=signal.SIGINT)
        for node in [] if CONTROL else NODES[:3]:
            for table in files_with(c.path(node + "/data/state"), SAVE):
                flip(table, SAVE)
        c.start(*NODES[:3])
        settle(c)
        dead = c.members(0)[0]
        c.stop(dead)
        until("the node to count as lost", lambda: c.picket("node", "lost", dead)[0] == 0, 30)
        try:
            until("the repair", lambda: c.whole(without=[dead]), 20)
        except TimeoutError:
            return f"20 s later the chain has only {c.members(0)}: {c.problems()}"[:700]


run(story)
