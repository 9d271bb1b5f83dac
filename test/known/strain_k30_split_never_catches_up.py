"""Promise (docs/growing.md): the cluster serves while it grows, and the splits end.
Steps: 200 clients each SET their own save of 40 KB, one request at a time. There are 8 MB of data in all, in memory. One chain becomes two.
Expected: the slots are handed over within 19 s, while the load goes on. What comes: it lasts as long as the load. The target asks for the freeze only if a round of changes
has at most 16 batches, a save is a batch by itself, and more than 16 commit while the target commits the last round.
--control has the same load, but all of it on the slots that stay."""
import time
from lib import CONTROL, Cluster, encode, run, say, slot, until
from strain_lib import background, crowd, in_memory


def story():
    with in_memory() as root, Cluster(nodes=2, chains=1, init=["--replicas=2"], root=root, flags=lambda n: ["--feed-size=32MiB"]) as c:
        keys = [k for k in (f"save:{i}" for i in range(1000)) if not CONTROL or slot(k) < 8192][:200]
        c.conn("n1").many([("SET", f"save:{i}", b"s" * 40000) for i in range(200)])
        saves, took = [encode("SET", key, b"s" * 40000) for key in keys], []

        def split():
            time.sleep(2)
            c.must("settings", "--chains=2")
            took.append(until("the hand-over", lambda: "took slots over" in c.log("n1") + c.log("n2"), 90))

        splitting = background(split)
        say(dict(crowd(c.ports["n1"], 200, lambda i: saves[i], 22)))
        splitting.join()
        say(f"the slots were handed over after {took[0]:.1f} s")
        return took[0] > 19 and f"a split of 8 MB ended only when the load did, after {took[0]:.0f} s"


run(story)
