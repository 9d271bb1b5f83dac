"""Managers that are rolled back to 07516e4a while a gone chain has two histories lift the halt, and never clear that chain's record of the node.
Promises: two histories halt until an operator chooses (docs/promises.md); a cluster rolls back; a lost node can be forgotten.
Steps, before `picket upgrade`: those of handover_true_disk_after_move, then the roll-back, then status's remedy, `node lost` and `node forget`.
The control restarts the managers with the new program."""
import os, signal, time
from lib import CONTROL, Cluster, MANAGERS, PICKET, run, until
from releases import released
from handover_lib import insist, key_in, problems, reshape, roll_back, snapshot, status

RELEASED = released("07516e4a")


def story():
    with Cluster(nodes=6, chains=2, init=["--replicas=3"], flags=lambda name: ["--feed-retention=0"], binary=RELEASED) as c:
        everyone = MANAGERS + c.nodes()
        c.stop(*everyone)
        c.binary = PICKET
        c.start(*everyone)
        c.must("status", "--wait=30s")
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
        reshape(c, 1)
        until("its end", lambda: status(c).get("gone_chains"))
        c.start(true)
        until("the halt", lambda: "two histories" in problems(c))
        c.stop(*MANAGERS)
        c.binary = PICKET if CONTROL else RELEASED
        c.start(*MANAGERS)
        c.binary = PICKET
        time.sleep(7)
        read = c.ask(other, "GET", key)
        c.stop(true)
        os.rename(c.path(true), c.path("kept"))
        c.start(true)
        time.sleep(6)
        c.stop(true)
        time.sleep(3)
        c.must("node", "lost", true)
        code, said = c.picket("node", "forget", true)
        if code or read == "old":
            return f"before any choice GET gave {read!r}; node forget: {said.splitlines()[-1]}"


run(story)
