"""A diverged copy of a gone chain that has one bad bit in its log halts the heir, and status says to wait for an aside file that never comes.
Promise (docs/growing.md): the node writes the keys of slots that have moved to aside/. The control flips no bit."""
import os, subprocess, time
from lib import CONTROL, Cluster, run, until
from handover_lib import flip, insist, key_in, problems, reshape, roll_back, snapshot, status


def story():
    with Cluster(nodes=6, chains=2, init=["--replicas=3"], flags=lambda name: ["--feed-retention=0"]) as c:
        time.sleep(3)
        (true, *old), other, key, paid = c.members(1), c.members(0)[0], key_in(15000, 16383), os.urandom(16).hex()
        assert insist(c, other, "SET", key, "old") == "OK"
        assert insist(c, other, "SET", "{%s}early" % key, "mark" * 20) == "OK"
        time.sleep(.5)
        snapshot(c, *old)
        c.must("status", "--wait=30s")
        assert insist(c, other, "SET", key, paid) == "OK"
        for i in range(5):
            assert insist(c, other, "SET", "{%s}more" % key, i) == "OK"
            time.sleep(0.5)

        c.stop(true, *old)
        roll_back(c, *old)
        c.start(*old)
        time.sleep(3)
        c.must("node", "lost", true)
        until("the repair", lambda: len(m := status(c)["chains"][1]["members"]) == 3 and true not in m)
        reshape(c, 1)
        until("its end", lambda: status(c).get("gone_chains"))
        assert CONTROL or flip(c.path(true + "/data/log"), "mark" * 20)
        c.start(true)
        time.sleep(30)
        if subprocess.run(["grep", "-rqsaF", paid, c.path(true + "/aside")]).returncode:
            return "nothing is set aside after 30 s; " + problems(c)


run(story)
