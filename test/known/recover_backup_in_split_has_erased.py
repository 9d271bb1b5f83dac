"""A backup that is taken while a split is copying holds a player who was erased before the backup began.

Promise (docs/backup.md): a backup holds "nothing that was erased before it began". docs/erasing.md: the data has gone from
backups "when you delete those that began before the erasure".
Steps: one chain with 30 MB is split, at --copy-rate=2MiB, so the copy takes some seconds. Once the player's rows have been copied,
TAGERASE erases the player. Only then `picket backup` begins, and exits 0. No fault.
Expected: no file of the backup has the player's e-mail address. What comes: the new chain's file of changes has it.
--control: the same, but the backup waits until the split has ended.
"""
import os, time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, files_with, insist, settle, status, tag_in


def story():
    with Cluster(nodes=4, chains=1, init=["--replicas=2"], flags=lambda _: ["--copy-rate=2MiB"]) as c:
        player, secret = tag_in(8192, 8200), b"ann@example.com " + os.urandom(64)
        assert insist(c, "SET", player + ":email", secret) == "OK"
        conn = c.conn("n1", 30)
        for i in range(300):
            assert conn.ask("SET", tag_in(8300, 16383, f"f{i}-"), os.urandom(100_000)) == "OK"
        c.must("settings", "--chains=2")
        until("the copy to begin", lambda: any(m.get("done", 0) > 500_000 for m in status(c).get("moves") or []))
        say("TAGERASE gives", insist(c, "TAGERASE", player), "during", status(c).get("moves"))
        assert insist(c, "GET", player + ":email") is None
        if CONTROL:
            settle(c)
            time.sleep(5)
        time.sleep(1)
        code, said = c.picket("backup", c.path("backup"))
        say(f"the backup exits with {code}\n" + brief(said))
        if code == 0 and (found := files_with(c.path("backup"), secret[16:])):
            return f"a backup that began after the erasure has the player's value in {found}"


run(story)
