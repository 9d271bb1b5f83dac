"""One link between two nodes is cut, and the store removes one of them, which goes on following the chain. The other four then
lose their disks. The chain is declared lost, although the fifth node never stopped and has every write.
In the control no link is cut, and the same four disks go."""
from lib import *
from known_common import *


def story():
    with Cluster(chains=1) as c:
        settle(c)
        assert c.ask("n1", "SET", "wallet", "paid-before") == "OK"
        survivor = "n5"
        if not CONTROL:
            c.cut([("n4", "n5")])
            until("a removal", lambda: len(c.members(0)) == 4)
            survivor, = set(NODES) - set(c.members(0))
        assert insist(c, "n1", "SET", "wallet", "paid-after") == "OK"
        until("the fifth node to have the write", lambda: files_with(c.path(survivor), "paid-after"), 30)
        others = [n for n in NODES if n != survivor]
        c.stop(*others)
        c.cut()
        c.wipe(*others)
        c.start(*others)
        reply = insist(c, survivor, "GET", "wallet", seconds=40)
        if reply != "paid-after":
            say(survivor, "still has it in", files_with(c.path(survivor), "paid-after"))
            return f"40 s later GET gets {reply!r}; status: {c.problems()}"[:700]


run(story)
