"""Promise (docs/commands.md, Connections; R2): a client has 30 s to read another 64 KiB, or 1 s only if others need the memory,
and a slow client holds up other large reads for one piece at most.
Steps: a node with a disk of 2 GB, about a quarter full, takes ordinary writes. Every 4 s one more client starts to read a hash of 300 MB,
steadily at 1 MB a second. Another client reads 24 saves of 500 KB by MGET, at full speed, over and over.
Expected: each MGET takes under 1.5 s.
What comes: once the spools have no room, the spooler bars every new reply of over 8 MiB until the pinning readers are 10 s old.
--control has no slow readers."""
import contextlib, threading, time
from lib import CONTROL, Cluster, encode, now, run, say
from spool_lib import disk, reader
from strain_lib import Probe, background, peak_memory


def story():
    with disk("2g") as root, Cluster(nodes=1, chains=4, init=["--replicas=1"], flags=lambda n: ["--feed-size=32MiB"], root=root) as c:
        w, readers, done = c.conn("n1", 60), [], threading.Event()
        for i in range(300):
            assert w.ask("HSET", "catalog", *(x for j in range(10) for x in (f"{i}:{j}", "d" * 100000))) == 10
        saves = [f"{{s}}{i}" for i in range(24)]
        w.many([("SET", key, "s" * 500000) for key in saves])

        def read_steadily():
            while not done.wait(0.05):
                for s in list(readers):
                    with contextlib.suppress(OSError):
                        s.recv(50000)

        def write():  # about 20 MB a second
            while not done.wait(0.02):
                w.many([("MSET", *(x for j in range(100) for x in (f"{{p{(int(now() * 200) + i) % 200}}}:{j}", "v" * 900))) for i in range(8)])

        threads = [background(read_steadily), background(write)]
        probe = Probe(c, "n1", "MGET", *saves)
        for _ in range(9):
            if not CONTROL:
                s = reader(c.ports["n1"], encode("HGETALL", "catalog"))
                s.setblocking(False)
                readers.append(s)
            time.sleep(4)
            say("MGETs:", probe)
        probe.end()
        done.set()
        for thread in threads:
            thread.join()
        say(peak_memory(c, "n1"), "MiB;", c.log("n1").count("cut off a client"), "clients were cut off; problems:", c.problems()[:200])
        return probe.longest > 1.5 and f"an MGET of 12 MB waited {probe.longest:.1f} s"


run(story)
