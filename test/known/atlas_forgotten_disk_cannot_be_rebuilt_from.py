"""A disk with over 64 forgotten chains cannot be rebuilt from, once it has met the chain that took one of their IDs.

Promise (M5): with the operator's consent, a rebuild goes on from the disks that are left.
Steps: n1's disk is copied while there is one chain. n2 takes that over, and the cluster grows to 67. The managers' disks are lost, n1 starts
from the copy, the views are rebuilt, and the chain splits. n2 returns, which raises the alarm. n1 is lost, and the views are rebuilt.
Expected: n2's first chain serves its key. What comes: the rebuild refuses, and says to stop n2. --control: the cluster grows to 8.
"""
import signal
from lib import CONTROL, MANAGERS, Cluster, run, say, until
from handover_lib import insist, key_in, problems, reshape, roll_back, snapshot, status


def rebuild(c: Cluster, *flags: str) -> tuple[int, str]:
    code, said = c.picket("manager", "rebuild", "--timeout=30s", *flags)
    if code and "--accept-loss" in said:  # It asks for consent, and its last word is the flag.
        code, said = c.picket("manager", "rebuild", "--timeout=30s", *flags, said.split()[-1])
    say(said)
    return code, said


def story() -> str | None:
    with Cluster(nodes=1, chains=1, init=["--replicas=1"]) as c:
        snapshot(c, "n1")
        c.start("n2")
        until("n2", lambda: len(status(c)["nodes"]) == 2)
        c.must("node", "drain", "n1")
        until("the drain", lambda: [chain["members"] for chain in status(c)["chains"]] == [["n2"]])
        reshape(c, 8 if CONTROL else 67, seconds=200)
        key = key_in(0, 100)
        assert insist(c, "n2", "SET", key, "sword") == "OK"
        c.stop("n1", "n2", *MANAGERS, how=signal.SIGINT)
        c.wipe(*MANAGERS)
        roll_back(c, "n1")
        c.start(*MANAGERS, "n1")
        rebuild(c)
        reshape(c, 2)
        c.start("n2")
        until("the alarm", lambda: "Alarm" in problems(c))
        until("n2 to halt", lambda: "two histories" in str(c.ask("n2", "GET", key)))
        c.stop("n1", "n2", *MANAGERS, how=signal.SIGINT)
        c.wipe(*MANAGERS)
        c.start(*MANAGERS, "n2")
        _, said = rebuild(c, "--lost=n1")
        if "nothing was changed" in said:
            return "the rebuild refuses the only disk that is left"
        found = insist(c, "n2", "GET", key)
        return None if found == "sword" else f"the key is {found!r}"


run(story)
