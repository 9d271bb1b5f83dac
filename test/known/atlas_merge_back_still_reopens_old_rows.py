"""handover_merge_back_reopens_old_rows, in a chain that was once restored from a backup.
Promise: if the receiving chain restarts from disks older than its copy, the moved slots stay closed, and status says so.
What comes: the old value, and the chain is called whole. --control has no restore.
--rollback has none either: the cluster is rolled back to 07516e4a and forward again after the merge."""
import signal, sys, time
from lib import CONTROL, Cluster, MANAGERS, PICKET, run, say, until
from releases import released
from handover_lib import insist, key_in, problems, reshape, roll_back, snapshot, status

ROLL = "--rollback" in sys.argv


def story():
    with Cluster(nodes=3, chains=1, init=["--replicas=3"]) as c:
        nodes, key = c.nodes(), key_in(9000, 16383)
        assert insist(c, "n1", "SET", key, "old") == "OK"
        if not CONTROL and not ROLL:
            c.must("backup", c.path("backup"))
            c.stop(*nodes)
            c.wipe(*nodes)
            c.start(*nodes)
            until("the loss", lambda: status(c)["chains"][0].get("lost"))
            c.must("restore", c.path("backup"), "--chain", "0", "--partial")
            c.must("status", "--wait=30s")
        time.sleep(1)
        snapshot(c, *nodes)
        reshape(c, 2)
        assert insist(c, "n1", "SET", key, "new") == "OK"
        reshape(c, 1)
        for c.binary in (released("07516e4a"), PICKET) if ROLL else ():
            for name in MANAGERS + nodes:
                c.stop(name, how=signal.SIGTERM)
                c.start(name)
                c.must("status", "--wait=60s")
        c.stop(*nodes)
        roll_back(c, *nodes)
        c.start(*nodes)
        time.sleep(8)
        got = insist(c, "n1", "GET", key, seconds=5)
        say(repr(got), "|", problems(c)[:200])
        if got == "old":
            return f"GET gives {got!r}, and status says {c.picket('status')[1].splitlines()[0]!r}"


run(story)
