"""A backup that is taken while a split's source drops its rows holds a player who was erased before the backup began.

Steps: one chain is split, at --copy-rate=2MiB. Once the new chain has the player, TAGERASE erases them. Only then `picket backup` begins.
Expected: no file of the backup has the player's e-mail address. --control: the backup waits until a purge finds no rows left to drop.
"""
import os
from lib import CONTROL, Cluster, run, say, until
from recover_lib import brief, files_with, insist, status, tag_in


def story():
    with Cluster(nodes=4, chains=1, init=["--replicas=2"], flags=lambda _: ["--copy-rate=2MiB"]) as c:
        player, secret = tag_in(16370, 16383), b"ann@example.com " + os.urandom(64)
        assert insist(c, "SET", player + ":email", secret) == "OK"
        conn = c.conn("n1", 30)
        other = tag_in(8300, 16000)
        for i in range(100):
            assert conn.ask("MSET", *(word for j in range(1000) for word in (f"{other}:{i}:{j:0200}", "x"))) == "OK"
        c.must("settings", "--chains=2")
        until("the new chain to have its slots", lambda: len(status(c)["chains"]) == 2, 120)
        say("TAGERASE gives", insist(c, "TAGERASE", player), "during", status(c).get("moves"))
        assert insist(c, "GET", player + ":email") is None
        if CONTROL:
            until("the rows to be dropped", lambda: c.picket("purge")[0] == 0, 120)
        code, said = c.picket("backup", c.path("backup"))
        say(f"the backup exits with {code}\n" + brief(said))
        if code == 0 and (found := files_with(c.path("backup"), secret[16:])):
            return f"a backup that began after the erasure has the player's value in {found}"


run(story)
