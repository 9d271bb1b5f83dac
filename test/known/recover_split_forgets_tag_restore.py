"""After a split, `restore --chain` lists as new a transfer that `restore --tag` has listed already, so it is put right twice.

Promise (docs/backup.md, restoring a lost chain, step 6): compensate "unless you did so after a --tag restore. Lines that may be such repeats say LOOK AGAIN."
Steps: after a backup, Ann gives Bob 300 coins within one chain. Ann is restored with --tag, which lists the gift, and the operator takes the
300 back from Bob. The chain is split between the two. Ann's chain loses its disks, and is restored.
Expected: the line says LOOK AGAIN. What comes: a plain "its home half is undone", although the coins add up.
--control: the split comes before Ann's restore.
"""
from lib import CONTROL, Cluster, run, say
from recover_lib import brief, insist, lose, settle, tag_in


def story():
    ann, bob = tag_in(1, 8000) + ":coins", tag_in(9000, 16000) + ":coins"
    with Cluster(nodes=4, chains=1, init=["--replicas=2"]) as c:
        def split():
            c.must("settings", "--chains=2")
            settle(c)

        assert insist(c, "SET", ann, 1000) == "OK"
        c.must("backup", c.path("backup"))
        assert insist(c, "TRANSFER", ann, "gift-1", 4, "GIVE", ann, bob, 300) == "DONE"
        if CONTROL:
            split()
        assert "gift-1" in c.must("restore", c.path("backup"), "--tag", ann)
        assert insist(c, "TXN", bob, "undo-gift-1", 3, "DECRBY", bob, 300) == [0]
        split()
        assert lose(c, 0) == [0]
        code, said = c.picket("restore", c.path("backup"), "--chain=0")
        say(f"the restore exits with {code}\n" + brief(said))
        if code == 0 and "gift-1" in said and "LOOK AGAIN" not in said:
            return f"gift-1 is listed a second time with no LOOK AGAIN; the wallets have {insist(c, 'GET', ann)} and {insist(c, 'GET', bob)}"


run(story)
