"""No node fails. A connection always has reads under way. One TRANSFER on it, sent once, finds its goods held for a few ms, and another passes it.
The connection's reads of that stock then get UNAVAILABLE for five seconds. In the control that TRANSFER is left out."""
import threading, queue
from lib import *


def story():
    with Cluster(6, 4) as c:
        home, away = (f"{{{k}}}" for k in c.keys[:2])
        db, sent, done, log, extra = c.conn(c.members(0)[0], 30), queue.Queue(), threading.Event(), [], queue.Queue()
        db.ask("MSET", home + "stock", 1, home + "name", "x", home + "other", 1)
        claim = lambda name, goods="stock": ("TRANSFER", home, name, "NOWAIT", 4, "GIVE", home + goods, away + "bag", 1)
        reads = 5000
        data = encode("GET", home + "name") * reads

        def send():
            while not done.is_set():
                sent.put(requests := ([] if extra.empty() else extra.get()) + [("GET", home + "stock")])
                db.s.sendall(b"".join(encode(*r) for r in requests) + data)
            sent.put(None)

        def receive():
            while (requests := sent.get()) is not None:
                log.extend((now(), r[0], parse(db.f)) for r in requests)
                db.f.read(7 * reads)
        with ThreadPoolExecutor(2) as pool:
            pool.submit(send), pool.submit(receive)
            time.sleep(1)
            extra.put([claim("first"), *([] if CONTROL else [claim("second")]), claim("third", "other")])
            time.sleep(7)
            done.set()
        refused = [at for at, r, reply in log if r == "GET" and isinstance(reply, Refused)]
        if refused and refused[-1] - refused[0] > 2:
            return f"{len(refused)} GETs of a clean key were refused, over {refused[-1] - refused[0]:.1f} s"


run(story)
