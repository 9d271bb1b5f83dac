"""After a MOVED, a transaction with WATCH on the same slot and connection runs at once, ahead of the redirected write. Control: no WATCH."""
import signal
from lib import CONTROL, Cluster, Conn, run, say, until


def story():
    with Cluster(3, 1, ["--replicas=3"]) as c:
        head = c.members(0)[0]
        conn = c.conn(head)
        conn.ask("CLUSTER", "SLOTS")
        c.send(signal.SIGTERM, head)
        until("the node to send clients away", lambda: str(conn.many([("PING",), ("SET", "other", 0)])[1]).startswith("MOVED"), 3)  # Alone, it could get a mere hint.
        transaction = [("MULTI",), ("SET", "k", 2), ("EXEC",)] if CONTROL else [("WATCH", "k"), ("MULTI",), ("SET", "k", 2), ("EXEC",)]
        replies = conn.many([("SET", "k", 1), *transaction])
        say(replies)
        assert str(replies[0]).startswith("MOVED")
        there = Conn(int(str(replies[0]).rsplit(":")[-1]))  # What was not applied is sent on, in order.
        assert there.ask("SET", "k", 1) == "OK"
        if replies[-1] != ["OK"]:
            assert there.many(transaction)[-1] == ["OK"]
        if there.ask("GET", "k") != "2":
            return f"SET k 1 got MOVED, the SET k 2 behind it was applied, and k ends as {there.ask('GET', 'k')}"


run(story)
