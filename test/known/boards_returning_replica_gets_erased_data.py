"""A replica that missed a purge does not come back by a full copy: it is sent the erased player's data, which it never had.

Promise (docs/erasing.md): "A replica that missed a purge comes back by a full copy."
Steps: stop one of three members. Write a player, erase it, and purge, which names the absent node. Start that node.
Expected: it copies the chain as it is now, so its log, tables and blob files have nothing of the player.
What comes: it catches up from the others' feeds, and writes the player's data to its log and blob files.
--control empties the node's disk first, which forces the full copy.
"""
import signal
from lib import CONTROL, Cluster, run
from boards_lib import files_with, insist

SECRET = b"passport-of-ada-4711"


def story():
    with Cluster(nodes=3, chains=1, init=["--replicas=3"]) as c:
        assert insist(c, "SET", "other", 1) == "OK"
        c.stop("n3", how=signal.SIGTERM)
        assert insist(c, "MSET", "{ada}:profile", SECRET, "{ada}:save", SECRET * 100) == "OK"
        assert insist(c, "TAGERASE", "{ada}") == [2, 0]
        assert "purged 2 nodes" in c.picket("purge")[1]
        if CONTROL:
            c.wipe("n3")
        c.start("n3")
        c.must("status", "--wait=60s")
        c.stop("n3", how=signal.SIGTERM)
        if left := [f for f in files_with(c.path("n3"), SECRET) if "feed" not in f]:
            return f"a node that never had the erased player now has it in {left}"


run(story)
