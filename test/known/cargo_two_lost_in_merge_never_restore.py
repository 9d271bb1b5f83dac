"""If both chains of a merge are lost, and each has gained slots since the backup, neither can be restored.

Promise: K29, every kind of restore works from any cut, and K27, several lost chains are restored in turn.
Steps: a backup has 8 chains. The cluster shrinks to 4, and then to 3. Amid that last merge, both its chains lose their disks.
Expected: `restore --chain` brings them back, with --partial if need be. What comes: each says to restore the other first, or to wait
for the move, which waits for them. To ask for 4 chains again does not end it.
--control: the same chains are lost before that merge is asked for.
"""
import os, time
from lib import CONTROL, Cluster, run, say, until
from recover_lib import chain, insist, settle, status


def story():
    with Cluster(nodes=8, chains=8, init=["--replicas=2"], flags=lambda _: ["--copy-rate=1MiB"]) as c:
        for i in range(500):
            assert insist(c, "SET", f"save:{i}", os.urandom(30000)) == "OK"
        c.must("backup", c.path("backup"))
        c.must("settings", "--chains=4")
        settle(c)
        pair = [ch["id"] for ch in status(c)["chains"][:2]]
        if not CONTROL:
            c.must("settings", "--chains=3")
            until("the merge", lambda: any(move["ordered"] for move in status(c).get("moves") or []))
            move = status(c)["moves"][0]
            pair = [move["from"], move["to"]]
        doomed = {name for id in pair for name in chain(c, id)["members"]}
        c.stop(*doomed)
        c.wipe(*doomed)
        c.start(*doomed)
        until("the loss to show", lambda: all(chain(c, id).get("lost") for id in pair))
        time.sleep(3)

        def lost():
            return [ch["id"] for ch in status(c)["chains"] if ch.get("lost")]

        for _ in range(4):
            for id in lost():
                code, said = c.picket("restore", c.path("backup"), f"--chain={id}", "--partial")
                say(f"chain {id}'s restore exits with {code}: {said.splitlines()[-1]}")
            if not lost():
                assert all(insist(c, "STRLEN", f"save:{i}") == 30000 for i in range(500))
                return None
            c.must("settings", "--chains=4")
            time.sleep(20)
        say(c.problems())
        serving = [ch["id"] for ch in status(c)["chains"] if ch["writable"]]
        return f"chains {lost()} cannot be restored from a sound backup, while {serving} serve"


run(story)
