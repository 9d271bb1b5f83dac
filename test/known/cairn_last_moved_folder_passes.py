"""Managers that were moved one at a time, and all return to their old folders, still fork a chain if most of its members were cut off.

Promise (M11): if all managers in touch are on copied, abandoned or emptied folders, a view needs every member.
promises.md excepts only snapshots of devices, folders abandoned together and logs overwritten in place.
Steps: those of keel_folders_left_behind_fork, with three members cut off in the place of one.
Expected: the managers wait for the other two. Comes: an overwritten value, and a write beside the true chain.
--control starts them on copies of the originals.
"""
import os, subprocess, time
from lib import CONTROL, MANAGERS, Cluster, run, say, until
from known_common import NODES, insist, settle


def story():
    with Cluster(chains=1) as c:
        settle(c)
        assert c.ask("n1", "SET", "wallet", "old") == "OK"
        three, others = NODES[:3], NODES[3:]
        for m in MANAGERS:
            c.stop(m)
            if m == "m3":
                c.cut((n, p) for n in three for p in others + MANAGERS)
            os.rename(c.path(m), c.path(m + ".old"))
            subprocess.run(["cp", "-a", c.path(m + ".old"), c.path(m)], check=True)
            c.start(m)
            if m != "m3":
                c.must("status", "--wait=60s")
                time.sleep(2)
        until("the takeover", lambda: [sorted(k["members"]) for k in c.status()["chains"]] == [others])
        assert insist(c, "n4", "SET", "wallet", "new") == "OK"

        c.stop(*MANAGERS)
        time.sleep(15)  # The kernel gives up what it still had to send to the three.
        c.wipe(*MANAGERS)
        for m in MANAGERS:
            subprocess.run([*(["cp", "-a"] if CONTROL else ["mv"]), c.path(m + ".old"), c.path(m)], check=True)
        c.cut((a, b) for a in three + MANAGERS for b in others)
        c.start(*MANAGERS)
        stale = insist(c, "n1", "GET", "wallet", seconds=25)
        say("found left behind:", [m for m in MANAGERS if "has run on another folder" in c.log(m)])
        if stale == "old":
            write = insist(c, "n1", "SET", "wallet", "forked", seconds=10)
            return f"n1 reads 'old' after 'new' was acknowledged, and a write there gets {write!r}, while n4 reads {c.ask('n4', 'GET', 'wallet')!r}"
        say("n1 says:", stale, "|", c.problems())


run(story)
