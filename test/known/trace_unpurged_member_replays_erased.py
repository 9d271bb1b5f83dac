"""Two members of three are off during a purge. The first stopped before a player was written, and the second after the player was erased. The second returns first.
Promise: docs/erasing.md: a replica that missed a purge comes back by a full copy. --control keeps the second running."""
import contextlib, os, signal, time
from lib import CONTROL, Cluster, Refused, run, say, until


def insist(c, *words, seconds=30):
    """Asks one node after another until the answer is final."""
    for i in range(seconds * 10):
        nodes = c.nodes()
        reply = c.ask(nodes[i % len(nodes)], *words)
        if not isinstance(reply, OSError) and not (isinstance(reply, Refused) and str(reply).startswith(("UNAVAILABLE", "INDOUBT"))):
            break
        time.sleep(0.1)
    return reply


def files_with(folder, secret):
    found = []
    for at, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError), open(os.path.join(at, name), "rb") as f:
                if secret in f.read():
                    found.append(os.path.relpath(os.path.join(at, name), folder))
    return sorted(found)

SECRET = b"passport-of-ada-4711"


def story():
    with Cluster(nodes=3, chains=1, init=["--replicas=3"]) as c:
        holders = lambda n: [f for f in files_with(c.path(n), SECRET) if "feed" not in f]
        assert insist(c, "SET", "other", 1) == "OK"
        c.stop("n3", how=signal.SIGTERM)
        assert insist(c, "MSET", "{ada}:profile", SECRET, "{ada}:save", SECRET * 100) == "OK"
        assert insist(c, "TAGERASE", "{ada}") == [2, 0]
        if not CONTROL:
            c.stop("n2", how=signal.SIGTERM)
        assert insist(c, "SET", "other", 2) == "OK"
        say(c.picket("purge")[0])
        if not CONTROL:
            c.start("n2")
        until("the second member", lambda: "n2" in c.members(0))
        say("n2 has it in", holders("n2"))
        c.start("n3")
        c.must("status", "--wait=60s")
        c.stop("n3", how=signal.SIGTERM)
        if left := holders("n3"):
            return f"a node that never had the erased player now has it in {left}"


run(story)
