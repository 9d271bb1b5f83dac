"""Promise (docs/commands.md, Connections; docs/deploy.md): 680 MiB for all requests and replies, a client that holds memory and does
nothing is closed after 30 s, and a node takes its --cache and at most about 1 GB more.
Steps: each of 500 clients sends a WATCH of 3,500 long keys, which is within the limits, and then waits in XREAD BLOCK 0.
Expected: the node, with a cache of 64 MiB, stays under 1.1 GB (the script allows 1.5), by making clients wait, closing or refusing them.
What comes: each waiter keeps its 4 MiB of watched keys outside every budget, for good. The node passes 1.5 GB; 10,000 would take 40.
--idle leaves the XREAD out. Watchers are then closed, but only about ten a second, and those in line keep their keys unclaimed too.
--control sends UNWATCH before the XREAD."""
import contextlib, sys
from lib import CONTROL, Cluster, encode, now, parse, run, say
from strain_lib import resident

CLIENTS, LIMIT_MB = 500, 1500


def story():
    with Cluster(nodes=1, chains=2, init=["--replicas=1"]) as c:
        watch = encode("WATCH", *(f"{{p:1}}:{i:05}" + "k" * 1000 for i in range(3500)))
        wait = b"" if "--idle" in sys.argv else encode("UNWATCH") * CONTROL + encode("XREAD", "BLOCK", 0, "STREAMS", "{p:1}:ledger", "$")
        kept, peak, began = [], 0, now()
        while len(kept) < CLIENTS and now() < began + 60:
            kept.append(conn := c.conn("n1", 10))
            with contextlib.suppress(OSError):
                conn.s.sendall(watch + wait)
                parse(conn.f)
            peak = max(peak, resident(c, "n1"))
            if len(kept) % 100 == 0:
                say(len(kept), "clients:", resident(c, "n1"), "MB")
        say(len(kept), "clients came;", [l for l in c.ask("n1", "INFO", "clients").split() if "clients:" in l], "peak", peak, "MB")
        return peak > LIMIT_MB and f"a node with a cache of 64 MiB took {peak} MB for {len(kept)} waiting clients"


run(story)
