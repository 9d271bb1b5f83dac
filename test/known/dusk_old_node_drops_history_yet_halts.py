"""A node of 07516e4a returns with the only copy of writes of a chain that has gone. It drops them, and the heir stays halted, with "both are kept".
Promise: both histories are kept (docs/runbook.md), and clusters of 07516e4a upgrade by rolling.
Steps: those of handover_true_disk_after_move, but the machine that was off has missed the upgrade. In the control it has the new program."""
import os, signal, subprocess, time
from lib import CONTROL, Cluster, PICKET, run, say, until
from releases import released
from handover_lib import insist, key_in, problems, reshape, roll_back, snapshot, status

RELEASED = released("07516e4a")


def story():
    with Cluster(nodes=6, chains=2, init=["--replicas=3"], flags=lambda name: ["--feed-retention=0"], binary=RELEASED) as c:
        time.sleep(3)
        (true, *old), other, key, paid = c.members(1), c.members(0)[0], key_in(15000, 16383), os.urandom(16).hex()
        assert insist(c, other, "SET", key, "old") == "OK"
        snapshot(c, *old)
        c.must("status", "--wait=30s")
        assert insist(c, other, "SET", key, paid) == "OK"
        for i in range(5):
            assert insist(c, other, "SET", "{%s}more" % key, i) == "OK"
            time.sleep(0.5)
        c.stop(true, *old, how=signal.SIGINT)
        roll_back(c, *old)
        c.start(*old)
        time.sleep(3)
        c.must("node", "lost", true)
        until("the repair", lambda: len(m := status(c)["chains"][1]["members"]) == 3 and true not in m)
        c.binary = PICKET
        for n in list(c.running):
            c.stop(n, how=signal.SIGTERM)
            c.start(n)
            c.picket("status", "--wait=10s")
        reshape(c, 1)
        until("its end", lambda: status(c).get("gone_chains"))

        c.binary = PICKET if CONTROL else RELEASED
        c.start(true)
        c.binary = PICKET
        time.sleep(25)
        c.picket("purge")  # Only so that what was dropped leaves the files now.
        kept = subprocess.run(["grep", "-rqaF", paid, c.dir]).returncode == 0
        read, said = c.ask(other, "GET", key), problems(c)
        say(kept, read, said, c.log(true)[-700:])
        if not kept:
            return f"the last copy is destroyed; after 25 s GET gives {read!r}; status says 'both are kept': {'both are kept' in said}"


run(story)
