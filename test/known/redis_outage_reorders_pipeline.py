"""A pipeline stalls for over a second after its first write, which is refused meanwhile. The second then passes it, and a client
that sends the first again by itself, as redis-py does, ends with the older value. In the control the pipeline does not stall."""
from lib import *


def story():
    with Cluster(6, 1) as c:
        head, _, middle = c.members(0)[:3]
        db, writes = c.conn(head, 30), [("SET", "save", version) for version in (1, 2)]
        c.send(signal.SIGSTOP, "m1", "m2")
        c.stop(middle)
        time.sleep(3)
        db.s.sendall(b"".join(encode(*w) for w in writes[:2 if CONTROL else 1]))
        time.sleep(2)
        c.send(signal.SIGCONT, "m1", "m2")
        until("writes to resume", lambda: c.ask(head, "SET", "other", 1) == "OK")
        if not CONTROL:
            db.s.sendall(encode(*writes[1]))
        replies = [parse(db.f) for _ in writes]
        db.many([w for w, reply in zip(writes, replies) if reply != "OK"])
        if (version := db.ask("GET", "save")) != "2":
            return f"the replies were {replies}, and after the retries the key has version {version}"


run(story)
