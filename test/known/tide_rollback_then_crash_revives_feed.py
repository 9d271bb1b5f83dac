"""A node that has once run this release, was rolled back to f1a3a4a and was killed there serves an erased player's expired changes again.

Promise (erasing.md): an erased player is gone from the feed after --feed-retention of running time.
Steps: a cluster of f1a3a4a runs this release for 3 s at format 8, and is rolled back. A player is written and erased, the retention passes, and writes go on.
Everything is killed, and starts on this release. Expected: no trace in the feed. Comes: the player's value, on every node.
--control leaves out the first upgrade and the roll back. FORMAT_8 may name a program of f1a3a4a.
"""
import signal, time
from lib import CONTROL, MANAGERS, PICKET, Cluster, run, say
from releases import released

RETENTION = 8


def story():
    old = released("f1a3a4a")
    with Cluster(3, 1, init=["--replicas=3"], flags=lambda _: [f"--feed-retention={RETENTION}s"], binary=old) as c:
        nodes = c.nodes()

        def restart(binary, how):
            c.stop(*MANAGERS, how=how)
            c.stop(*nodes, how=how)
            c.binary = binary
            c.start(*MANAGERS, *nodes)
            c.must("status", "--wait=60s")

        def showing():
            pages = [c.ask(n, "PICKET", "FEED", 0, "OLDEST") for n in nodes]
            assert all("fresh" in str(page) for page in pages), pages
            return sum("archer@example" in str(page) for page in pages)

        c.ask("n1", "SET", "first", 1)
        if not CONTROL:
            restart(PICKET, signal.SIGTERM)
            time.sleep(3)
            restart(old, signal.SIGTERM)
        assert c.ask("n1", "SET", "{p}:mail", "archer@example") == "OK" and c.ask("n1", "TAGERASE", "{p}") == [1, 0]
        time.sleep(RETENTION + 4)
        c.conn("n1").many([("SET", "other", "fresh")] * 5)
        assert showing() == 0
        restart(PICKET, signal.SIGKILL)
        say(shown := showing())
        if shown:
            return f"{shown} of 3 nodes serve the erased player's value again"


run(story)
