"""A chain that is lost just after a merge goes back to the last cut in all its slots, although the archive has its own slots' later writes.

Promise (docs/backup.md): "The chain comes back as far as the archive goes. With a running archive, that is about a second before the loss."
The limit that is given is only for "slots that the lost chain has gained since the cut".
Steps: an archive runs. After its cut, Ann in chain 0 buys 500 coins, and Eve in chain 0 is erased. A round of recent changes stores both.
Chain 1 is merged into chain 0, which loses its disks before the next round (--recent-every=6s only widens that second).
Expected: Ann has her coins, and Eve stays erased. What comes: the purchase is gone, and Eve is back. The printed time is that of the cut.
--control: no merge.
"""
import time
from lib import CONTROL, Cluster, run, say
from recover_lib import brief, insist, lose, settle, start_archive, tag_in


def story():
    with Cluster(nodes=4, chains=2, init=["--replicas=2"]) as c:
        ann, eve, folder = tag_in(1, 4000) + ":coins", tag_in(4001, 8000) + ":name", c.path("archive")
        assert insist(c, "SET", eve, "Eve") == "OK"
        start_archive(c, folder, "--recent-every=6s")
        assert insist(c, "TXN", ann, "order-1", 3, "INCRBY", ann, 500) == [500] and insist(c, "TAGERASE", eve) == [1, 0]
        time.sleep(6.5)
        if not CONTROL:
            c.must("settings", "--chains=1")
            settle(c)
        assert lose(c, 0) == [0]
        code, said = c.picket("restore", folder, "--chain=0")
        say(f"the restore exits with {code}\n" + brief(said))
        if code == 0 and (has := (insist(c, "GET", ann), insist(c, "GET", eve))) != ("500", None):
            return f"the archive had the purchase and the erasure, but Ann's coins and Eve's name are {has}"


run(story)
