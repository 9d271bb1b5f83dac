"""Two chains of one member each, on two nodes with no link between them. Both take writes, but a transfer between them stays pending.

Promise 6: a transfer ends once all its chains take writes. --control cuts no link.
"""
import time
from lib import CONTROL, Cluster, run, say


def story():
    with Cluster(nodes=2, chains=2, init=["--replicas=1"]) as c:
        (home,), (away,) = c.members(0), c.members(1)
        payer, payee = ("{%s}coins" % key for key in c.keys)
        assert home != away and c.ask(home, "SET", payer, 1000) == "OK"
        c.cut([] if CONTROL else [(home, away)])
        say(c.ask(home, "TRANSFER", payer, "gift", "NOWAIT", 4, "GIVE", payer, payee, 300))
        time.sleep(20)
        assert c.ask(home, "SET", c.keys[0], 1) == c.ask(away, "SET", c.keys[1], 1) == "OK"
        if (outcome := c.ask(home, "OUTCOME", payer, "gift")) != "DONE":
            return f"both chains take writes, but after 20 s the transfer is {outcome}"


run(story)
