"""Status says that all is well while a blind spot refuses every new transfer from some slots.

Steps: a backup is taken with --partial while chain 1 is down, and is restored with --empty 1. --control then runs `picket chain trust-ids`.
"""
from lib import CONTROL, Cluster, run, say, until
from recover_lib import insist, status, tag_in, uuid7


def story() -> str | None:
    with Cluster(nodes=2, chains=2, init=["--replicas=1"]) as old, Cluster(nodes=1, chains=2, init=["--replicas=1"]) as new:
        old.stop(*old.members(1))
        until("chain 1 to be down", lambda: not status(old)["chains"][1]["writable"])
        assert old.picket("backup", old.path("backup"), "--partial")[0] == 3
        assert new.picket("restore", old.path("backup"), "--partial", "--empty=1")[0] == 3
        if CONTROL:
            new.must("chain", "trust-ids")
        giver, taker = tag_in(9000, 16000), tag_in(1, 8000)
        assert insist(new, "SET", giver, 10) == "OK"
        reply = insist(new, "TRANSFER", giver, uuid7(), 4, "GIVE", giver, taker, 1)
        code, said = new.picket("status", "--wait=10s")
        say("a new transfer gets", reply)
        if reply != "DONE" and code == 0 and "trust-ids" not in said:
            return f"new transfers are refused, and status says: {said.splitlines()[0]}"
        return None


run(story)
