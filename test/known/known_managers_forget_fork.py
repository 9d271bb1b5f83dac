"""One member is cut off, and its chain goes on without it. All three managers then come back on older disks, on that member's
side of the cut. They make it the chain's only member, so it serves an overwritten value and takes writes beside the true chain.
In the control the managers keep their disks."""
from lib import *
from known_common import *


def story():
    with Cluster(chains=1) as c:
        settle(c)
        assert c.ask("n1", "SET", "wallet", "old") == "OK"
        snapshot(c, *MANAGERS)
        others = NODES[1:]
        c.cut(("n1", p) for p in others + MANAGERS)
        until("n1's removal", lambda: "n1" not in c.members(0))
        assert insist(c, "n2", "SET", "wallet", "new") == "OK"

        c.stop(*MANAGERS)
        time.sleep(15)  # As if their machines had gone down too: the kernel gives up what it still had to send to n1.
        if not CONTROL:
            roll_back(c, *MANAGERS)
        c.cut((a, b) for a in ["n1", *MANAGERS] for b in others)
        c.start(*MANAGERS)
        stale = insist(c, "n1", "GET", "wallet", seconds=40)
        if stale == "old":
            write = insist(c, "n1", "SET", "wallet", "forked", seconds=10)
            true = c.ask("n2", "GET", "wallet")
            c.cut()
            time.sleep(8)
            say("once the cut has healed:", [c.ask(n, "GET", "wallet") for n in NODES], c.problems())
            return f"n1 reads 'old' after 'new' was acknowledged, and a write there gets {write!r}, while n2 reads {true!r}"
        say("n1 says:", stale)


run(story)
