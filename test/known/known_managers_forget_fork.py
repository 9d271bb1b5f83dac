"""Three members, which are most of the witnesses, are cut off, and the other two take the chain over. All three managers then come back on
what look like older snapshots of their devices, on the side of the three. Those serve an overwritten value and take writes beside the true chain.
In the control the managers keep their disks."""
from lib import *
from known_common import *


def story():
    with Cluster(chains=1) as c:
        settle(c)
        assert c.ask("n1", "SET", "wallet", "old") == "OK"
        snapshot(c, *MANAGERS)
        three, others = NODES[:3], NODES[3:]
        c.cut((n, p) for n in three for p in others + MANAGERS)
        until("the takeover", lambda: sorted(c.members(0)) == others)
        assert insist(c, "n4", "SET", "wallet", "new") == "OK"

        c.stop(*MANAGERS)
        time.sleep(15)  # As if their machines had gone down too: the kernel gives up what it still had to send to n1.
        if not CONTROL:
            for name in MANAGERS:  # Every file keeps its number, and the anchor stays as it is.
                os.remove(c.path(name + ".old") + "/anchor")
                subprocess.run(["cp", "-aT", c.path(name + ".old"), c.path(name)], check=True)
        c.cut((a, b) for a in three + MANAGERS for b in others)
        c.start(*MANAGERS)
        stale = insist(c, "n1", "GET", "wallet", seconds=40)
        if stale == "old":
            write = insist(c, "n1", "SET", "wallet", "forked", seconds=10)
            true = c.ask("n4", "GET", "wallet")
            c.cut()
            time.sleep(8)
            say("once the cut has healed:", [c.ask(n, "GET", "wallet") for n in NODES], c.problems())
            return f"n1 reads 'old' after 'new' was acknowledged, and a write there gets {write!r}, while n4 reads {true!r}"
        say("n1 says:", stale)


run(story)
