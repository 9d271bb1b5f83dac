"""Promise (B2, B3, B11): a streamed reply is of one instant, and current.
Steps: a writer stamps 3,000 keys and a hash of one tag with a rising number, in one EXEC. Slow and fast readers, some forwarded, read them by
MGET, TAGEXPORT and EXEC, and some hang up midway. Nodes are killed and paused meanwhile.
Expected: each whole reply has the right length and one number, which is no older than the last that was acknowledged before it was sent.
--control has no faults."""
import collections, os, random, re, signal, threading, time
from lib import CONTROL, Cluster, Refused, now, parse, run, say
from spool_lib import disk, reader
from strain_lib import background, peak_memory, wire

N = 3000
KEYS = [f"{{t}}{i}" for i in range(N)]
FORMS = {"MGET": ([["MGET", *KEYS * 15]], 15 * N), "TAGEXPORT": ([["TAGEXPORT", "{t}"]], 2 * N),
         "EXEC": ([["MULTI"], ["HGETALL", "{t}h"], ["MGET", *KEYS * 2], ["EVAL_RO", "return redis.call('HVALS',KEYS[1])", 1, "{t}h"], ["HVALS", "{t}h"], ["EXEC"]], 5 * N),
         "hash": ([["MULTI"], *[["HVALS", "{t}h"]] * 30, ["EXEC"]], 30 * N)}


class Slow:
    total = 0

    def __init__(self, f, pace, quit):
        self.f, self.pace, self.quit, self.got, self.readline = f, pace, quit, 0, f.readline

    def read(self, n):
        self.got, self.total = self.got + n, self.total + n
        if self.got > 100000:
            self.got = 0
            time.sleep(self.pace)
            if random.random() < self.quit:
                raise EOFError
        data = self.f.read(n)
        if len(data) < n:
            raise OSError("closed")
        return data


def story():
    with disk("7g") as root, Cluster(3, 1, init=["--replicas=2"], flags=lambda n: ["--feed-size=32MiB"], root=root) as c:
        done, acked, counts, wrong, nodes = threading.Event(), [0], collections.Counter(), [], ["n1", "n2", "n3"]

        def write():
            n = 0
            while not done.wait(0.03):
                n += 1
                v = f"<{n}>".ljust(560, "v")
                try:
                    w = c.conn(random.choice(nodes), 10)
                    if isinstance(w.many([["MULTI"], ["MSET", *(x for k in KEYS for x in (k, v))], ["HSET", "{t}h", *(x for k in KEYS for x in (k, v))], ["EXEC"]])[-1], list):
                        acked[0] = n
                    w.many([("MSET", *(x for j in range(100) for x in (f"{{p{(n * 60 + i) % 600}}}:{j}", "v" * 900))) for i in range(60)])  # These turn the memtables over.
                    w.close()
                except OSError:
                    pass

        def read():
            while not done.wait(0.1):
                name, least = random.choice(list(FORMS)), acked[0]
                (requests, length), node, began = FORMS[name], random.choice(nodes), now()
                try:
                    with reader(c.ports[node], wire(requests + [["ECHO", "end"]])) as s, s.makefile("rb") as f:
                        s.settimeout(25)
                        f = Slow(f, random.choice([0.01, 0.03, 0.06]), random.choice([0, 0, 0.03]))
                        reply, end = [parse(f) for _ in range(len(requests) + 1)][-2:]
                except (OSError, EOFError) as error:
                    counts[type(error).__name__] += 1
                    if isinstance(error, TimeoutError):
                        say(f"{name} at {node} fell silent after {f.total} bytes, {now() - began:.0f} s after it was sent; members: {c.members(0)}")
                    continue
                if isinstance(reply, Refused):
                    counts[str(reply)[:50]] += 1
                    continue
                stamps = re.findall(r"<(\d+)>", str(reply))
                counts[name] += 1
                if end != "end" or len(stamps) != length or len(set(stamps)) != 1 or int(stamps[0]) < least:
                    wrong.append(f"{name}: {collections.Counter(stamps)}, after {least}")

        threads = [background(write)]
        while not acked[0]:
            time.sleep(0.1)
        threads += [background(read) for _ in range(30)]
        for step in range(14):
            time.sleep(4)
            fds = [f"/proc/{c.running[n].pid}/fd" for n in nodes]
            say(acked[0], "writes; spools:", [sum("data/spool" in os.path.realpath(f"{d}/{f}") for f in os.listdir(d)) for d in fds])
            node = random.choice(nodes)
            if not CONTROL and step in (5, 11):
                say("killing", node, c.members(0))
                c.stop(node)
                c.start(node)
            elif not CONTROL and step == 8:
                say("pausing", node, c.members(0))
                c.send(signal.SIGSTOP, node)
                time.sleep(2.5)
                c.send(signal.SIGCONT, node)
        done.set()
        for thread in threads:
            thread.join()
        say(dict(counts), [peak_memory(c, n) for n in nodes])
        return wrong[:3] or c.died() or counts["TimeoutError"] and "a reader hung"


run(story)
