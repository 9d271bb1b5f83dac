"""A whole restore silently brings back a blind spot that `picket chain trust-ids` had removed, and new transfers are refused for good.

Promise (docs/backup.md): a backup is "the whole cluster at one instant", and `trust-ids` "removes every blind spot"; only "until then" do
they follow their slots through backups. A restore that leaves one prints it.
Steps: a lost chain is restored with --partial. As the manual says, a new archive is started, and `trust-ids` is run. Transfers work again.
After the next cuts, the archive is restored into a new cluster with another number of chains (any number will do if the old one has ever split).
Expected: a new transfer is DONE, as it was at the cut. What comes: the restore exits 0 and says nothing, and the transfer gets IDEXPIRED.
--control: `trust-ids` is run before the archive starts.
"""
from lib import CONTROL, Cluster, run, say
from recover_lib import brief, insist, lose, next_cuts, settle, start_archive, stop_archive, tag_in


def story():
    with Cluster(nodes=4, chains=2, init=["--replicas=2"]) as c:
        ann, bob = tag_in(1, 8000) + ":coins", tag_in(9000, 16000) + ":coins"
        gift = lambda id: ("TRANSFER", ann, id, 4, "GIVE", ann, bob, 1)
        assert insist(c, "SET", ann, 1000) == "OK"
        c.must("backup", c.path("first"))
        assert insist(c, "SET", bob, 0) == "OK"
        c.must("backup", c.path("second"))
        lose(c, 1)  # Restores from two backups are the quickest way to an incomplete list.
        c.must("restore", c.path("first"), "--chain=1")
        settle(c)
        lose(c, 0)
        assert "trust-ids" in c.picket("restore", c.path("second"), "--chain=0", "--partial")[1]
        assert "IDEXPIRED" in str(insist(c, *gift("gift-0")))
        if CONTROL:
            c.must("chain", "trust-ids")
        start_archive(c, c.path("archive"), "--every=1s")
        say(c.must("chain", "trust-ids"))
        assert insist(c, *gift("gift-1")) == "DONE"
        next_cuts(c)
        stop_archive(c)
        with Cluster(nodes=3, chains=4, init=["--replicas=2"]) as new:
            said = new.must("restore", c.path("archive"))
            say("the restore exits with 0\n" + brief(said))
            assert insist(new, "GET", bob) == "1"
            if (reply := insist(new, *gift("gift-2"))) != "DONE":
                new.must("chain", "trust-ids")
                return f"a new transfer gets {str(reply)[:70]}..., and after another trust-ids still {str(insist(new, *gift('gift-2')))[:9]}"


run(story)
