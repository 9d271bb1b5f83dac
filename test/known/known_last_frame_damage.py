"""A chain is down to one member, which acknowledges a write and then loses its power. Its unsynced note of what the log has synced
is thus the one before. One bit of that write goes bad too. The node takes it for a torn write, and serves the value before it,
with no word of damage. The control flips no bit."""
from lib import *
from known_common import *


def story():
    with Cluster(chains=1) as c:
        settle(c)
        c.stop(*NODES[1:])
        assert insist(c, "n1", "SET", "wallet", "old") == "OK"
        shutil.copy(note := c.path("n1/data/log.synced"), c.path("note"))
        assert insist(c, "n1", "SET", "wallet", "paid-for") == "OK"
        c.stop("n1")
        shutil.copy(c.path("note"), note)
        if not CONTROL:
            flip(*files_with(c.path("n1/data/log"), "paid-for"), "paid-for")
        c.start(*NODES)
        c.picket("status", "--wait=20s")
        wallet, problems = insist(c, "n1", "GET", "wallet", seconds=10), c.problems()
        say("wallet:", wallet, "| status:", problems or "no problem")
        if wallet == "old":
            return "wallet reads 'old' after 'paid-for' was acknowledged"


run(story)
