"""`picket manager replace` says that the new manager "has caught up", and exits 0, though it was never started.

Promise (docs/runbook.md): the command "returns once that has caught up".
Steps: a follower is stopped, and replaced at a name that leads to another of the managers, as a wrong or stale DNS name would.
Expected: a refusal, or a wait. What comes: "m2 has caught up", at once.
--control: the address leads nowhere, and the command waits.
"""
import subprocess, time
from lib import CONTROL, Cluster, MANAGERS, run, say
from recover_lib import status


def story():
    with Cluster(nodes=3, chains=2, init=["--replicas=3"]) as c:
        leader = status(c)["leader"]
        gone = next(m for m in MANAGERS if m != leader)
        c.stop(gone)
        time.sleep(2)
        try:
            code, said = c.picket("manager", "replace", gone, f"localhost:{c.new_port() if CONTROL else c.ports[leader]}", timeout=10)
        except subprocess.TimeoutExpired:
            return say("it waits")
        if code == 0:
            return f"it exits with 0, and says {said.splitlines()[-1]!r}; status says {c.problems()[:40]!r}"


run(story)
