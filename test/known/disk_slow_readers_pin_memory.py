"""Promise (docs/deploy.md "Memory", docs/storage.md "Memory"): a node takes its --cache and at most about 1 GB more.
Steps: one hash of 150 MB. Ordinary writes of 900-byte values go on. After each 60 MB of them, one more client starts an
HGETALL of the hash and reads it steadily at about 1 MB a second, far above the documented 64 KiB in 30 s. There are 32 in the end.
Expected: the node, with a cache of 64 MiB, stays under 1.1 GB (the script allows 1.5), or cuts such readers off, or makes them wait.
What comes: each reader keeps the memtables of its own moment, 64 MiB apiece, outside every budget. The node passes 2 GB.
The control has the same writes and the same readers, but all of them start at one moment."""
import contextlib, socket
from lib import CONTROL, Cluster, encode, parse, run, say
import threading

READERS, LIMIT_MB = 32, 64 + 1436


def story():
    with Cluster(nodes=1, chains=4, init=["--replicas=1"], flags=lambda n: ["--feed-size=32MiB"]) as c:
        def resident():
            with open(f"/proc/{c.running['n1'].pid}/status") as f:
                return next(int(line.split()[1]) >> 10 for line in f if line.startswith("RssAnon"))

        w = c.conn("n1", 60)
        for i in range(0, 300000, 1000):
            assert w.ask("HSET", "catalog", *(x for j in range(i, i + 1000) for x in (f"item{j}", "d" * 500))) == 1000
        readers, done, peak = [], threading.Event(), 0

        def start_reader():
            s = socket.socket()
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
            s.connect(("127.0.0.1", c.ports["n1"]))
            s.sendall(encode("HGETALL", "catalog"))
            s.setblocking(False)
            readers.append(s)

        def read_steadily():
            while not done.wait(0.05):
                for s in list(readers):
                    with contextlib.suppress(OSError):
                        s.recv(50000)

        threading.Thread(target=read_steadily, daemon=True).start()
        writes = [encode("MSET", *(x for j in range(100) for x in (f"{{p{i}}}:{j}", "v" * 900))) for i in range(220)]  # 20 MB in all
        for step in range(READERS):
            while len(readers) < (READERS if CONTROL else step + 1):
                start_reader()
            for _ in range(3):
                for i in range(0, len(writes), 20):
                    w.s.sendall(b"".join(writes[i:i + 20]))
                    for _ in range(20):
                        parse(w.f)
            peak = max(peak, resident())
            if step % 4 == 3:
                say(len(readers), "readers:", resident(), "MB")
        done.set()
        return peak > LIMIT_MB and f"a node with a cache of 64 MiB took {peak} MB beside {READERS} slow readers"


run(story)
