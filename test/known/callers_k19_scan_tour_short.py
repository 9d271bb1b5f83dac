"""A SCAN tour of the masters misses keys, with no error, if a node that stood in for an absent head has restarted.

Promise (docs/commands.md, Scans): "A tour of the masters meets every key or gets an error, through restarts, failovers, splits and
merges." The page excepts this case, but a client cannot know that it is in it. The brief: a restart never costs a right answer.
Steps: everything is killed and comes back, but for one chain's head. A client reads the map at a node of the other chain.
The head comes back, and that node is restarted as planned. The client visits each master of its map.
Expected: both keys, or an error. Comes: one key.
--control leaves out the planned restart.
"""
import signal
from lib import CONTROL, Cluster, Conn, run, say, until


def story():
    with Cluster(6, 2, init=["--replicas=3"]) as c:
        assert c.each_chain("n1", "SET", 1) == ["OK"] * 2
        late = c.members(0)[0]
        asked = next(n for n in reversed(c.members(1)) if n not in c.members(0))
        everything = list(c.running)
        c.stop(*everything)
        c.start(*(name for name in everything if name != late))
        until("the other chain", lambda: c.ask(asked, "SET", c.keys[1], 2) == "OK")
        ranges = c.ask(asked, "CLUSTER", "SLOTS")
        if not isinstance(ranges, list) or sum(r[1] - r[0] + 1 for r in ranges) < 16384:
            return say("the client can see that it has no whole map:", ranges)
        masters = {r[2][1] for r in ranges}
        say(f"{asked} at {c.ports[asked]} lists the masters", masters)
        c.start(late)
        c.must("status", "--wait=60s")
        if not CONTROL:
            c.stop(asked, how=signal.SIGTERM)
            c.start(asked)
            c.must("status", "--wait=60s")
        seen = set()
        for port in masters:
            db, cursor = Conn(port), None
            while cursor != "0":
                reply = db.ask("SCAN", cursor or 0, "COUNT", 100)
                if not isinstance(reply, list):
                    return say("the tour was told:", reply)
                cursor = reply[0]
                seen.update(reply[1])
        if missing := set(c.keys) - seen:
            return f"the tour ended with no error, and lacks {len(missing)} of 2 keys"


run(story)
