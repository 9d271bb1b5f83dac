"""The managers' folders are moved by copying them, the last two at once, and the originals are kept. Later four members go on
without one that is cut off. The managers then start on the originals, as with an old --dir, and reach only that one.
They are sure of those folders, so that member takes the chain over alone, serves an overwritten value and takes a write.
Promise: rule M11, and the changelog's wait for members. No device was put back. --control starts them on copies of the originals."""
import os, subprocess, time
from lib import CONTROL, MANAGERS, Cluster, run, say, until
from known_common import NODES, insist, settle


def story():
    with Cluster(chains=1) as c:
        settle(c)
        assert c.ask("n1", "SET", "wallet", "old") == "OK"
        others = NODES[1:]

        def move(*managers):
            c.stop(*managers)
            for m in managers:
                os.rename(c.path(m), c.path(m + ".old"))
                subprocess.run(["cp", "-a", c.path(m + ".old"), c.path(m)], check=True)
            c.start(*managers)
        move("m1")
        c.must("status", "--wait=60s")
        c.cut(("n1", p) for p in others + MANAGERS)  # Had n1 heard from the last copies, it would tell the originals of them.
        move("m2", "m3")
        until("n1's removal", lambda: [sorted(k["members"]) for k in c.status()["chains"]] == [others])
        assert insist(c, "n4", "SET", "wallet", "new") == "OK"

        c.stop(*MANAGERS)
        time.sleep(15)  # The kernel gives up what it still had to send to n1.
        c.wipe(*MANAGERS)
        for m in MANAGERS:
            subprocess.run([*(["cp", "-a"] if CONTROL else ["mv"]), c.path(m + ".old"), c.path(m)], check=True)
        c.cut((a, b) for a in ["n1"] + MANAGERS for b in others)
        c.start(*MANAGERS)
        stale = insist(c, "n1", "GET", "wallet", seconds=40)
        if stale == "old":
            write = insist(c, "n1", "SET", "wallet", "forked", seconds=10)
            return f"n1 reads 'old' after 'new' was acknowledged, and a write there gets {write!r}, while n4 reads {c.ask('n4', 'GET', 'wallet')!r}"
        say("n1 says:", stale, "|", c.problems())


run(story)
