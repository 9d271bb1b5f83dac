"""A rebuild that misses over 64 of the newest chains gives one of their IDs out again.

Promise (M5): a chain's ID is never used twice, so that a disk which returns can be given its slots.
Steps: the node's disk is copied while there is one chain. The cluster grows to 70. The managers' disks are lost, the node starts from
the copy, and the views are rebuilt. The chain then splits.
Expected: the new chain's ID is none that the true disk has. What comes: it is one of those. --control: the cluster grows to 8.
"""
import signal
from lib import CONTROL, MANAGERS, Cluster, run, say, until
from handover_lib import reshape, roll_back, snapshot, status


def story() -> str | None:
    with Cluster(nodes=1, chains=1, init=["--replicas=1"]) as c:
        snapshot(c, "n1")
        reshape(c, 8 if CONTROL else 70, seconds=200)
        missed = {chain["id"] for chain in status(c)["chains"]} - {0}
        c.stop("n1", *MANAGERS, how=signal.SIGINT)
        c.wipe(*MANAGERS)
        roll_back(c, "n1")
        c.start(*MANAGERS, "n1")
        code, said = c.picket("manager", "rebuild", "--timeout=30s")
        if code:  # It asks for consent, and its last word is the flag.
            said = c.must("manager", "rebuild", "--timeout=30s", said.split()[-1])
        say(said)
        until("the chain", lambda: [chain["writable"] for chain in status(c)["chains"]] == [True])
        reshape(c, 2)
        if reused := missed & {chain["id"] for chain in status(c)["chains"]}:
            return f"two chains have had the ID {reused.pop()}"
        return None


run(story)
