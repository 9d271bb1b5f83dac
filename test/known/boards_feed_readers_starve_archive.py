"""Busy readers of the feed starve the archive, whose cuts and recent changes fall ever further behind.

Promise (docs/backup.md): an archive stores a cut --every so often, and a lost chain comes back as of "about a second before the loss".
docs/storage.md gives backups a rate of their own (--copy-rate), apart from the 48 MiB a second of the feed's readers.
docs/feed.md: "Nothing waits for a reader".
Steps: one chain takes 1 MB of saves a second, beside an archive with --every=2s. For 30 s, 32 connections (as many as one
Follow has pages open) read an earlier part of the feed again, which has saves of 500 KB.
Expected: a cut every 2 s.
What comes: one or two cuts in all, since the archive's reads queue behind the readers'.
--control has no readers.
"""
import os, time
from concurrent.futures import ThreadPoolExecutor
from lib import CONTROL, Cluster, now, run, say, until
from boards_lib import spawn


def story():
    with Cluster(nodes=1, chains=1, init=["--replicas=1"]) as c:
        conn = c.conn("n1", 30)
        for i in range(200):
            assert conn.ask("SET", f"old:{i}", os.urandom(500_000)) == "OK"
        spawn(c, "marchive", "archive", c.path("archive"), "--every=2s")
        cuts = lambda: c.log("marchive").count("\ncut at")
        until("a cut", cuts)
        began, before = now(), cuts()

        def read():
            own, cursor = c.conn("n1", 30), "OLDEST"
            while not CONTROL and now() < began + 30:
                if isinstance(page := own.ask("PICKET", "FEED", 0, cursor), list):
                    cursor = page[0]

        with ThreadPoolExecutor(32) as pool:
            readers, last, longest, seen = [pool.submit(read) for _ in range(32)], began, 0, before
            for i in range(600):
                time.sleep(max(0, began + i / 20 - now()))
                assert conn.ask("SET", f"save:{i}", os.urandom(50_000)) == "OK"
                longest = max(longest, now() - last)
                if cuts() > seen:
                    seen, last = cuts(), now()
            [each.result() for each in readers]
        say(f"{seen - before} cuts in 30 s; the longest wait for one was {longest:.0f} s")
        if longest > 10:
            return f"with --every=2s and no fault, the archive stored {seen - before} cuts in 30 s, and none for {longest:.0f} s"


run(story)
