"""After a lost chain's restore, a whole restore into fewer chains forgets fresh request IDs of a chain that was never lost. So does a merge.

Promise (docs/backup.md): after a restore, "a request ID that the backup knew gets its first reply". Promise 5: a repeat gets the first reply,
and a UUIDv7 is refused only after request-retention (24 h).
Steps: Bob in chain 1 buys something with a UUIDv7. Chain 0 is lost and restored, and Bob's repeat still gets its reply. A backup is taken, and
restored into one chain. The old cluster's chains are merged too.
Expected: the repeat gets its first reply in both. What comes: IDEXPIRED, for an ID that is ten seconds old.
--control: chain 0 is never lost.
"""
from lib import CONTROL, Cluster, run
from recover_lib import insist, lose, settle, steps, tag_in, uuid7


def story():
    with Cluster(nodes=4, chains=2, init=["--replicas=2"]) as c:
        bob = tag_in(9000, 16000) + ":coins"
        order = ("TXN", bob, uuid7(), *steps(("INCRBY", bob, 500)))
        assert insist(c, *order) == [500]
        if not CONTROL:
            c.must("backup", c.path("first"))
            assert lose(c, 0) == [0]
            c.must("restore", c.path("first"), "--chain=0")
            settle(c)
        c.must("backup", c.path("second"))
        assert insist(c, *order) == [500]
        with Cluster(nodes=2, chains=1, init=["--replicas=2"]) as new:
            new.must("restore", c.path("second"))
            restored = insist(new, *order)
        c.must("settings", "--chains=1")
        settle(c)
        if [restored, merged := insist(c, *order)] != [[500], [500]]:
            return f"the repeat gets '{restored}' after the restore, and '{merged}' after the merge"


run(story)
