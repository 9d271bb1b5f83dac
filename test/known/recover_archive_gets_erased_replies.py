"""A split puts an erased player's TXN replies into an archive that began after the erasure.

Promise (docs/backup.md): a backup holds "nothing that was erased before it began". docs/erasing.md: TAGERASE removes "the stored
replies of every TXN", and the data has gone from archives "when you delete those that began before the erasure". Rule X3.
Steps: a TXN with a UUIDv7 replies with the player's address. The player is erased. A new archive is started, and has nothing of the player.
The chain is then split. No fault.
Expected: the archive still has nothing of the player. What comes: its changes have the whole reply.
--control: no split.
"""
import os, time
from lib import CONTROL, Cluster, run, say
from recover_lib import files_with, insist, next_cuts, settle, start_archive, steps, stop_archive, tag_in, uuid7


def story():
    with Cluster(nodes=4, chains=1, init=["--replicas=2"]) as c:
        player, secret, folder = tag_in(9000, 16000), os.urandom(2000), c.path("archive")
        key = player + ":address"
        txn = ("TXN", player, uuid7(), *steps(("GETSET", key, "moved")))
        assert insist(c, "SET", key, secret) == "OK"
        assert insist(c, *txn) == [secret.decode("latin-1")]
        say("TAGERASE gives", insist(c, "TAGERASE", player), "and a repeat of the TXN gets", insist(c, *txn))
        time.sleep(1)
        start_archive(c, folder, "--every=1s")
        if not CONTROL:
            c.must("settings", "--chains=2")
            settle(c)
        next_cuts(c)
        stop_archive(c)
        if found := files_with(folder, secret[500:564]):
            return f"an archive that began after the erasure has the erased reply in {found}"


run(story)
