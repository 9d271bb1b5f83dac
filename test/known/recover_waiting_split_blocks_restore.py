"""A chain that is lost while it is being split cannot be restored, if it has gained its slots since the cut: each waits for the other.

Promise (docs/backup.md): "Backups and archives go on while chains split and merge, and every kind of restore works from any cut", and
"slots that the lost chain has gained since the cut come back as of the cut".
Steps: one chain is backed up, and split. The new chain 1 is being split in turn, as when a cluster grows fourfold, and loses its disks.
Expected: `restore --chain 1` brings it back, at worst with --partial. What comes: it says to run it again "once `picket status` shows no such
move". But the move waits for the lost chain, so that never happens, and half of the slots stay down.
--control: chain 1 is not being split.
"""
import os, time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, insist, lose, settle, status, tag_in


def story():
    with Cluster(nodes=6, chains=1, init=["--replicas=2"], flags=lambda _: ["--copy-rate=2MiB"]) as c:
        ann = tag_in(9000, 10000) + ":coins"
        assert insist(c, "SET", ann, 1000) == "OK"
        c.must("backup", c.path("backup"))
        c.must("settings", "--chains=2")
        settle(c)
        for i in range(100):
            assert insist(c, "SET", tag_in(13000, 16383, f"f{i}-"), os.urandom(100_000)) == "OK"
        if not CONTROL:
            c.must("chain", "split", "1", "--at=12288")
            until("the copy to begin", lambda: any(m["done"] for m in status(c).get("moves") or []))
        assert lose(c, 1) == [1]
        for _ in range(8):
            time.sleep(5)
            code, said = c.picket("restore", c.path("backup"), "--chain=1", "--partial")
            if code != 1:
                return None if insist(c, "GET", ann) == "1000" else "the wallet is not back"
        say("status:\n" + brief(c.picket("status")[1]))
        c.must("settings", "--chains=2")
        time.sleep(3)
        say("once the growth is taken back, which nothing suggests, the restore exits with", c.picket("restore", c.path("backup"), "--chain=1")[0])
        return f"40 s after the loss, even --partial still gets: {said}"


run(story)
