"""Two chains show as lost: chain 1's disks are gone, and chain 0's nodes have started with their disks not mounted. Chain 1 is restored,
and chain 0's disks are brought back. The restore only warns that its list may be incomplete; the coins of
a gift exist twice, and a repeat of its ID pays again. (--control: chain 0's disks are back before chain 1 is restored.)
"""
from lib import *
from backup_common import *


def story():
    with Cluster(nodes=10, chains=2) as c:
        bob, ann, folder = f"{{{c.keys[0]}}}:coins", f"{{{c.keys[1]}}}:coins", c.path("backup")
        gift = ("TRANSFER", ann, "gift-1", 4, "GIVE", ann, bob, 300)
        assert insist(c, "n1", "SET", ann, 1000) == "OK"
        c.must("backup", folder)
        assert insist(c, "n1", *gift) == "DONE"
        unmounted, doomed = c.members(0), c.members(1)
        assert not set(unmounted) & set(doomed)
        c.stop(*unmounted, *doomed)
        c.wipe(*doomed)
        for name in unmounted:
            os.rename(c.path(name), c.path(name + ".disk"))
        c.start(*unmounted, *doomed)
        until("both losses to show", lambda: [ch.get("lost") for ch in c.status()["chains"]] == [True, True])
        say("status:", c.problems())

        def mount():
            c.stop(*unmounted)
            c.wipe(*unmounted)
            for name in unmounted:
                os.rename(c.path(name + ".disk"), c.path(name))
            c.start(*unmounted)
            until("chain 0", lambda: c.status()["chains"][0]["writable"])

        if CONTROL:
            mount()
        code, said = c.picket("restore", folder, "--chain=1")
        say(f"chain 1 is restored, with exit code {code}\n" + brief(said))
        if code == 1:
            return None  # A refusal would do.
        if not CONTROL:
            mount()
        repeat = insist(c, doomed[0], *gift)
        coins = insist(c, doomed[0], "GET", ann), insist(c, doomed[0], "GET", bob)
        say("a repeat of gift-1 gets", repeat, "and the wallets have", coins, "; status:", c.problems() or "all is well")
        if coins[1] != "300":
            return f"gift-1 of 300 coins is {'' if 'gift-1' in said else 'not '}listed, and has paid {coins[1]}"


run(story)
