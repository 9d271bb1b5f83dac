"""A second `picket purge` empties the change feed of every node, so readers fall off and the archive ends for good.

Promise (docs/feed.md): "An entry is served for the whole retention, unless --feed-size ends it sooner"; beyond that
size "the oldest entries go early", and the size is to be chosen by what the chains write. docs/erasing.md: a purge
runs "while it serves", and leaves the feed alone.
Steps: three nodes with --feed-size=64MiB hold 150 MB of saves, which are no longer in the feed. A player saves 2 KB twenty
times a second, so the feed has a few MB. Erase a player and purge; erase another and purge again. A reader of the feed pauses during the
second purge, and so does the archive.
Expected: both go on.
What comes: FELLOFF for a cursor that is seconds old, and the archive exits with 1.
--control leaves the second purge out.
"""
import os, signal, threading, time
from lib import CONTROL, Cluster, Refused, now, run, say, until
from boards_lib import brief, insist, read_feed, spawn


def story():
    retention = "0"
    with Cluster(nodes=3, chains=2, init=["--replicas=3"], flags=lambda _: ["--feed-size=64MiB", f"--feed-retention={retention}"]) as c:
        conn = c.conn("n1", 30)
        for i in range(1500):
            assert conn.ask("SET", f"{{p{i % 40}}}:save:{i}", os.urandom(100_000)) == "OK"
        retention, nodes = "24h", c.nodes()  # The same as waiting for a day: the saves are in no feed.
        c.stop(*nodes, how=signal.SIGTERM)
        c.start(*nodes)
        c.must("status", "--wait=60s")
        saves, playing = [], [True]

        def play():
            while playing and len(saves) < 4000:
                saves.append(insist(c, "SET", c.keys[0], os.urandom(2000)))
                time.sleep(0.05)

        player = threading.Thread(target=play, daemon=True)
        player.start()
        assert insist(c, "TAGERASE", "{p1}")[1] == 0
        c.must("purge", "--parallel=3")
        spawn(c, "marchive", "archive", c.path("archive"), "--every=1s")
        until("a cut", lambda: "\ncut at" in c.log("marchive"))
        c.stop("marchive", how=signal.SIGTERM)
        _, cursor = read_feed(c, 0)
        paused = now()
        assert insist(c, "TAGERASE", "{p2}")[1] == 0
        time.sleep(10) if CONTROL else c.must("purge", "--parallel=3")
        time.sleep(3)
        _, answer = read_feed(c, 0, cursor)
        paused = now() - paused
        archive = spawn(c, "marchive", "archive", c.path("archive"), "--every=1s")
        until("the archive", lambda: "\ncut at" in c.log("marchive") or archive.poll() is not None)
        playing.clear()
        player.join()
        say(f"{len(saves) * 2 / 1000} MB were written to a feed of 64 MiB")
        if isinstance(answer, Refused) or archive.poll():
            return f"a cursor of {paused:.0f} s gets {str(answer)[:50]!r}; the archive's exit is {archive.poll()}: {brief(c.log('marchive'))[-270:]}"


run(story)
