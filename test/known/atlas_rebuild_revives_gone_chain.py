"""A cluster whose nodes forgot a merge under 07516e4a is rebuilt by this release. The merged chain had gone. It comes back as lost, and stays.
Promise: docs/growing.md, Limits: a retired chain with no disks is reported until about twice --feed-retention has passed (0 here).
--upgraded upgrades the nodes too before the rebuild. --control: the managers' disks are empty, not old, so nothing is forgotten."""
import sys, time
from lib import CONTROL, MANAGERS, PICKET, run, until
from releases import released
from handover_lib import problems, reshape, roll_back, snapshot, status
from rolling_lib import Mixed


def story():
    with Mixed(nodes=3, chains=2, init=["--replicas=3"], binary=released("07516e4a"), flags=lambda _: ["--feed-retention=0"]) as c:
        nodes = c.nodes()
        snapshot(c, *MANAGERS)
        time.sleep(3)
        reshape(c, 1)
        until("the chain to go", lambda: not status(c).get("slotless_chains"))
        time.sleep(5)
        c.stop(*list(c.running))
        c.wipe(*MANAGERS) if CONTROL else roll_back(c, *MANAGERS)
        c.start(*MANAGERS, *nodes)
        time.sleep(8)
        forgot = all(b'"chains":2' in open(c.path(n + "/recollection.json"), "rb").read() for n in nodes)
        assert forgot != CONTROL, "the set-up missed: 07516e4a did not forget the merge this time"
        upgraded = MANAGERS + nodes * ("--upgraded" in sys.argv)
        c.stop(*upgraded)
        c.wipe(*MANAGERS)
        c.release.update(dict.fromkeys(upgraded, PICKET))
        c.binary = PICKET
        c.start(*upgraded)
        c.must("manager", "rebuild", "--timeout=15s", "--accept-loss=0-1")
        if c.picket("status", "--wait=40s")[0]:
            return "40 s after the rebuild: " + problems(c)[:200]


run(story)
