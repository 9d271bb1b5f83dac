"""Three nodes of nine are cut off, and their chain goes on without them. The managers come back beside them on plain, older copies of their
folders. They know that they are unsure, and six of nine witnesses are silent, yet they fork the chain, since three members need no bar.
Promise: rule M11, "Until then a takeover needs half of the witnesses". In --control the managers keep their disks."""
import time
from lib import CONTROL, MANAGERS, Cluster, run, say, until
from known_common import insist, roll_back, settle, snapshot


def story():
    with Cluster(nodes=9, chains=1) as c:
        settle(c)
        three = c.members(0)[:3]
        others = [n for n in c.nodes() if n not in three]
        assert c.ask(three[0], "SET", "wallet", "old") == "OK"
        snapshot(c, *MANAGERS)
        c.cut((n, p) for n in three for p in others + MANAGERS)
        until("the takeover", lambda: not set(three) & set(c.members(0)))
        true = c.members(0)[0]
        assert insist(c, true, "SET", "wallet", "new") == "OK"
        c.stop(*MANAGERS)
        time.sleep(15)  # The kernel gives up what it still had to send.
        if not CONTROL:
            roll_back(c, *MANAGERS)
        c.cut((a, b) for a in three + MANAGERS for b in others)
        c.start(*MANAGERS)
        stale = insist(c, three[0], "GET", "wallet", seconds=40)
        say(stale, "|", c.problems())
        if stale == "old":
            return f"{three[0]} reads 'old' after 'new' was acknowledged, and a write there gets {insist(c, three[0], 'SET', 'wallet', 'forked')!r}"


run(story)
