"""Five machines run two nodes each. One machine dies, and its nodes are declared lost. The chains are repaired onto the other four, so each
has two replicas on one machine, and status says that all is well. In the control there is a sixth machine."""
from lib import *


def story():
    machine = lambda name: f"host{(int(name[1:]) - 1) // 2}"
    with Cluster(nodes=12 if CONTROL else 10, chains=8, flags=lambda name: ["--machine", machine(name)]) as c:
        c.stop("n1", "n2")
        until("them to be declared lost", lambda: c.picket("node", "lost", "n1", "n2")[0] == 0)
        until("the repair", lambda: c.whole(without=["n1", "n2"]), 60)
        code, status = c.picket("status", "--wait=20s")
        shared = [chain["members"] for chain in c.status()["chains"] if len(set(map(machine, chain["members"]))) < 5]
        if shared and code == 0:
            return f"{len(shared)} of 8 chains have two replicas on one machine, such as {shared[0]}; status: {status.splitlines()[0]}"


run(story)
