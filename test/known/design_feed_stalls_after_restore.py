"""Once a chain that has split is lost and restored, a new feed reader gets nothing of the OTHER chain, which never failed, and no error.

Promise (docs/feed.md): from a cursor there is no gap, or else an error. client.Follow "goes on through splits and merges".
docs/backup.md, restoring a lost chain, step 7: readers "must start afresh".
Steps: a chain takes 5,000 writes and splits. Bob, in the new chain, gets five coins. A backup is taken, and the old chain loses its
disks and is restored. `picket feed --once` starts afresh.
Expected: it shows Bob's five writes, and ends. Comes: it shows none of them, says nothing, and never ends. It waits for the restored
chain to reach a number of its former log.
--control: the cluster is made with two chains.
"""
from lib import CONTROL, Cluster, run
from design_lib import count_up, feed_once, key_in, lose_and_restore, reshape, values


def story():
    ann, bob = key_in(1, 8000), key_in(9000, 16000)
    with Cluster(nodes=4, chains=2 if CONTROL else 1, init=["--replicas=2"]) as c:
        count_up(c, ann, 5000)
        reshape(c, 2)
        count_up(c, bob, 5)
        c.must("backup", c.path("backup"))
        lose_and_restore(c, 0, c.path("backup"))
        code, lines, errors = feed_once(c, seconds=30)
        if code is None or code == 0 and len(values(lines, bob)) != 5:
            return f"`picket feed --once` {'still runs after 30 s' if code is None else 'exits with 0'}, with {len(values(lines, bob))} of Bob's 5 writes, and says {errors!r}"


run(story)
