"""A connection always has requests under way. One TRANSFER on it, sent once, gets UNAVAILABLE since its goods are held for a few ms, and another passes it. No node fails.
The connection's writes and transfers on that slot are then refused until the node catches up, for up to five seconds. In the control that TRANSFER is left out."""
import threading, queue
from lib import *


def story():
    with Cluster(6, 4) as c:
        home, away = (f"{{{k}}}" for k in c.keys[:2])
        db, sent, done, log, extra = c.conn(c.members(0)[0], 30), queue.Queue(), threading.Event(), [], queue.Queue()
        assert db.many([("SET", home + "stock", 1), ("MSET", home + "name", "x", home + "other", 1)]) == ["OK", "OK"]
        claim = lambda name, goods="stock": ("TRANSFER", home, name, "NOWAIT", 4, "GIVE", home + goods, away + "bag", 1)
        reads = 5000
        data = encode("GET", home + "name") * reads

        def send():
            while not done.is_set():
                sent.put(writes := ([] if extra.empty() else extra.get()) + [("INCR", home + "visits")])
                db.s.sendall(b"".join(encode(*r) for r in writes) + data)
            sent.put(None)

        def receive():
            while (writes := sent.get()) is not None:
                log.extend((now(), r[0], parse(db.f)) for r in writes)
                db.f.read(7 * reads)
        with ThreadPoolExecutor(2) as pool:
            pool.submit(send), pool.submit(receive)
            time.sleep(1)
            extra.put([claim("first"), *([] if CONTROL else [claim("second")]), claim("third", "other")])
            time.sleep(7)
            done.set()
        say("the claims got", [reply for _, r, reply in log if r == "TRANSFER"])
        refused = [at for at, r, reply in log if r == "INCR" and isinstance(reply, Refused)]
        if refused and refused[-1] - refused[0] > 0.5:
            return f"{len(refused)} INCRs of another key were refused, over {refused[-1] - refused[0]:.1f} s"


run(story)
