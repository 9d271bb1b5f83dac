"""A chain of two acknowledges a write, and both members lose their power. Their unsynced notes of what the log has synced
are thus the ones before. One bit of that write goes bad on each too. They take it for a torn write, and serve the value before it,
with no word of damage. The control flips no bit."""
from lib import *
from known_common import *

BOTH = ["n1", "n2"]


def story():
    with Cluster(nodes=2, chains=1, init=["--replicas=2"]) as c:
        assert insist(c, "n1", "SET", "wallet", "old") == "OK"
        for node in BOTH:
            shutil.copy(c.path(node + "/data/log.synced"), c.path(node + ".note"))
        assert insist(c, "n1", "SET", "wallet", "paid-for") == "OK"
        c.stop(*BOTH)
        for node in BOTH:
            shutil.copy(c.path(node + ".note"), c.path(node + "/data/log.synced"))
            if not CONTROL:
                flip(*files_with(c.path(node + "/data/log"), "paid-for"), "paid-for")
        c.start(*BOTH)
        c.picket("status", "--wait=20s")
        wallet, problems = insist(c, "n1", "GET", "wallet", seconds=10), c.problems()
        say("wallet:", wallet, "| status:", problems or "no problem")
        if wallet == "old":
            return "wallet reads 'old' after 'paid-for' was acknowledged"


run(story)
