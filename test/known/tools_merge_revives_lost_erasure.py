"""After `restore --chain`, a merge strikes out the replies of purchases that were made after the player's last erasure.

Promise (docs/commands.md; growing.md): a repeat gets the first reply, and request IDs move with their slots.
Steps: a backup; a few players and P are erased; the chain splits, and P stays. P's chain is lost, and restored with `--erase P`, as the manual says.
P signs up again, and buys. A new backup is taken, and the chains merge.
Expected: the repeat gets its first reply, and P can be restored from the new backup. What comes: IDERASED, and "it has been erased since".
--control: no merge.
"""
import time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, chain, insist, lose, settle, steps, tag_in


def story():
    with Cluster(nodes=4, chains=1, init=["--replicas=2"]) as c:
        p = tag_in(0, 8191)
        assert insist(c, "SET", p + ":wallet", 100) == "OK"
        c.must("backup", c.path("monday"))
        for tag in ("{a}", "{b}", "{c}", p):
            insist(c, "TAGERASE", tag)
        c.must("settings", "--chains=2")
        settle(c)
        if set(chain(c, 0)["members"]) & set(chain(c, 1)["members"]):
            until("the chains to part", lambda: not set(chain(c, 0)["members"]) & set(chain(c, 1)["members"]), 150)
        settle(c)
        time.sleep(8)
        assert lose(c, 0) == [0]
        say(brief(c.must("restore", c.path("monday"), "--chain=0", "--erase", p)))
        settle(c)
        buy = ("TXN", p, "order-1", *steps(("INCRBY", p + ":wallet", 5)))
        first = insist(c, *buy)
        assert first == [5]
        c.must("backup", c.path("tuesday"))
        if not CONTROL:
            c.must("settings", "--chains=1")
            settle(c)
        again, (code, said) = insist(c, *buy), c.picket("restore", c.path("tuesday"), "--tag", p)
        say(f"the repeat gets {again!r}, and restore --tag exits with {code}\n" + brief(said))
        if again != first or code:
            return f"nobody was erased since the purchase, but its repeat gets {again!r}"


run(story)
