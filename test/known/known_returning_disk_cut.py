"""Everything is killed within a second of a write. Four nodes come back on older snapshots of their devices, and the fifth at first on an empty folder, as when its disk is not
mounted. It is then started on its true disk, which alone has the last acknowledged write. That is set aside in a file, which status reports,
but the chain goes on without it. In the control the disk is there from the start."""
from lib import *
from known_common import *


def story():
    with Cluster(chains=1) as c:
        settle(c)
        assert c.ask("n1", "SET", "wallet", "old") == "OK"
        snapshot(c, *NODES[1:])
        for n in NODES[1:]:
            keep_inode(c.path(n), c.path(n + ".old"))
        time.sleep(3)
        assert c.ask("n1", "SET", "wallet", "paid") == "OK"  # A second later, every log would show that this had committed.
        c.stop(*NODES)
        roll_back(c, *NODES[1:])
        if not CONTROL:
            os.rename(c.path("n1"), c.path("n1.old"))
            c.start(*NODES)
            say("with n1 empty, a write gets", insist(c, "n2", "SET", "later", 1))
            settle(c)
            c.stop("n1")
            roll_back(c, "n1")
        c.start(*(n for n in NODES if n not in c.running))
        c.picket("status", "--wait=20s")
        time.sleep(5)
        wallet, write, problems = insist(c, "n2", "GET", "wallet", seconds=5), c.ask("n2", "SET", "later", 2), c.problems()
        say("wallet:", wallet, "| write:", write, "| members:", c.members(0), problems)
        if wallet == "old" and write == "OK":
            return "wallet reads 'old' after 'paid' was acknowledged and n1 came back with it, and the chain takes writes"


run(story)
