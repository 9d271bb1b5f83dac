"""Promise (docs/erasing.md; docs/commands.md, Connections; docs/deploy.md): TAGEXPORT takes a tag of any size; a read of over 1 MiB is
streamed; a node takes its --cache and at most about 1 GB more.
Steps: a tag has 100 saves of 1 MB. Thirty clients each send one TAGEXPORT, and read it at full speed.
Expected: the node, with a cache of 64 MiB, stays under 1.1 GB (the script allows 1.5).
What comes: each export's first try does not stop when it has outgrown its room. It makes the whole reply in one buffer, outside every budget.
--control asks for the same keys with MGET."""
import time
from lib import CONTROL, Cluster, encode, run, say, until
from strain_lib import crowd, peak_memory

SAVES, CLIENTS, LIMIT_MB = 100, 30, 1500


def story():
    with Cluster(nodes=1, chains=2, init=["--replicas=1"], flags=lambda n: ["--feed-size=32MiB"]) as c:
        conn, keys = c.conn("n1", 60), [f"{{guild:1}}:replay:{i}" for i in range(SAVES)]
        for key in keys:
            until("a save", lambda: conn.ask("SET", key, b"r" * 1000000) == "OK")
        say("before:", peak_memory(c, "n1"), "MB")
        say(dict(crowd(c.ports["n1"], CLIENTS, lambda i: encode("MGET", *keys) if CONTROL else encode("TAGEXPORT", "{guild:1}"), 0)))
        time.sleep(4)
        say("peak:", peak := peak_memory(c, "n1"), "MB")
        return (c.died() or peak > LIMIT_MB) and f"{CLIENTS} exports of a tag of {SAVES} MB took a node with a cache of 64 MiB to {peak} MB"


run(story)
