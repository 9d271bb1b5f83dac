"""After its replicas have been replaced, a full feed drops one chain's newest entries, and keeps far older ones of the others.

Promise (docs/feed.md): beyond --feed-size "the oldest entries go early"; "Entries go oldest first"; a cursor stays good
"after every replica has been replaced".
Steps: 16 chains of two replicas, with --feed-size=32MiB. Write 28 MB evenly, in 28 rounds, and take cursors before the last round.
Replace the nodes' disks one at a time, waiting for status in between. Write 16 rounds more.
Expected: the oldest 12 rounds or so go. The reader is 17 rounds behind, half of what the feed holds, and goes on.
What comes: FELLOFF on the chains that were copied first, while others still have far older rounds.
--control replaces no disk.
"""
import signal, time
from lib import CONTROL, Cluster, Refused, run, say
from boards_lib import insist, read_feed


def story():
    with Cluster(nodes=2, chains=16, init=["--replicas=2"], flags=lambda _: ["--feed-size=32MiB"]) as c:
        def write(rounds):
            conn = c.conn("n1", 30)
            for round in rounds:
                assert set(conn.many([("SET", key, f"{round:<900}") for _ in range(70) for key in c.keys])) == {"OK"}
                conn.ask("PICKET", "SCAN", 0, "COUNT", 1000)  # Ends the open blocks, as time would.

        write(range(27))
        cursors = [insist(c, "PICKET", "FEED", chain, "NEWEST")[0] for chain in range(16)]
        write([27])
        for node in [] if CONTROL else c.nodes():
            c.stop(node, how=signal.SIGTERM)
            c.wipe(node)
            c.start(node)
            c.must("status", "--wait=60s")
        write(range(28, 44))
        time.sleep(3)
        oldest = [int(insist(c, "PICKET", "FEED", chain, "OLDEST", "COUNT", 1)[1][0][3][0][2]) for chain in range(16)]
        say("each chain's oldest round:", oldest)
        fallen = [chain for chain in range(16) if isinstance(read_feed(c, chain, cursors[chain])[1], Refused)]
        if fallen:
            return f"a cursor of round 27 gets FELLOFF on chains {fallen}, while the same nodes still have round {min(oldest)} of others"


run(story)
