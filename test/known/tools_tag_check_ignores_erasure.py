"""`restore --tag --check` says "would restore", and exits 0, for a player whose restore is bound to be refused.

Promise (docs/backup.md): --check is the first step of a player's restore; one who was erased since the cut is refused.
Steps: a backup, TAGERASE, then the command with --check and without.
Expected: the same verdict. What comes: "would restore 1 keys", and then "it has been erased since".
--control: no erasure.
"""
from lib import CONTROL, Cluster, run
from recover_lib import insist


def story():
    with Cluster(nodes=3, chains=2, init=["--replicas=3"]) as c:
        assert insist(c, "SET", "{p}:wallet", 100) == "OK"
        c.must("backup", c.path("monday"))
        if not CONTROL:
            assert insist(c, "TAGERASE", "{p}") == [1, 0]
        check, real = (c.picket("restore", c.path("monday"), "--tag={p}", *flags) for flags in (["--check"], []))
        if check[0] != real[0]:
            return f"--check says {check[1].splitlines()[-1]!r}, and the restore {real[1].splitlines()[-1]!r}"


run(story)
