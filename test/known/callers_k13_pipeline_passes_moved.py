"""A later write passes one that got MOVED, if the slot's head leaves the node and comes back.

Promise (docs/pipelines.md): "On one connection, the commands of one slot take effect in the order in which they were sent."
Steps: a cluster client is connected to a slot's head. That node pauses, and comes back as a plain member. The client sends
SET k 1. The other members are restarted as planned, until the node is the head again. The rest of the pipeline, SET k 2, arrives.
The client reads both replies and, as every library does, sends on whatever got MOVED.
Expected: k is 2. Comes: the first write got MOVED and the second OK, so k ends as 1.
--control leaves out the restarts.
"""
import contextlib, signal
from lib import CONTROL, Cluster, encode, parse, run, say, until
from callers_lib import status


def story():
    with Cluster(3, 1, init=["--replicas=3"]) as c:
        head = lambda: status(c)["chains"][0]["members"][0]
        node = head()
        db = c.conn(node, 30)
        db.ask("CLUSTER", "SLOTS")
        assert db.ask("SET", "k", 0) == "OK"
        c.send(signal.SIGSTOP, node)
        until("another head", lambda: head() != node)
        c.send(signal.SIGCONT, node)
        until("the node to hear of that", lambda: "head" not in c.ask(node, "PICKET", "VIEW", "k") and c.ask(node, "CLUSTER", "SLOTS")[0][2][1] != c.ports[node])
        db.s.sendall(encode("SET", "k", 1))
        for _ in range(0 if CONTROL else 6):
            until("a whole chain", c.whole)
            if (other := head()) == node:
                break
            c.stop(other, how=signal.SIGTERM)
            c.start(other)
        assert CONTROL or head() == node
        replies = []
        with contextlib.suppress(OSError):
            db.s.sendall(encode("SET", "k", 2))
            replies.append(parse(db.f))
            replies.append(parse(db.f))
        say("the replies:", replies)
        for value, reply in zip((1, 2), replies + [None, None]):
            if reply != "OK":
                until("the write to be sent on", lambda: c.ask(head(), "SET", "k", value) == "OK")
        if (value := c.ask(node, "GET", "k")) == "1":
            return f"SET k 1 and SET k 2 got {replies}, and k ends as 1"
        assert value == "2", value


run(story)
