"""A rollback after a purge empties the feed, since 07516e4a counts each thinned file at its full length.

Promise (docs/feed.md): "An entry is served for the whole retention, unless --feed-size ends it sooner", and a cursor stays
good "after any failover or restart". A cluster may roll back to the last release.
Steps: a node of 07516e4a with --feed-size=64MiB holds 150 MB of saves that are no longer in the feed. Upgrade. A player saves
2 KB twenty times a second through two purges. Take a cursor, write once more, and roll back.
Expected: the reader goes on, since the feed keeps about 1 MB of disk to itself. Comes: FELLOFF.
--control restarts the new program instead.
"""
import glob, os, signal, threading, time
import releases
from lib import CONTROL, PICKET, Cluster, Refused, run, say


def story():
    old, retention = releases.released("07516e4a"), "0"
    with Cluster(1, 2, init=["--replicas=1"], binary=old, flags=lambda _: ["--feed-size=64MiB", f"--feed-retention={retention}"]) as c:
        def restart(binary):
            c.stop("n1", how=signal.SIGTERM)
            c.binary = binary
            c.start("n1")
            c.binary = old
            c.must("status", "--wait=60s")

        def play():
            for _ in range(2000):
                if not done.wait(0.05):
                    c.ask("n1", "SET", c.keys[0], os.urandom(2000))

        conn, done = c.conn("n1", 30), threading.Event()
        for i in range(1500):
            assert conn.ask("SET", f"{{p{i % 40}}}:save:{i}", os.urandom(100_000)) == "OK"
        retention = "24h"
        restart(PICKET)
        threading.Thread(target=play, daemon=True).start()
        for tag in "{p1}", "{p2}":
            assert c.ask("n1", "TAGERASE", tag)[1] == 0
            c.must("purge")
        done.set()
        cursor = c.ask("n1", "PICKET", "FEED", 0, "NEWEST")[0]
        assert c.ask("n1", "SET", c.keys[0], "last") == "OK"
        time.sleep(3)
        files = [os.stat(f) for f in glob.glob(c.path("n1/data/feed/*.values"))]
        say("lengths and room:", [(f.st_size, f.st_blocks * 512) for f in files])
        restart(PICKET if CONTROL else old)
        time.sleep(3)
        if isinstance(page := c.ask("n1", "PICKET", "FEED", 0, cursor), Refused):
            return f"a cursor that is seconds old gets {str(page)[:60]!r}"
        assert page[1], page


run(story)
