"""After a power cut amid a split, a chain that has all its nodes back refuses half of its keys.

Steps: the power fails just after a split has begun to copy. Everything starts again, but for one node of the new chain, which has no slots.
Expected: the old chain serves all its keys. Comes: it refuses the moving ones until that node returns or is declared lost.
--control has no split, and a node outside the chain stays away.
"""
import os, time
from handover_lib import key_in, problems, status
from lib import CONTROL, MANAGERS, Cluster, run, say, until


def story():
    with Cluster(nodes=6, chains=1, init=["--replicas=3"], flags=lambda name: ["--copy-rate=2MiB"]) as c:
        nodes, source, keys = c.nodes(), c.members(0), [key_in(0, 8000), key_in(9000, 16383)]
        c.conn("n1", 30).many([("SET", f"s{i}", os.urandom(1000)) for i in range(20000)] + [("SET", key, 1) for key in keys])
        if not CONTROL:
            c.must("settings", "--chains", "2")
            until("the copy", lambda: any(m["done"] for m in status(c).get("moves") or []))
        away = next(n for n in (nodes if CONTROL else status(c)["slotless_chains"][0]["members"]) if n not in source)
        c.stop(*nodes, *MANAGERS)
        c.start(*MANAGERS, *(n for n in nodes if n != away))
        time.sleep(30)
        say(got := [c.ask(source[0], "GET", key) for key in keys], problems(c)[:300])
        if got != ["1", "1"]:
            return f"30 s after all of the chain's nodes started, GET gives {got}"


run(story)
