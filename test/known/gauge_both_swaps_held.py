"""Of two swaps that block each other, neither is done, if a member of one of their chains dies meanwhile.

docs/use/transfers.md: "The away half waits up to 15 s, which outlasts a failover ... so of two swaps that block each other, the older is done."
The younger gives way, but its refusal must commit in the older's home chain, which is failing over. The older gives up after half a second.
--control kills nobody.
"""
import time
from lib import CONTROL, Cluster, encode, parse, run, say

PAIRS = 120


def finish(conn, requests):
    for _ in range(300):
        replies = [str(r) for r in conn.many(requests)]
        if not any(r.startswith(("PENDING", "INDOUBT", "UNAVAILABLE")) for r in replies):
            return replies
        time.sleep(0.1)
    raise TimeoutError(replies)


def story():
    with Cluster(nodes=7, chains=2) as c:
        for attempt in range(6):
            c.must("status", "--wait=60s")
            members, others = c.members(0), c.members(1)
            victim = [n for n in members if n not in others][-1]
            conn, pairs = c.conn(next(n for n in members if n in others), 20), []
            for n in range(PAIRS):
                x, y = (f"{{{k}}}{attempt}.{n}" for k in c.keys)
                legs = [4, "SGIVE", x, y, "sword", 4, "SGIVE", y, x, "shield"]
                finish(conn, [("TXN", x, "set" + x, 3, "SADD", x, "sword"), ("TXN", y, "set" + y, 3, "SADD", y, "shield")])
                pairs.append([("TRANSFER", x, x, "NOWAIT", *legs), ("TRANSFER", y, y, "NOWAIT", *legs)])
            for pair in pairs:  # Two players accept each other's offer at one moment.
                conn.s.sendall(b"".join(encode(*r) for r in pair))
                time.sleep(0.005)
            if not CONTROL:
                say("killing", victim, "of", members)
                c.stop(victim)
            for _ in range(2 * PAIRS):
                parse(conn.f)
            ends = [finish(conn, pair) for pair in pairs]
            neither = [e for e in ends if "DONE" not in e]
            say(sum(any(r.startswith("HELD") for r in e) for e in ends), "of", PAIRS, "pairs blocked each other")
            if neither:
                return f"in {len(neither)} pairs neither swap was done: {neither[0]}"
            if not CONTROL:
                c.start(victim)


run(story)
