"""A backup that begins after an erasure, while a merge is copying, holds the erased player.

Promise (docs/erasing.md): the data has gone from backups "when you delete those that began before the erasure".
Steps: two chains merge. Once the target has the player's rows, the link between the two chains' nodes is cut.
TAGERASE erases the player, and only then `picket backup` begins. --control cuts no link.
"""
import os, time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, files_with, status, tag_in


def story():
    with Cluster(nodes=2, chains=2, init=["--replicas=1"], flags=lambda _: ["--copy-rate=2MiB"]) as c:
        (target,), (source,) = c.members(0), c.members(1)
        player, other, secret = tag_in(8192, 8200), tag_in(9000, 16000), os.urandom(64)
        conn = c.conn(source, 30)
        assert conn.ask("SET", player + ":email", secret) == "OK"
        for i in range(300):
            assert conn.ask("SET", f"{other}:{i}", os.urandom(50_000)) == "OK"
        c.must("settings", "--chains=1")
        until("the target to have the player", lambda: files_with(c.path(target + "/data/log"), secret), 60)
        if not CONTROL:
            c.cut([(source, target)])
        assert conn.ask("TAGERASE", player) == [1, 0]
        say("erased during", status(c).get("moves"))
        time.sleep(2)
        code, said = c.picket("backup", c.path("backup"))
        say(f"the backup exits with {code}\n" + brief(said))
        assert code == 0
        if found := files_with(c.path("backup"), secret):
            return f"a backup that began after the erasure has the player's value in {found}"


run(story)
