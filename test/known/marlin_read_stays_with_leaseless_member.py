"""With no manager majority, a node forwards reads to a member that has no lease, and passes its refusal on.

One member is cut off from its four chain-mates and from the managers, but nodes outside the chain still reach all five.
That member rightly refuses reads. The forwarding node takes this for the chain's answer and tries no other member,
so one connection in five is refused every read of the chain for the whole outage. The feed gets past that member.

--control cuts the member off from the nodes outside the chain as well.
"""
import contextlib, time
from lib import CONTROL, MANAGERS, Cluster, run, say


def story():
    with Cluster(nodes=9, chains=1) as c:
        assert c.ask("n1", "SET", "wallet", "100") == "OK"
        time.sleep(4)
        members = c.members(0)
        lonely, outsider = members[2], next(n for n in c.nodes() if n not in members)
        c.stop("m1", "m2")
        c.cut((lonely, other) for other in MANAGERS + c.nodes() if other != lonely and (CONTROL or other != outsider))
        time.sleep(6)
        if any(c.ask(member, "GET", "wallet") != "100" for member in members if member != lonely):
            raise RuntimeError("the four other members do not serve the key")

        refused = 0
        for _ in range(10):
            with contextlib.closing(c.conn(outsider)) as conn:
                replies = []
                for _ in range(3):
                    replies.append(str(conn.ask("GET", "wallet")))
                    time.sleep(0.4)
            say(replies)
            refused += "100" not in replies
        if refused:
            return f"{refused} of 10 connections to {outsider} were refused every read of a clean key, though four members of five serve it"


run(story)
