"""A player who has traded is restored with --tag, and the listed trade is put right. The player's chain is then lost, and restored from the same backup.
It lists the trade again, and says that its other half stands. In the control no player is restored first."""
from lib import *
from backup_common import *


def story():
    with Cluster(nodes=2, chains=2, init=["--replicas=1", "--min-replicas=1"]) as c:
        a, b = ("{%s}" % key for key in c.keys)
        for player in a, b:
            assert insist(c, "n1", "SET", player + "wallet", 1000) == "OK"
        c.must("backup", folder := c.path("backup"))
        assert insist(c, "n1", "TRANSFER", a, "trade-1", 4, "GIVE", a + "wallet", b + "wallet", 300) == "DONE"
        wallets = lambda: [int(insist(c, "n1", "GET", player + "wallet")) for player in (a, b)]

        def restore(part):
            said = c.must("restore", folder, part)
            say(f"wallets {wallets()} after:\n" + brief(said))
            if '"trade-1": its home half is undone' in said:  # "What the restored player gave now exists twice."
                assert insist(c, "n1", "TXN", b, "fix" + part, 3, "DECRBY", b + "wallet", 300)
            if '"trade-1": its away half is undone' in said:  # "What they got is gone."
                assert insist(c, "n1", "TXN", b, "fix" + part, 3, "INCRBY", b + "wallet", 300)

        if not CONTROL:
            restore("--tag=" + a)
            assert sum(wallets()) == 2000
        lose(c, 0)
        restore("--chain=0")
        if sum(wallets()) != 2000:
            return f"the chain's restore lists the trade as new, though the player's had listed it; put right as listed, 2000 coins are now {wallets()}"


run(story)
