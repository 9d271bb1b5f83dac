"""An erased player's name, and a member of one of their sets, are still on every node's disk after a purge AND a restart.
Promise (docs/erasing.md, What stays): only "a few keys' names in Pebble's manifest and its mirror" stay, "until the node next starts".
Steps: a player with a large set is written, and reaches the tables at a planned restart. The player is erased, `picket purge` succeeds,
and every node is restarted. All files but the feed's are searched.
Expected: nothing. Comes: the manifest before the present one, which is kept, has both. In the control the nodes start twice more."""
import contextlib, os, signal, time
from lib import CONTROL, Cluster, run

NAME, MEMBER = os.urandom(12).hex(), os.urandom(12).hex()


def holders(c):
    found = {}
    for folder, _, files in os.walk(c.dir):
        for path in (os.path.join(folder, f) for f in files if not folder.endswith("feed")):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as f:
                data = f.read()
                if has := [what for what, text in (("name", NAME), ("member", MEMBER)) if text.encode() in data]:
                    found[os.path.relpath(path, c.dir)] = has
    return found


def story():
    with Cluster(3, 2, init=["--replicas=3"]) as c:
        def restart():
            for n in c.nodes():
                c.stop(n, how=signal.SIGTERM)
                c.start(n)
                c.must("status", "--wait=60s")
        assert c.ask("n1", "SADD", "{%s}:contacts" % NAME, *(f"{MEMBER}-{i}@example.com" for i in range(3000))) == 3000
        restart()
        assert c.ask("n1", "TAGERASE", "{%s}" % NAME) == [1, 0]
        c.must("purge")
        for _ in range(3 if CONTROL else 1):
            restart()
        time.sleep(5)
        if found := holders(c):
            return f"after an erasure, a purge and a restart, the player is in {found}"


run(story)
