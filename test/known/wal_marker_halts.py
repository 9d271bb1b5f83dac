"""An idle chain goes down to two members, and takes no write. Both are killed. The head is declared lost, and the other returns on a disk from before that view,
which has every write. When the head comes back on its true disk, all that it has beyond the chain is a view's marker. In the control it comes back empty."""
from lib import *
from known_common import *


def story():
    with Cluster(chains=1) as c:
        settle(c)
        assert c.ask("n1", "SET", "wallet", "paid") == "OK"
        time.sleep(3)
        head, *rest = c.members(0)
        before = c.status()["chains"][0]
        snapshot(c, rest[0])
        c.stop(*rest[1:])
        until("two to go on alone", lambda: len(c.members(0)) == 2, 30)
        time.sleep(3)
        say("view", before.get("view"), "->", c.status()["chains"][0].get("view"))
        c.stop(head, rest[0])
        roll_back(c, rest[0])
        c.start(*rest)
        time.sleep(4)
        say("lost:", c.picket("node", "lost", head, timeout=60))
        say("write:", insist(c, rest[0], "SET", "later", 1, seconds=10))
        if CONTROL:
            c.wipe(head)
        c.start(head)
        time.sleep(8)
        wallet, write = insist(c, rest[0], "GET", "wallet", seconds=5), c.ask(rest[0], "SET", "later", 2)
        say("wallet:", wallet, "| write:", write, "| members:", c.members(0), c.problems())
        if wallet != "paid" or write != "OK":
            return f"no write was lost, and the chain answers {wallet!r}"


run(story)
