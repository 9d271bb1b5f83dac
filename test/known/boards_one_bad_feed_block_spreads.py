"""One bad byte in one member's feed spreads to every later replica, so a reader falls off within the retention.

Promise (docs/feed.md): "An entry is served for the whole retention, unless --feed-size ends it sooner", also "after every
replica has been replaced". docs/storage.md: "If a block has a bad checksum, the other members serve its readers."
Steps: a chain of three. Take a cursor, and write 1,500 entries. Flip one byte in the feed of one member. Add three nodes,
and drain the old ones in turn, each only once status shows no problem.
Expected: the reader gets its 1,500 entries, of which two members had good copies.
What comes: FELLOFF, since each newcomer copies one member's feed, gaps included, and nothing ever fills a gap.
--control flips no byte.
"""
import os, signal
from lib import CONTROL, Cluster, run, say, until
from boards_lib import read_feed
import glob


def story():
    with Cluster(nodes=3, chains=1, init=["--replicas=3"]) as c:
        cursor, conn = read_feed(c, 0)[1], c.conn("n1", 30)
        assert set(conn.many([("SET", f"wallet:{i}", "x" * 200) for i in range(1500)])) == {"OK"}
        old = c.members(0)
        c.stop(old[-1], how=signal.SIGTERM)
        blocks = max(glob.glob(c.path(old[-1] + "/data/feed/*.blocks")), key=os.path.getsize)
        if not CONTROL:
            with open(blocks, "r+b") as f:
                f.seek(os.path.getsize(blocks) // 2)
                f.write(b"\xfe")
        c.start(old[-1])
        c.must("status", "--wait=60s")
        assert len(read_feed(c, 0, cursor)[0]) == 1500
        for new, gone in zip(("n4", "n5", "n6"), old):
            c.start(new)
            until(new, lambda: any(n["name"] == new for n in c.status()["nodes"]))
            c.must("node", "drain", gone)
            c.must("status", "--wait=60s")
            say(f"drained {gone}; the members are {c.members(0)}")
        entries, end = read_feed(c, 0, cursor)
        if len(entries) != 1500:
            return f"the reader got {len(entries)} of 1500 entries, and then {str(end)[:60]!r}"


run(story)
