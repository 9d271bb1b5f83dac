"""With restart-from=most, the power fails while a write is in flight. Every node's folder is copied, whole and current, to a new disk.
The head's copy is ready last. Nothing that was acknowledged is missing, yet its start halts the chain for reads and writes.
Promise: docs/run/deploy.md, Stop everything: "Start them in any order". In --control the nodes keep their folders."""
import subprocess, time
from lib import CONTROL, Cluster, encode, run, say
from known_common import NODES, insist, roll_back, settle


def story():
    with Cluster(chains=1, init=["--restart-from=most"]) as c:
        settle(c)
        head, *rest = c.members(0)
        assert c.ask(head, "SET", "wallet", "paid") == "OK"
        c.cut((head, n) for n in rest)  # The switch loses its power a moment sooner.
        client = c.conn(head)
        client.s.sendall(encode("SET", "other", "never acknowledged"))
        time.sleep(.05)
        c.stop(*NODES)
        c.cut()
        if not CONTROL:
            for n in NODES:
                subprocess.run(["cp", "-a", "--sparse=always", c.path(n), c.path(n + ".old")], check=True)
            roll_back(c, *NODES)
        c.start(*rest)
        assert insist(c, rest[0], "SET", "later", 1) == "OK"
        c.start(head)
        c.picket("status", "--wait=20s")
        wallet = c.ask(rest[0], "GET", "wallet")
        say(wallet, "|", c.problems())
        if wallet != "paid":
            return f"20 s after the last node started, with no write lost: {wallet}"


run(story)
