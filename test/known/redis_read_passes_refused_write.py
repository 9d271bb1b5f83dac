"""A short chain refuses a pipeline's SET, and then answers the GET of the same key, which comes in a later part. A client that sends the SET
again by itself, as redis-py does, returns [OK, the old value]. In the control the pipeline arrives whole."""
from lib import *


def story():
    with Cluster(6, 1) as c:
        head, _, middle = c.members(0)[:3]
        db, pipeline = c.conn(head, 30), [("SET", "name", "new"), ("GET", "name")]
        db.ask("SET", "name", "old")
        c.send(signal.SIGSTOP, "m1", "m2")
        c.stop(middle)
        time.sleep(3)
        db.s.sendall(b"".join(encode(*r) for r in pipeline[:2 if CONTROL else 1]))
        time.sleep(2)
        if not CONTROL:
            db.s.sendall(encode(*pipeline[1]))
        replies = [parse(db.f) for _ in pipeline]
        c.send(signal.SIGCONT, "m1", "m2")
        until("writes to resume", lambda: c.ask(head, "SET", "other", 1) == "OK")
        replies = [db.ask(*r) if "UNAVAILABLE" in str(reply) else reply for r, reply in zip(pipeline, replies)]
        if replies != ["OK", "new"]:
            return f"after the retries, SET name new and GET name gave {replies}"


run(story)
