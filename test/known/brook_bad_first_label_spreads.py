"""One bad byte at the start of one member's feed index still spreads to every later replica.

Promise (docs/feed.md): "An entry is served for the whole retention, unless --feed-size ends it sooner", also "after every
replica has been replaced". docs/protocol-features.md, F2: "The source fills its gaps from the members that answer."
Steps: a chain of three. Take a cursor, and write 1,500 entries. Flip one byte in the first label of one member's feed.
Add three nodes, and drain the old ones in turn, each only once status shows no problem.
Expected: the reader gets its 1,500 entries, of which two members had good copies.
What comes: FELLOFF, since a copy begins at the source's first label, and only later gaps are filled.
--control flips no byte.
"""
import glob, os, signal
from lib import CONTROL, Cluster, run, say, until


def read_feed(c, cursor):
    count = 0
    while isinstance(page := c.ask(c.members(0)[0], "PICKET", "FEED", 0, cursor, "MOVES"), list):
        count, cursor = count + len(page[1]), page[0]
        if not page[2]:
            return count, cursor
    assert str(page).startswith("FELLOFF"), page
    return count, page


def story():
    with Cluster(nodes=3, chains=1, init=["--replicas=3"]) as c:
        cursor, conn = read_feed(c, "OLDEST")[1], c.conn("n1", 30)
        assert set(conn.many([("SET", f"wallet:{i}", "x" * 200) for i in range(1500)])) == {"OK"}
        old = c.members(0)
        c.stop(old[-1], how=signal.SIGTERM)
        if not CONTROL:
            with open(min(filter(os.path.getsize, glob.glob(c.path(old[-1] + "/data/feed/*.index")))), "r+b") as f:
                f.seek(20)
                f.write(b"\xfe")
        c.start(old[-1])
        c.must("status", "--wait=60s")
        assert read_feed(c, cursor)[0] == 1500
        for new, gone in zip(("n4", "n5", "n6"), old):
            c.start(new)
            until(new, lambda: any(n["name"] == new for n in c.status()["nodes"]))
            c.must("node", "drain", gone)
            c.must("status", "--wait=60s")
            say(f"drained {gone}; the members are {c.members(0)}")
        count, end = read_feed(c, cursor)
        if count != 1500:
            return f"the reader got {count} of 1500 entries, and then {str(end)[:60]!r}"


run(story)
