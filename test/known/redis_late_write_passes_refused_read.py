"""A pipeline's GET is refused, since its key was being written as the tail fell silent. The INCR behind it comes in a later part, and runs.
A client that sends the GET again by itself, as redis-py does, sees the INCR in it. In the control the pipeline arrives whole."""
from lib import *


def story():
    with Cluster(6, 1) as c:
        head, tail = (c.members(0)[i] for i in (0, -1))
        db, pipeline = c.conn(head, 30), [("GET", "wallet"), ("INCR", "wallet")]
        c.send(signal.SIGSTOP, "m1", "m2", tail)
        c.ask(head, "SET", "wallet", 5)
        db.s.sendall(b"".join(encode(*r) for r in pipeline[:2 if CONTROL else 1]))
        replies = [parse(db.f)]
        c.send(signal.SIGCONT, "m1", "m2", tail)
        until("writes to resume", lambda: c.ask(head, "SET", "other", 1) == "OK")
        if not CONTROL:
            db.s.sendall(encode(*pipeline[1]))
        replies.append(parse(db.f))
        say(replies)
        read, counted = [db.ask(*r) if "UNAVAILABLE" in str(reply) else reply for r, reply in zip(pipeline, replies)]
        if read == str(counted):
            return f"after the retries, GET and INCR both gave {read}"


run(story)
